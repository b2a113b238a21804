package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	raftreplica "github.com/cutwater/cutwater/internal/multiraft/replica"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// A recovery applies the whole logs of a stopped store, since a lost replica may have committed any of their
// entries. The replicas run on an empty log in memory, and their groups never recover, so Raft applies nothing.

const (
	replayBatchBytes = 4 << 20
	// replayFlushBytes bounds the memtable of a replay.
	replayFlushBytes = 64 << 20
)

// errEndOfReplay is wrapped by the error for an entry that needs other stores, and has had no effect.
var errEndOfReplay = errors.New("a stopped store cannot apply the entry")

// Replay is the result of one stored replica and its log.
type Replay struct {
	// StoredShard is the descriptor in the replica's checkpoint.
	StoredShard *pb.ShardDescriptor
	// Images has the replica after its last applied entry, and then the shards that it has split off.
	// Their runs are retained until the engine is closed.
	Images []Image
	// Interruption is nil if the whole log was applied.
	Interruption error
}

// replayOwner is a multiraft.Owner without peers.
type replayOwner struct {
	*Set
	fail context.CancelCauseFunc
}

func (replayOwner) ResolveAddress(uint64) string { return "" }
func (replayOwner) IsLost(uint64) bool           { return false }
func (o replayOwner) Fail(err error)             { o.fail(err) }
func (replayOwner) ReceiveSnapshot(*pb.SnapshotHeader) (multiraft.SnapshotSink, error) {
	return nil, multiraft.ErrStopped
}

// ReplayLogs applies log, which may be nil, to the replicas of the store nodeID. The results are in
// descending order of their rows.
func ReplayLogs(ctx context.Context, engine *storage.Engine, nodeID uint64, log *raftlog.Log) ([]Replay, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	emptyLog, err := raftlog.Open(vfs.NewMem(), "/")
	if err != nil {
		return nil, err
	}
	defer func() { _ = emptyLog.Close() }()
	s := NewSet(ctx, Config{
		NodeID: nodeID, Engine: engine, Logger: engine.Logger, Events: engine.Events, Tasks: engine.Tasks,
		ListLogs: emptyLog.ListIDs, RaiseClusterVersion: func(uint32) error { return nil },
	})
	s.isReplaying = true
	host := multiraft.NewHost(multiraft.Config{
		NodeID: nodeID, Log: emptyLog, Owner: replayOwner{s, cancel}, Logger: engine.Logger,
		MembershipSource: func([]uint64) (map[uint64]*pb.Membership, error) { return nil, multiraft.ErrStopped },
	})
	defer host.Close()
	defer func() {
		cancel(nil)
		s.StopGroups()
		s.CloseStorage(false)
		s.Tasks.Wait()
	}()
	if err := s.Open(host); err != nil {
		return nil, err
	}
	// In this order, the right shard of a merge has its own result before the left one takes its rows.
	var replays []Replay
	for _, r := range slices.Backward(s.ListReplicas()) {
		replay := Replay{StoredShard: r.GetShard()}
		for pending := []*Replica{r}; len(pending) > 0; pending = pending[1:] {
			existing := s.ListReplicas()
			image, interruption, err := pending[0].replayLog(log)
			if err != nil {
				return nil, fmt.Errorf("apply the log of shard %d: %w", pending[0].ID.Group, err)
			}
			replay.Images, replay.Interruption = append(replay.Images, image), errors.Join(replay.Interruption, interruption)
			// The copy of a running store can have the log of a shard that its catalog lacks.
			pending = append(pending, slices.DeleteFunc(s.ListReplicas(), func(other *Replica) bool {
				return slices.Contains(existing, other)
			})...)
		}
		replays = append(replays, replay)
	}
	return replays, context.Cause(ctx)
}

// replayLog returns the replica after its entries in log, and why it has stopped before their end.
func (r *Replica) replayLog(log *raftlog.Log) (image Image, interruption, err error) {
	err = r.applyStoredEntries(log)
	if errors.Is(err, errEndOfReplay) || errors.Is(err, raftlog.ErrCorrupted) {
		interruption = fmt.Errorf("the log of shard %d is usable only up to index %d: %w",
			r.ID.Group, r.GetState().AppliedIndex, err)
		err, r.isAbandoned = nil, false
	}
	if err == nil {
		err = r.WriteCheckpoint()
	}
	if err != nil {
		return image, nil, err
	}
	catalog := r.set.Engine.Catalog
	image = Image{Checkpoint: &pb.Checkpoint{}, Runs: catalog.RetainRuns(r.ID.Group)}
	return image, interruption, catalog.ReadRecord(r.ID.Group, storage.RecordCheckpoint, image.Checkpoint)
}

// applyStoredEntries applies one entry at a time, so that a failure leaves the state before that entry.
func (r *Replica) applyStoredEntries(log *raftlog.Log) error {
	if log == nil {
		return fmt.Errorf("%w: it does not open", raftlog.ErrCorrupted)
	}
	stored, _ := log.GetState(r.ID)
	if applied := multiraft.GetAppliedPosition(r.GetState()); applied.Index < stored.Base.Index {
		return fmt.Errorf("%w: the checkpoint is older than the log", errEndOfReplay)
	} else if !raftreplica.HasPosition(log, r.ID, applied) {
		// A snapshot has replaced the log.
		return nil
	}
	for r.GetState().AppliedIndex < stored.Last.Index && r.set.ctx.Err() == nil {
		sources, err := log.GetEntries(r.ID, r.GetState().AppliedIndex+1, stored.Last.Index+1, replayBatchBytes)
		if err != nil {
			return err
		}
		for _, source := range sources {
			entries := make([]multiraft.Entry, 1)
			if _, err := entries[0].Decode(source, r.GetShard().Membership); err != nil {
				return err
			}
			if err := r.Apply(entries); err != nil {
				return err
			}
			if r.set.Engine.GetMemtableBytes() < replayFlushBytes {
				continue
			}
			if err := r.WriteCheckpoint(); err != nil {
				return err
			}
		}
	}
	return nil
}
