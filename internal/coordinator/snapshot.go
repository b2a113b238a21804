package coordinator

import (
	"errors"
	"fmt"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// IsRemoved implements multiraft.Owner.
func (c *coordinator) IsRemoved(id raftlog.ID) bool {
	r := c.replica.Load()
	return r != nil && id.Replica < r.Group.GetID().Replica
}

// GetRemoval implements multiraft.Owner. Only lost coordinators are removed.
func (*coordinator) GetRemoval(uint64) *pb.Membership { return nil }

// snapshotSink holds a snapshot, all of which arrives in its header.
type snapshotSink struct {
	*coordinator
	id    raftlog.ID
	state *pb.CoordinatorState
}

// ReceiveSnapshot implements multiraft.Owner.
func (c *coordinator) ReceiveSnapshot(header *pb.SnapshotHeader) (multiraft.SnapshotSink, error) {
	sink := &snapshotSink{coordinator: c, state: &pb.CoordinatorState{}}
	sink.id, _ = multiraft.GetSnapshotTarget(header)
	if err := sink.state.UnmarshalVT(header.State); err != nil {
		return nil, err
	}
	return sink, c.node.RaiseClusterVersion(sink.state.ClusterVersion)
}

// WriteChunk implements multiraft.SnapshotSink.
func (*snapshotSink) WriteChunk([]byte) error {
	return errors.New("a coordinator's snapshot has no chunks")
}

// Install implements multiraft.SnapshotSink.
func (s *snapshotSink) Install() error {
	s.replicaMutex.Lock()
	defer s.replicaMutex.Unlock()
	if s.ctx.Err() != nil || s.IsRemoved(s.id) || s.state.Membership.FindNode(s.node.GetID()).GetReplicaId() != s.id.Replica {
		return fmt.Errorf("coordinator replica %d has been removed or stopped", s.id.Replica)
	}
	err := s.replaceReplica()
	if err != nil {
		s.node.Fail(err)
	}
	return err
}

func (s *snapshotSink) replaceReplica() error {
	old := s.replica.Load()
	s.stopReplica()
	if old != nil && old.Group.GetID() == s.id && s.host.HasPosition(s.id, multiraft.GetAppliedPosition(s.state)) {
		return s.startReplica(old.State.Export())
	}
	if err := s.saveState(s.state); err != nil {
		return err
	}
	for _, id := range s.node.ListLogs() {
		if id != s.id {
			if err := s.host.RemoveLog(id); err != nil {
				return err
			}
		}
	}
	s.publishIdentity(s.state)
	return s.startReplica(s.state)
}

// Close implements multiraft.SnapshotSink.
func (*snapshotSink) Close() {}
