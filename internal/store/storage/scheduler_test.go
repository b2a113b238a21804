package storage

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/restart"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/lsmtest"
)

const (
	// A fixture has about 100 partitions of 40 runs, so all their estimates take about four times burstSeekCount.
	testRowCount, testRowsPerPartition, testRunCount = 4000, 40, 40
	testValueBytes                                   = 512
)

// schedulerFixture is an engine with one shard and a running Scheduler, in virtual time. It is the shard's Source.
type schedulerFixture struct {
	t         *testing.T
	fs        vfs.FS
	readCount *atomic.Int64
	// availableBytes is the free space of the disk from the next start on.
	availableBytes uint64
	shard          *Shard
	scheduler      *Scheduler
	stopScheduler  func()

	mutex  sync.Mutex
	state  *pb.ShardState
	writer *mvcc.Writer
}

// runSchedulerTest calls test with a fixture whose estimates are current.
func runSchedulerTest(t *testing.T, test func(t *testing.T, f *schedulerFixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &schedulerFixture{t: t, availableBytes: 1 << 39, state: &pb.ShardState{Shard: &pb.ShardDescriptor{Id: 1, End: rowcodec.MaxRow}}}
		f.fs, f.readCount = lsmtest.NewReadCountingFS()
		f.startEngine()
		defer f.stopEngine()
		f.commitRows(1, newValueMutation())
		for index := range testRunCount - 1 {
			f.commitRows(testRowsPerPartition, rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: fmt.Append(nil, index)})
		}
		f.advanceSafePoint()
		require.Zero(t, f.countStalePartitions())
		f.readCount.Store(0)
		test(t, f)
	})
}

func (f *schedulerFixture) startEngine() {
	ctx, cancel := context.WithCancel(context.Background())
	logger, usageFS := slog.New(slog.DiscardHandler), vfs.NewMem()
	usageFS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: f.availableBytes, TotalBytes: 1 << 40})
	disk := diskspace.NewBudget(usageFS, "/", diskspace.StoreHeadroomBytes, logger)
	engine := NewEngine(ctx, Config{
		FS: f.fs, DataDirectory: "/", Disk: disk, MemoryBytes: 64 << 20, SplitBytes: testRowsPerPartition * testValueBytes,
		Logger: logger, Events: new(events.Counters), Tasks: new(sync.WaitGroup),
		OpenLog:       func(_ restart.LogKind, path string) (*raftlog.Log, error) { return raftlog.Open(f.fs, path) },
		SyncDirectory: func(string) error { return nil },
		Fail:          func(err error) { f.t.Error(err) },
	})
	_, err := engine.Open()
	require.NoError(f.t, err)
	shard := engine.OpenShard(f.state, f)
	f.shard, f.writer = shard, mvcc.NewWriter(shard.Tree, &pb.Checkpoint{})
	f.readCount.Store(0)
	f.scheduler = NewScheduler(engine, func() []*Shard { return []*Shard{shard} })
	engine.Tasks.Go(f.scheduler.Run)
	f.stopScheduler = func() {
		cancel()
		engine.Tasks.Wait()
	}
}

func (f *schedulerFixture) stopEngine() {
	f.stopScheduler()
	f.shard.Close()
	require.NoError(f.t, f.shard.engine.Close())
}

// restartEngine lets the new Scheduler run for five seconds.
func (f *schedulerFixture) restartEngine() {
	f.stopEngine()
	f.startEngine()
	advanceTime(5 * time.Second)
}

func newValueMutation() rowcodec.Mutation {
	return rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte("value"), Value: make([]byte, testValueBytes)}
}

func (f *schedulerFixture) GetState() *pb.ShardState {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.state
}

func (f *schedulerFixture) WriteCheckpoint() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.shard.StoreCheckpoint(Checkpoint{Checkpoint: f.writer.GetCheckpoint(f.state), Mark: f.shard.Tree.Freeze()})
}

func (*schedulerFixture) RequestSharedCheckpoint() bool { return false }

func (*schedulerFixture) IsLeader() bool { return false }

// applyChange stores the effects of change, which gets a copy of the state.
func (f *schedulerFixture) applyChange(change func(state *pb.ShardState)) {
	f.mutex.Lock()
	f.state = f.state.CloneVT()
	change(f.state)
	f.shard.Tree.Publish()
	f.mutex.Unlock()
	require.NoError(f.t, f.WriteCheckpoint())
}

// commitRows flushes mutation, with new random bytes in its value, for each row whose index is a
// multiple of rowInterval. The Scheduler then runs for a second.
func (f *schedulerFixture) commitRows(rowInterval int, mutation rowcodec.Mutation) {
	var rows rowcodec.Batch
	var previousRow []byte
	random := rand.NewChaCha8([32]byte{})
	for index := 0; index < testRowCount; index += rowInterval {
		row := fmt.Appendf(nil, "row%04d", index)
		_, _ = random.Read(mutation.Value)
		rows, previousRow = rows.Append(previousRow, row, rowcodec.Mutations{}.Append(mutation)), row
	}
	f.applyChange(func(state *pb.ShardState) {
		state.MaxTimestamp += 2
		f.writer.Locks.Add(mvcc.NewLock(&pb.LockRecord{StartTimestamp: state.MaxTimestamp - 1, PrimaryRow: []byte("primary"), Rows: rows}))
		f.writer.ReleaseLocks(&pb.ReleaseCommand{StartTimestamp: state.MaxTimestamp - 1, CommitTimestamp: state.MaxTimestamp, End: rowcodec.MaxRow}, nil)
	})
	advanceTime(time.Second)
}

// storeSafePoint stores a safe point above all commits.
func (f *schedulerFixture) storeSafePoint() {
	f.applyChange(func(state *pb.ShardState) { state.SafePoint = state.MaxTimestamp })
}

// advanceSafePoint is storeSafePoint, after which the Scheduler runs for five seconds.
func (f *schedulerFixture) advanceSafePoint() {
	f.storeSafePoint()
	advanceTime(5 * time.Second)
}

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func (f *schedulerFixture) countStalePartitions() (partitionCount int) {
	for _, p := range compaction.DescribePartitions(f.shard.Tree, newCollector(f.GetState())) {
		if p.EstimateState != compaction.EstimateCurrent {
			partitionCount++
		}
	}
	return partitionCount
}

func (f *schedulerFixture) countDataBytes() int64 { return f.shard.Tree.GetStatus().Total.ByteCount }

// requireRateLimitedEstimates expects that all estimates became stale five seconds ago.
func (f *schedulerFixture) requireRateLimitedEstimates() {
	earlyReadCount := f.readCount.Load()
	advanceTime(3 * time.Minute)
	require.Zero(f.t, f.countStalePartitions())
	require.Less(f.t, earlyReadCount, f.readCount.Swap(0)/3)
	advanceTime(time.Hour)
	require.Zero(f.t, f.readCount.Load(), "reads of an idle store")
}

func TestSmallChangesRenewEstimatesAtLimitedRate(t *testing.T) {
	runSchedulerTest(t, func(_ *testing.T, f *schedulerFixture) {
		f.commitRows(testRowsPerPartition, rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte("small")})
		f.advanceSafePoint()
		f.requireRateLimitedEstimates()
	})
}

func TestRestartRenewsEstimatesAtLimitedRate(t *testing.T) {
	runSchedulerTest(t, func(_ *testing.T, f *schedulerFixture) {
		f.restartEngine()
		f.requireRateLimitedEstimates()
	})
}

func TestLargeChangeIsCollectedWhileSeekBudgetIsExhausted(t *testing.T) {
	runSchedulerTest(t, func(t *testing.T, f *schedulerFixture) {
		f.restartEngine()
		liveBytes := f.countDataBytes()
		f.commitRows(2, newValueMutation())
		f.advanceSafePoint()
		require.Zero(t, f.countStalePartitions())
		require.Less(t, f.countDataBytes(), liveBytes*4/3)
	})
}

func TestMassDeletionBeforeRestartIsCollectedWithoutDelay(t *testing.T) {
	runSchedulerTest(t, func(t *testing.T, f *schedulerFixture) {
		initialBytes := f.countDataBytes()
		f.commitRows(1, rowcodec.Mutation{Operation: rowcodec.OperationDelete, Column: []byte("value")})
		f.stopScheduler()
		f.storeSafePoint()
		f.stopEngine()
		f.startEngine()
		// The dead ranges that collections leave in the shared files would make more of them due.
		resumeCollections := f.shard.PauseCollections()
		advanceTime(5 * time.Second)
		require.Zero(t, f.countStalePartitions())
		resumeCollections()
		advanceTime(5 * time.Second)
		require.Less(t, f.countDataBytes(), initialBytes/10)
	})
}

func TestLowDiskRenewsEstimatesWithoutLimit(t *testing.T) {
	runSchedulerTest(t, func(t *testing.T, f *schedulerFixture) {
		f.availableBytes = 100 << 20
		f.restartEngine()
		require.Zero(t, f.countStalePartitions())
	})
}

func TestCollectionRunsWhileAllEstimationSlotsAreInUse(t *testing.T) {
	runSchedulerTest(t, func(t *testing.T, f *schedulerFixture) {
		liveBytes, resumeCollections := f.countDataBytes(), f.shard.PauseCollections()
		f.commitRows(1, newValueMutation())
		f.advanceSafePoint()
		require.Greater(t, f.countDataBytes(), liveBytes*3/2)

		isFinished := make(chan struct{})
		defer close(isFinished)
		for range cap(f.scheduler.estimationSlots) {
			f.scheduler.startJob(f.scheduler.estimationSlots, &f.shard.isEstimating, func() error {
				<-isFinished
				return nil
			})
		}
		resumeCollections()
		advanceTime(5 * time.Second)
		require.Less(t, f.countDataBytes(), liveBytes*4/3)
	})
}
