package coordinator

import (
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/coordinator/membership"
	"github.com/cutwater/cutwater/internal/coordinator/metadata"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/proto/pb"
)

// legacyAnnouncementCeiling is the timestamp ceiling of the command without effect that a leader of
// release v0.4.0 proposes before a membership change. It is not a command of the oracle.
const legacyAnnouncementCeiling = 1

// replica is this node's multiraft.StateMachine. Its state lives in memory, and is written
// to a file before the log that leads up to it is truncated.
type replica struct {
	membership.Replica
	coordinator *coordinator
	leader      atomic.Pointer[leader]
}

// loadState returns nil if the node has no state yet.
func (c *coordinator) loadState() (*pb.CoordinatorState, error) {
	state := &pb.CoordinatorState{}
	err := c.node.ReadChecksummedFile(node.StateFileName, state.UnmarshalVT)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return state, err
}

func (c *coordinator) saveState(state *pb.CoordinatorState) error {
	return c.node.WriteChecksummedFile(node.StateFileName, pb.MustMarshal(state))
}

func (c *coordinator) startReplica(state *pb.CoordinatorState) (err error) {
	r := &replica{coordinator: c}
	r.State = metadata.Load(state, c.node.GetClusterID())
	r.publishDirectory()
	r.Group, err = c.host.NewGroup(multiraft.GroupConfig{
		GroupID: membership.GroupID, Membership: state.Membership, Applied: multiraft.GetAppliedPosition(state), AppliedChecksum: state.AppliedChecksum, StateMachine: r,
		CheckTransferTarget: c.peers.CheckTransferTarget,
	})
	if err != nil {
		return err
	}
	c.replica.Store(r)
	r.Group.Start()
	return nil
}

func (c *coordinator) stopReplica() {
	if r := c.replica.Swap(nil); r != nil {
		r.Group.Stop()
		r.StepDown()
	}
}

// getReplica returns nil unless a replica is running.
func (c *coordinator) getReplica() *membership.Replica {
	if r := c.replica.Load(); r != nil {
		return &r.Replica
	}
	return nil
}

// Apply implements multiraft.StateMachine.
func (r *replica) Apply(entries []multiraft.Entry) error {
	for _, entry := range entries {
		if entry.Membership != nil && entry.Membership.FindReplica(r.Group.GetID().Replica) == nil {
			return multiraft.ErrStopped
		}
		var command pb.CoordinatorCommand
		if err := command.UnmarshalVT(entry.Command); err != nil {
			return fmt.Errorf("decode entry %d: %w", entry.Position.Index, err)
		}
		if err := r.coordinator.node.RaiseClusterVersion(command.ClusterVersion); err != nil {
			return err
		}
		r.State.Apply(entry, &command)
		// The oracle of a running term has a timeline that follows any rollback of this directory.
		if command.TimestampCeiling > legacyAnnouncementCeiling && entry.Position.Term == r.Group.GetLastLeaderTerm() {
			if err := r.coordinator.node.RestartRecord.ClearPossibleRollback(); err != nil {
				return err
			}
		}
	}
	r.publishDirectory()
	return nil
}

// publishDirectory lets a follower, too, forward connections to the stores and use them as peers.
func (r *replica) publishDirectory() {
	router := r.coordinator.router
	if directory := r.State.GetNewerDirectory(router.GetDirectory().Version); directory != nil {
		router.UpdateDirectory(directory)
	}
}

// BecomeLeader implements multiraft.StateMachine.
func (r *replica) BecomeLeader(term uint64) error {
	r.leader.Store(r.coordinator.startLeader(r, term))
	return nil
}

// StepDown implements multiraft.StateMachine.
func (r *replica) StepDown() {
	if l := r.leader.Swap(nil); l != nil {
		l.cancel()
	}
}

// MakeDurable implements multiraft.StateMachine.
func (r *replica) MakeDurable(index uint64) (uint64, error) {
	return index, r.coordinator.saveState(r.State.Export())
}

// OpenSnapshot implements multiraft.StateMachine. The header holds all the state.
func (r *replica) OpenSnapshot() (*multiraft.Snapshot, error) {
	state := r.State.Export()
	return &multiraft.Snapshot{
		Applied: multiraft.GetAppliedPosition(state), State: pb.MustMarshal(state),
		WriteChunks: func(func([]byte) error) error { return nil }, Close: func() {},
	}, nil
}
