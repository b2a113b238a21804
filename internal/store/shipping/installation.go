package shipping

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/storage/lsm/transfer"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// Partitions are adopted only at a checkpoint that both replicas have stored. A replica that has
	// had none for commonCheckpointTimeout requests one.
	commonCheckpointTimeout = 10 * time.Second
	adoptionRetryDelay      = time.Second
	// Below minFetchBytesPerSecond, building a file is much faster than fetching it.
	minFetchBytesPerSecond = 4 << 20
)

// fetchPartitions returns the partitions of needed, which the caller must release.
func (f *Follower) fetchPartitions(ctx context.Context, receiver *transfer.Receiver, nodeID uint64, needed lsm.Manifest, policy table.WritePolicy) (lsm.Partitions, error) {
	receiver.SelectFiles(needed.Files)
	missingBytes, _ := receiver.MeasureFiles()
	if err := f.Engine.Disk.CheckSpace(policy.Priority, missingBytes); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, unavailableTimeout+time.Duration(missingBytes/minFetchBytesPerSecond)*time.Second)
	defer cancel()
	options := transfer.FetchOptions{Policy: policy, OnReceive: func(byteCount int) { f.Engine.Events.Record(events.ShippedByte, byteCount) }}
	if err := f.Peers.FetchFiles(ctx, receiver, options, nodeID); err != nil {
		return nil, err
	}
	return receiver.OpenPartitions(needed.Partitions)
}

// runFlushes stores each shared checkpoint once the leader has, or leaves it to the Scheduler.
func (f *Follower) runFlushes(ctx context.Context) {
	for ctx.Err() == nil {
		changed := f.Shard.WatchManifest()
		c, exists := f.Shard.GetQueuedCheckpoint()
		if m := f.manifest.Load(); exists && m != nil && m.AppliedIndex >= c.State.AppliedIndex && time.Now().Before(c.Deadline) && !f.Shard.IsBuilder() {
			if err := f.installFlush(ctx, c, m); err != nil {
				f.handleError(m.nodeID, err)
				f.Shard.ExpireCheckpoint(c.Checkpoint)
			}
		}
		select {
		case <-changed:
		case <-f.flushSignal:
		case <-ctx.Done():
		}
	}
}

func (f *Follower) installFlush(ctx context.Context, c storage.SharedCheckpoint, m *leaderManifest) error {
	index := slices.IndexFunc(m.Flushes, func(flush *pb.Flush) bool {
		return multiraft.GetAppliedPosition(flush) == multiraft.GetAppliedPosition(c.State) && flush.PreviousIndex == f.Shard.GetStoredState().AppliedIndex
	})
	if index < 0 {
		return transfer.ErrFileNotFound
	}
	ctx, cancel := context.WithDeadline(ctx, c.Deadline)
	defer cancel()
	flush, receiver := m.Flushes[index], transfer.NewReceiver(context.WithoutCancel(ctx), f.Engine.Directory, 0)
	defer receiver.Close()
	partitions, err := f.fetchPartitions(ctx, receiver, m.nodeID, storage.DecodeRuns(flush.Runs), table.SnapshotPolicy)
	if err != nil {
		return err
	}
	defer partitions.Release()
	return f.Shard.StoreShippedCheckpoint(c.Checkpoint, flush.PreviousIndex, partitions.ListRuns(), kv.Digest(flush.DuplicateDigest))
}

// runAdoptions replaces the partitions that differ from those of the leader.
func (f *Follower) runAdoptions(ctx context.Context) {
	receiver := transfer.NewReceiver(ctx, f.Engine.Directory, 0)
	defer receiver.Close()
	var checkpointTimer <-chan time.Time
	// failureTime is the start of the first of the consecutive attempts that have failed, or zero.
	var failureTime time.Time
	for ctx.Err() == nil {
		var retryTimer <-chan time.Time
		changed, attemptTime := f.Shard.WatchManifest(), cmp.Or(failureTime, time.Now())
		switch err := f.adoptPartitions(ctx, receiver); {
		case errors.Is(err, storage.ErrOtherPosition):
			if checkpointTimer == nil {
				checkpointTimer = time.After(commonCheckpointTimeout)
			}
		case errors.Is(err, table.ErrIncompleteTransfer) && time.Since(attemptTime) < unavailableTimeout:
			failureTime, checkpointTimer, retryTimer = attemptTime, nil, time.After(adoptionRetryDelay)
		default:
			if errors.Is(err, table.ErrIncompleteTransfer) || errors.Is(err, diskspace.ErrNoSpace) {
				f.startFallback(fallbackDuration)
			}
			failureTime, checkpointTimer = time.Time{}, nil
			receiver.Close()
		}
		select {
		case <-checkpointTimer:
			checkpointTimer = nil
			if _, exists := f.Shard.GetQueuedCheckpoint(); !exists {
				f.RequestCheckpoint(ctx)
			}
		case <-retryTimer:
		case <-changed:
		case <-f.adoptionSignal:
		case <-ctx.Done():
		}
	}
}

// adoptPartitions makes at most one change, which wakes runAdoptions again.
func (f *Follower) adoptPartitions(ctx context.Context, receiver *transfer.Receiver) error {
	m := f.manifest.Load()
	if m == nil || f.Shard.IsBuilder() {
		return nil
	}
	err := f.Shard.AdoptPartitions(m.ShardManifest, f.hasRejectedFile.Load(), func(needed lsm.Manifest) (lsm.Partitions, error) {
		return f.fetchPartitions(ctx, receiver, m.nodeID, needed, table.WritePolicy{Priority: diskspace.Background, IsThrottled: true})
	})
	if err != nil && !errors.Is(err, storage.ErrOtherPosition) {
		f.handleError(m.nodeID, err)
	}
	return err
}
