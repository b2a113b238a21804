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

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/replica"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	maxConcurrentSnapshots = 4
	// snapshotStallTimeout ends a transfer that has made no progress.
	snapshotStallTimeout = time.Minute
	bulkReportInterval   = time.Second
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
	// AwaitBulk must be set if the receiver has a BulkSink. It calls waitForReceiver, during which
	// the log is not kept. It then moves the snapshot to a later index, which it returns.
	AwaitBulk func(waitForReceiver func() error) (appliedIndex uint64, err error)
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

// BulkSink is a SnapshotSink that fetches most of the data by itself, before the first chunk.
type BulkSink interface {
	// FetchBulk may call reportProgress concurrently.
	FetchBulk(ctx context.Context, reportProgress func()) error
}

// GetSnapshotTarget returns the replica and the position of a snapshot.
func GetSnapshotTarget(header *pb.SnapshotHeader) (raftlog.ID, raftlog.Position) {
	return raftlog.ID{Group: header.GroupId, Replica: header.ToReplicaId}, GetAppliedPosition(header)
}

func (g *Group) startSnapshots(ready *replica.Ready) {
	if slices.ContainsFunc(ready.ApplyTasks, func(task replica.ApplyTask) bool { return task.StepsDown }) {
		clear(g.snapshotIndexes)
		clear(g.installationTimes)
	}
	for _, replicaID := range ready.SnapshotReplicaIDs {
		g.startTransfer(replicaID, true)
	}
	if ready.AbsentVoterID != 0 && g.snapshotSendCount == 0 {
		g.startTransfer(ready.AbsentVoterID, true)
	}
	if ready.FullFollowerID != 0 && g.snapshotSendCount == 0 {
		g.startTransfer(ready.FullFollowerID, false)
	}
}

// startTransfer sends a snapshot. With offersLog, the receiver declines it if appends can bring it up to date.
func (g *Group) startTransfer(replicaID uint64, offersLog bool) {
	h := g.host
	g.snapshotSendCount++
	// The entries after the last snapshot stay until the replica accepts another.
	g.snapshotIndexes[replicaID] = cmp.Or(g.snapshotIndexes[replicaID], g.getAppliedIndex())
	nodeID := g.replica.FindNodeID(replicaID)
	g.tasks.Add(1)
	h.tasks.Go(func() {
		defer g.tasks.Done()
		status := raft.SnapshotFinish
		err := g.sendSnapshot(nodeID, replicaID, offersLog)
		if err != nil {
			status = raft.SnapshotFailure
		}
		g.enqueueEvent(func() {
			g.snapshotSendCount--
			if g.recordSnapshotResult(replicaID, err); err != nil {
				g.snapshotIndexes[replicaID] = g.getAppliedIndex()
			} else {
				g.installationTimes[replicaID] = time.Now()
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

func (g *Group) sendSnapshot(nodeID, replicaID uint64, offersLog bool) error {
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
	header := &pb.SnapshotHeader{
		ClusterId: config.ClusterID, FromNodeId: config.NodeID, ToNodeId: nodeID, GroupId: g.id.Group, ToReplicaId: replicaID,
		AppliedTerm: snapshot.Applied.Term, AppliedIndex: snapshot.Applied.Index, State: snapshot.State,
	}
	if log, _ := config.Log.GetState(g.id); offersLog {
		header.LogBaseTerm, header.LogBaseIndex = log.Base.Term, log.Base.Index
	}
	// The status of the stream, which Recv returns, explains a failed Send.
	_ = stream.Send(&pb.SnapshotChunk{Header: header})
	receipt, err := stream.Recv()
	if err != nil {
		return ignoreEOF(err)
	}
	appliedIndex := snapshot.Applied.Index
	if snapshot.AwaitBulk != nil {
		g.enqueueEvent(func() { g.snapshotIndexes[replicaID] = math.MaxUint64 })
		appliedIndex, err = snapshot.AwaitBulk(func() (err error) {
			for receipt.GetIsFetching() {
				stallTimer.Reset(snapshotStallTimeout)
				receipt, err = stream.Recv()
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	g.enqueueEvent(func() { g.snapshotIndexes[replicaID] = appliedIndex })
	err = snapshot.WriteChunks(func(chunk []byte) error {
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
	if err != nil {
		return err
	}
	defer sink.Close()
	if bulkSink, hasBulk := sink.(BulkSink); hasBulk {
		if err := fetchBulk(bulkSink, stream); err != nil {
			return err
		}
	}
	if err := stream.Send(&pb.RaftReceipt{}); err != nil {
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

// fetchBulk keeps the sender's stall timer from expiring while sink makes progress.
func fetchBulk(sink BulkSink, stream grpc.BidiStreamingServer[pb.SnapshotChunk, pb.RaftReceipt]) error {
	var mutex queue.LongMutex
	var reportTime time.Time
	reportProgress := func() {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(reportTime) >= bulkReportInterval {
			// A failure ends the context of the stream.
			reportTime, _ = time.Now(), stream.Send(&pb.RaftReceipt{IsFetching: true})
		}
	}
	reportProgress()
	return sink.FetchBulk(stream.Context(), reportProgress)
}

// SnapshotChunkBytes is the size at which a snapshot should start another chunk.
const SnapshotChunkBytes = rpc.MaxBatchBytes
