package shipping

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// leaderPollInterval applies while no leader is known. A restarted replica of an idle shard
	// learns of one without applying an entry.
	leaderPollInterval = time.Second
	// A replica builds its own files once the leader's have been unavailable for unavailableTimeout.
	unavailableTimeout = 30 * time.Second
	// It does so for fallbackDuration, or for rejectionDuration after a wrong file.
	fallbackDuration, rejectionDuration = time.Minute, 10 * time.Minute
)

// FollowerConfig has the dependencies of a Follower.
type FollowerConfig struct {
	NodeID uint64
	Engine *storage.Engine
	Shard  *storage.Shard
	Peers  *Client
	// GetLeaderNodeID returns zero while no leader is known.
	GetLeaderNodeID func() uint64
}

// Follower installs the flushes and compactions of a shard's leader in one replica, whenever that
// does not lead.
type Follower struct {
	FollowerConfig
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	// watch and manifest are those of the current leader. manifest is nil until that sends one.
	watch                       atomic.Pointer[leaderWatch]
	manifest                    atomic.Pointer[leaderManifest]
	flushSignal, adoptionSignal chan struct{}
	hasRejectedFile             atomic.Bool

	mutex             sync.Mutex
	isLeaderAvailable bool
	fallbackEndTime   time.Time
}

type leaderWatch struct {
	nodeID uint64
	cancel context.CancelFunc
}

type leaderManifest struct {
	*pb.ShardManifest
	nodeID uint64
}

// StartFollower returns a follower that runs until Stop.
func StartFollower(config FollowerConfig) *Follower {
	ctx, cancel := context.WithCancel(context.Background())
	f := &Follower{FollowerConfig: config, cancel: cancel, flushSignal: make(chan struct{}, 1), adoptionSignal: make(chan struct{}, 1)}
	f.tasks.Go(func() { f.runFlushes(ctx) })
	f.tasks.Go(func() { f.runAdoptions(ctx) })
	f.tasks.Go(func() {
		for ctx.Err() == nil {
			f.watchLeader(ctx)
		}
	})
	return f
}

// Stop must follow storage.Shard.CancelJobs.
func (f *Follower) Stop() {
	f.cancel()
	f.tasks.Wait()
}

// CheckLeader must be called soon after each change of the leader.
func (f *Follower) CheckLeader() {
	if watch := f.watch.Load(); watch != nil && watch.nodeID != f.GetLeaderNodeID() {
		watch.cancel()
	}
}

// ReportCheckpoint must follow each storage.Shard.QueueCheckpoint.
func (f *Follower) ReportCheckpoint() { queue.Signal(f.flushSignal) }

// watchLeader receives the manifests of the current leader until that changes.
func (f *Follower) watchLeader(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodeID := f.GetLeaderNodeID()
	f.watch.Store(&leaderWatch{nodeID, cancel})
	f.CheckLeader()
	switch f.manifest.Store(nil); nodeID {
	case 0:
		_ = rpc.Sleep(ctx, leaderPollInterval)
		return
	case f.NodeID:
		f.setLeaderAvailable(false)
		<-ctx.Done()
		return
	}
	backoff := rpc.Backoff{Initial: 100 * time.Millisecond, Max: 5 * time.Second}
	for failureTime := time.Now(); ctx.Err() == nil; _ = backoff.Wait(ctx) {
		f.setLeaderAvailable(time.Since(failureTime) < unavailableTimeout)
		previous := f.manifest.Load()
		_ = f.Peers.WatchManifest(ctx, nodeID, f.Shard.GetStoredState().Shard, func(manifest *pb.ShardManifest) error {
			f.manifest.Store(&leaderManifest{manifest, nodeID})
			f.setLeaderAvailable(true)
			return nil
		})
		if f.manifest.Load() != previous {
			failureTime = time.Now()
			backoff.ResetDelay()
		}
	}
}

func (f *Follower) setLeaderAvailable(isAvailable bool) {
	f.updateFollowing(func() { f.isLeaderAvailable = isAvailable })
}

// startFallback has the replica build its own files for at least duration.
func (f *Follower) startFallback(duration time.Duration) {
	f.updateFollowing(func() { f.fallbackEndTime = time.Now().Add(max(duration, time.Until(f.fallbackEndTime))) })
	time.AfterFunc(duration, func() { f.updateFollowing(func() {}) })
}

// updateFollowing calls change with the mutex held, and wakes both loops.
func (f *Follower) updateFollowing(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
	f.Shard.SetFollowing(f.isLeaderAvailable && !time.Now().Before(f.fallbackEndTime))
	queue.Signal(f.flushSignal)
	queue.Signal(f.adoptionSignal)
}

// handleError takes the failure to install a file of the leader on nodeID.
func (f *Follower) handleError(nodeID uint64, err error) {
	shardID := f.Shard.GetStoredState().Shard.Id
	if !errors.Is(err, table.ErrWrongContent) {
		f.Engine.Logger.Debug("a file of the leader was not installed", "shard", shardID, "error", err)
		_ = f.Engine.CheckError(err)
		return
	}
	f.Engine.Logger.Error("a file of the leader differs from this replica, which keeps its own data; run verify --replicas",
		"shard", shardID, "leader", f.Peers.ResolveAddress(nodeID), "error", err)
	f.Engine.Events.Record(events.RejectedFile, 1)
	f.hasRejectedFile.Store(true)
	f.startFallback(rejectionDuration)
}

// RequestCheckpoint asks the leader for a shared checkpoint, in the background. It reports whether
// another store is known to lead.
func (f *Follower) RequestCheckpoint(ctx context.Context) bool {
	nodeID := f.GetLeaderNodeID()
	if nodeID == 0 || nodeID == f.NodeID {
		return false
	}
	f.Engine.Tasks.Go(func() {
		// The caller has a timeout for the checkpoint.
		_ = f.Peers.requestCheckpoint(ctx, nodeID, f.Shard.GetStoredState().Shard, f.Shard.GetLastCheckpointIndex())
	})
	return true
}
