package rollback

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// copyCoordinatorAfterBarriers returns a copy that the store accepts after a reboot, until it next writes its barriers.
func copyCoordinatorAfterBarriers(f *fixture.Fixture) *vfs.MemFS {
	f.AdvanceTime(3 * time.Second)
	readBarriers := func() string { return string(fixture.ReadFile(f.T, f.StoreNodes[0].Disk, fixture.BarriersPath)) }
	initialBarriers := readBarriers()
	f.WaitUntil("the store has written its barriers", func() bool { return readBarriers() != initialBarriers })
	return f.CoordinatorNodes[0].CopyDisk()
}

// Failure: the oracle allocates timestamps below the stored commits, so a snapshot lacks those, and a
// stored rollup hides the new deltas.
func TestCounterHasAllCommitsAfterRollbackOfCoordinator(t *testing.T) {
	t.Parallel()
	for _, clockStep := range []time.Duration{0, -time.Minute} {
		t.Run(fmt.Sprint("clockStep=", clockStep), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				var clockOffset atomic.Int64
				f := fixture.Start(t, clustertest.Options{StoreCount: 1, Clock: func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }})
				store := f.StoreNodes[0]
				coordinatorDisk := copyCoordinatorAfterBarriers(f)
				f.AdvanceTime(2 * time.Second)
				require.EqualValues(t, 1200, incrementCounter(f, 1200))
				// The leader writes a rollup.
				f.AdvanceTime(1200 * time.Millisecond)
				storeDisk := store.CopyDisk()
				store.Stop()
				f.CoordinatorNodes[0].Stop()
				clockOffset.Store(int64(clockStep))
				fixture.RestartWithDisk(f.CoordinatorNodes[0], coordinatorDisk)
				fixture.RestartWithDisk(store, storeDisk)
				f.AdvanceTime(fixture.ElectionDuration)
				f.ConnectClients()
				sumAfterReboot := incrementCounter(f, 100)
				clockOffset.Store(0)
				f.AdvanceTime(20 * time.Second)
				require.Equal(t, []int64{1300, 1300}, []int64{sumAfterReboot, incrementCounter(f, 0)})
			})
		})
	}
}

// Failure: the new timeline starts above the limit that the store has reported, but below the one that it has written.
func TestTimelineStartsAboveLimitThatStoreHasNotReportedToCopy(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		clock := new(fixture.ManualClock)
		f := fixture.Start(t, clustertest.Options{StoreCount: 1, Clock: clock.GetTime})
		store, coordinator := f.StoreNodes[0], f.CoordinatorNodes[0]
		fault := f.AttachDiskFault(store)
		f.SetCell(fixture.LeftRow, "old")
		blockedCount, unblock := fault.BlockOperations(func(operation errorfs.Op) bool {
			return fixture.IsSync(operation) && strings.HasPrefix(operation.Path, fixture.BarriersPath)
		})
		clock.StepTime(time.Hour)
		f.WaitUntil("the store writes its next limit", func() bool { return blockedCount.Load() > 0 })
		coordinatorDisk := coordinator.CopyDisk()
		unblock()
		f.AdvanceTime(2 * time.Second)
		f.SetCell(fixture.LeftRow, "new")
		storeDisk := store.CopyDisk()
		store.Stop()
		coordinator.Stop()
		clock.StepTime(-time.Hour)
		fixture.RestartWithDisk(coordinator, coordinatorDisk)
		fixture.RestartWithDisk(store, storeDisk)
		f.ConnectClients()
		require.Equal(t, "new", f.GetCell(fixture.LeftRow))
	})
}

// The first store holds timestamps above its own limit, which the store of another shard has raised.
// Failure: while that store is down, the oracle allocates timestamps below the stored commits.
func TestCopyOfCoordinatorHidesNoCommitOfStoreWithLateBarriers(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		clock := new(fixture.ManualClock)
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 1, StoreCount: 1, ReplicaCount: 1, Clock: clock.GetTime})
		store, coordinator, otherStore := f.StoreNodes[0], f.CoordinatorNodes[0], f.AddStore()
		fault := f.AttachDiskFault(store)
		f.SplitShard(fixture.BoundaryRow)
		f.MoveReplica(fixture.RightRow, store, otherStore)
		f.SetCell(fixture.LeftRow, "old")
		f.AdvanceTime(3 * time.Second)
		_, unblock := fault.BlockOperations(func(operation errorfs.Op) bool {
			return fixture.IsSync(operation) && strings.HasPrefix(operation.Path, fixture.BarriersPath)
		})
		coordinatorDisk := coordinator.CopyDisk()
		clock.StepTime(time.Hour)
		f.AdvanceTime(3 * time.Second)
		f.SetCell(fixture.LeftRow, "new")
		storeDisk := store.CopyDisk()
		unblock()
		fixture.StopNodes([]*clustertest.Node{store, otherStore, coordinator})
		clock.StepTime(-time.Hour)
		fixture.RestartWithDisk(coordinator, coordinatorDisk)
		fixture.RestartWithDisk(store, storeDisk)
		f.ConnectClients()
		// A refusal is right too.
		if f.ReadWithTimeout(fixture.LeftRow, fixture.ElectionDuration) == nil {
			require.Equal(t, "new", f.GetCell(fixture.LeftRow))
		}
	})
}

// incrementCounter adds 1 in each of transactionCount concurrent transactions, and then reads the sum.
func incrementCounter(f *fixture.Fixture, transactionCount int) int64 {
	key := client.Key{Table: fixture.TableName, Row: fixture.LeftRow, Column: "sum"}
	var group errgroup.Group
	for range transactionCount {
		group.Go(func() error {
			transaction, err := f.Client.Begin(f.Ctx)
			if err == nil {
				transaction.Add(key, 1)
				_, err = transaction.Commit(f.Ctx)
			}
			return err
		})
	}
	require.NoError(f.T, group.Wait())
	snapshot, err := f.Client.NewSnapshot(f.Ctx)
	require.NoError(f.T, err)
	counter, err := snapshot.Sum(f.Ctx, key)
	require.NoError(f.T, err)
	return counter.GetValue(0)
}
