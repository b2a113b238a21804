package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/bits"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/replica"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	maxConcurrentSnapshots = 4
	// snapshotStallTimeout ends a transfer that has made no progress.
	snapshotStallTimeout = time.Minute
	// minWarnedFailureCount exceeds the refusals of a receiver that is briefly busy.
	minWarnedFailureCount = 32
)

// Snapshot is a consistent copy of a state machine.
//
// It is committed state, so a receiver may install it whatever its term, and it
// does so outside Raft: the owner stops the replica if there is one, replaces
// its state, and starts it again.
type Snapshot struct {
	Applied raftlog.Position
	// State becomes the state of the SnapshotHeader.
	State []byte
	// WriteBulk, if not nil, first sends about BulkBytes that need no position, so the log is
	// not kept for that time. It then moves the snapshot to a later index, which it returns.
	WriteBulk func(resumeToken []byte, send func(chunk []byte) error) (appliedIndex uint64, err error)
	BulkBytes int64
	// WriteChunks passes the rest to send, which does not retain its argument.
	WriteChunks func(send func(chunk []byte) error) error
	Close       func()
}

// SnapshotSink receives one snapshot.
type SnapshotSink interface {
	WriteChunk(chunk []byte) error
	// Install replaces the replica's state, unless Host.HasPosition holds for the
	// snapshot once the replica has stopped.
	Install() error
	// Close is called last, whether or not the transfer succeeded.
	Close()
}

// ResumableSink is a SnapshotSink that may have a part of the bulk already.
type ResumableSink interface {
	// GetResumeToken returns the argument of Snapshot.WriteBulk.
	GetResumeToken() []byte
}

// GetSnapshotTarget returns the replica and the position of a snapshot.
func GetSnapshotTarget(header *pb.SnapshotHeader) (raftlog.ID, raftlog.Position) {
	return raftlog.ID{Group: header.GroupId, Replica: header.ToReplicaId}, GetAppliedPosition(header)
}

func (g *Group) startSnapshots(ready *replica.Ready) {
	if slices.ContainsFunc(ready.ApplyTasks, func(task replica.ApplyTask) bool { return task.StepsDown }) {
		clear(g.snapshotIndexes)
	}
	for _, replicaID := range ready.SnapshotReplicaIDs {
		g.startTransfer(replicaID, nil)
	}
	if ready.AbsentVoterID != 0 && g.snapshotSendCount == 0 {
		g.startTransfer(ready.AbsentVoterID, nil)
	}
}

// startTransfer sends a snapshot. leaderOffer is nil unless the leader has delegated that.
func (g *Group) startTransfer(replicaID uint64, leaderOffer *pb.SnapshotHeader) {
	h := g.host
	g.snapshotSendCount++
	// The entries after the last snapshot stay until the replica accepts another.
	g.snapshotIndexes[replicaID] = cmp.Or(g.snapshotIndexes[replicaID], g.getAppliedIndex())
	nodeID := g.replica.FindNodeID(replicaID)
	g.tasks.Add(1)
	h.tasks.Go(func() {
		defer g.tasks.Done()
		status := raft.SnapshotFinish
		err := g.sendSnapshot(nodeID, replicaID, leaderOffer)
		if err != nil {
			status = raft.SnapshotFailure
		}
		g.enqueueEvent(func() {
			g.snapshotSendCount--
			if delegated, isDelegated := errors.AsType[*delegatedTransfer](err); isDelegated {
				// Raft repeats the offer, which the replica declines once it has the source's snapshot.
				g.snapshotIndexes[replicaID] = min(delegated.snapshotIndex, g.getAppliedIndex())
			} else if g.recordSnapshotResult(replicaID, err); err != nil {
				g.snapshotIndexes[replicaID] = g.getAppliedIndex()
			}
			g.replica.ReportSnapshot(replicaID, status)
		})
	})
}

// recordSnapshotResult warns of repeated failures, each time that their number has doubled.
func (g *Group) recordSnapshotResult(replicaID uint64, err error) {
	if err == nil {
		g.snapshotFailureCount = 0
		return
	}
	g.snapshotFailureCount++
	level := slog.LevelDebug
	if g.snapshotFailureCount >= minWarnedFailureCount && bits.OnesCount(uint(g.snapshotFailureCount)) == 1 {
		level = slog.LevelWarn
	}
	g.logger.Log(g.ctx, level, "snapshot was not installed", "to_replica", replicaID, "failure_count", g.snapshotFailureCount, "error", err)
}

func (g *Group) sendSnapshot(nodeID, replicaID uint64, leaderOffer *pb.SnapshotHeader) error {
	select {
	case g.host.snapshotSlots <- struct{}{}:
		defer func() { <-g.host.snapshotSlots }()
	case <-g.ctx.Done():
		return g.ctx.Err()
	}
	config := g.host.config
	snapshot, err := g.stateMachine.OpenSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	// A connection of its own keeps the transfer from delaying appends.
	connection, err := g.host.transport.Dial(nodeID)
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close() }()
	ctx, cancel := context.WithCancel(g.ctx)
	defer cancel()
	stallTimer := time.AfterFunc(snapshotStallTimeout, cancel)
	defer stallTimer.Stop()
	stream, err := pb.NewRaftClient(connection).TransferSnapshot(ctx)
	if err != nil {
		return err
	}
	log, _ := config.Log.GetState(g.id)
	if leaderOffer != nil {
		// The replica will continue from the leader's log.
		log.Base = raftlog.Position{Term: leaderOffer.LogBaseTerm, Index: leaderOffer.LogBaseIndex}
	}
	header := &pb.SnapshotHeader{
		ClusterId: config.ClusterID, FromNodeId: config.NodeID, ToNodeId: nodeID, GroupId: g.id.Group, ToReplicaId: replicaID,
		AppliedTerm: snapshot.Applied.Term, AppliedIndex: snapshot.Applied.Index, State: snapshot.State,
		LogBaseTerm: log.Base.Term, LogBaseIndex: log.Base.Index, BulkBytes: snapshot.BulkBytes,
	}
	// The status of the stream, which Recv returns, explains a failed Send.
	_ = stream.Send(&pb.SnapshotChunk{Header: header})
	receipt, err := stream.Recv()
	if err != nil {
		return ignoreEOF(err)
	}
	if receipt.SourceNodeId != 0 {
		return g.delegateSnapshot(receipt.SourceNodeId, header)
	}
	err = g.writeSnapshot(snapshot, replicaID, receipt.ResumeToken, func(chunk []byte) error {
		stallTimer.Reset(snapshotStallTimeout)
		return stream.Send(&pb.SnapshotChunk{Data: chunk})
	})
	if ignoreEOF(err) != nil {
		return err
	}
	_ = stream.Send(&pb.SnapshotChunk{IsLast: true})
	_, err = stream.Recv()
	return ignoreEOF(err)
}

func (g *Group) writeSnapshot(snapshot *Snapshot, replicaID uint64, resumeToken []byte, send func([]byte) error) (err error) {
	appliedIndex := snapshot.Applied.Index
	if snapshot.WriteBulk != nil {
		g.enqueueEvent(func() { g.snapshotIndexes[replicaID] = math.MaxUint64 })
		if appliedIndex, err = snapshot.WriteBulk(resumeToken, send); err != nil {
			return err
		}
	}
	g.enqueueEvent(func() { g.snapshotIndexes[replicaID] = appliedIndex })
	return snapshot.WriteChunks(send)
}

// needsSnapshot reports whether appends cannot bring the header's replica up to date. A leader
// does not know that of a replica whose transfer outlasted the log, or came from another leader.
func (h *Host) needsSnapshot(header *pb.SnapshotHeader) bool {
	id, applied := GetSnapshotTarget(header)
	return !h.HasPosition(id, applied) && (header.LogBaseIndex == 0 || !h.HasPosition(id, raftlog.Position{Term: header.LogBaseTerm, Index: header.LogBaseIndex}))
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// TransferSnapshot implements pb.RaftServer.
func (s *Service) TransferSnapshot(stream grpc.BidiStreamingServer[pb.SnapshotChunk, pb.RaftReceipt]) error {
	chunk, err := stream.Recv()
	if err != nil {
		return err
	}
	header := chunk.GetHeader()
	host, err := s.getHost(header.GetClusterId(), header.GetToNodeId())
	if err != nil || !host.needsSnapshot(header) {
		return err
	}
	sink, err := host.config.Owner.ReceiveSnapshot(header)
	if redirect, isRedirect := errors.AsType[*SourceRedirect](err); isRedirect {
		return stream.Send(&pb.RaftReceipt{SourceNodeId: redirect.NodeID})
	} else if err != nil {
		return err
	}
	defer sink.Close()
	receipt := &pb.RaftReceipt{}
	if resumable, isResumable := sink.(ResumableSink); isResumable {
		receipt.ResumeToken = resumable.GetResumeToken()
	}
	if err := stream.Send(receipt); err != nil {
		return err
	}
	for {
		if chunk, err = stream.Recv(); err != nil {
			return fmt.Errorf("receive snapshot of group %d: %w", header.GroupId, err)
		}
		if chunk.IsLast {
			return sink.Install()
		}
		if err := sink.WriteChunk(chunk.Data); err != nil {
			return err
		}
	}
}

// SnapshotChunkBytes is the size at which a snapshot should start another chunk.
const SnapshotChunkBytes = rpc.MaxBatchBytes
