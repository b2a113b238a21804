package replication

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/salvage"
	"github.com/cutwater/cutwater/proto/pb"
)

// newDeadline bounds a call that is expected to wait.
func (f *fixture) newDeadline(duration time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(f.ctx, duration)
	f.t.Cleanup(cancel)
	return ctx
}

// startCoordinatorAlone starts a coordinator whose list has only its own address.
func (f *fixture) startCoordinatorAlone(node *clustertest.Node) {
	nodes := f.CoordinatorNodes
	f.CoordinatorNodes = []*clustertest.Node{node}
	node.Start()
	synctest.Wait()
	f.CoordinatorNodes = nodes
}

// The timestamp is in no commit, and the store forgets at its restart that it has seen it.
func TestRebuiltOracleStartsAboveTimestampsOfClockThatWasAhead(t *testing.T) {
	t.Parallel()
	for _, isStoreDown := range []bool{true, false} {
		t.Run(fmt.Sprintf("isStoreDown=%t", isStoreDown), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				clock := new(manualClock)
				f := startFixture(t, clustertest.Options{StoreCount: 1, Clock: clock.getTime})
				store := f.StoreNodes[0]
				if isStoreDown {
					store.Kill()
				}
				clock.stepTime(10 * time.Minute)
				f.advanceTime(2 * time.Second)
				last := f.allocateTimestamp()
				if !isStoreDown {
					require.Equal(t, clock.getTime().UnixMilli(), client.Timestamp(last).Time().UnixMilli())
				}
				store.Kill()
				clock.stepTime(-10 * time.Minute)
				f.RebuildStoreCount = 1
				f.RebuildCoordinators()
				restartWithDisk(store, store.CopyDisk())
				require.Greater(t, f.allocateTimestamp(), last)
				_, err := f.fetchResponse(leftRow, newRead(leftRow, last))
				requireFailure(t, pb.Failure_TOO_OLD, err)
			})
		})
	}
}

func TestSecondRebuildRepeatsNoShardIDWhileClockIsBehind(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		clock := new(manualClock)
		f := startFixture(t, clustertest.Options{StoreCount: 1, Clock: clock.getTime})
		var lastShardID uint64
		for range 2 {
			f.RebuildCoordinators()
			f.allocateTimestamp()
			require.Greater(t, f.allocateShardID(), lastShardID)
			lastShardID = f.allocateShardID()
			clock.stepTime(-time.Hour)
		}
	})
}

// The former coordinator reaches no store, and one client still has its address.
func TestFormerCoordinatorGivesNoStaleSnapshot(t *testing.T) {
	t.Parallel()
	for _, hasHeardFromStore := range []bool{false, true} {
		t.Run(fmt.Sprintf("hasHeardFromStore=%t", hasHeardFromStore), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				clock := new(manualClock)
				f := startFixture(t, clustertest.Options{StoreCount: 1, Clock: clock.getTime})
				f.setCell(leftRow, "old")
				former, store, staleClient := f.CoordinatorNodes[0], f.StoreNodes[0], f.client
				f.ReplaceCoordinator(0).Stop()
				former.Name = "former"
				f.addFilter(func(m message) bool { return m.from == former.Name && m.to == store.Name })
				if !hasHeardFromStore {
					store.Stop()
				}
				f.startCoordinatorAlone(former)
				f.advanceTime(2 * time.Second)
				f.RebuildStoreCount = 1
				f.RebuildCoordinators()
				restartWithDisk(store, store.Disk)
				f.connectClients()
				f.allocateTimestamp()
				clock.stepTime(time.Minute)
				f.advanceTime(2 * time.Second)
				f.setCell(leftRow, "new")
				clock.stepTime(-5 * time.Second)

				snapshot, err := staleClient.NewSnapshot(f.newDeadline(5 * time.Second))
				if hasHeardFromStore {
					require.NoError(t, err)
					_, err = snapshot.Get(f.ctx, client.Key{Table: tableName, Row: leftRow, Column: plainColumn})
					require.ErrorIs(t, err, client.ErrSnapshotTooOld)
					_, err = staleClient.NewSnapshot(f.newDeadline(5 * time.Second))
				}
				require.ErrorIs(t, err, context.DeadlineExceeded)
			})
		})
	}
}

// The barred stores are a majority of the former shard, and know nothing of its recovery. If
// the survivor was a learner, they do not even need its answer to elect a leader.
func TestRebuildAdmitsNoBarredStore(t *testing.T) {
	t.Parallel()
	for _, isLearner := range []bool{false, true} {
		t.Run(fmt.Sprintf("isLearner=%t", isLearner), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				survivor, barred := f.StoreNodes[0], f.StoreNodes[1:]
				f.workload.verifyReplicas()
				if isLearner {
					barred, survivor = f.StoreNodes[:3], f.AddStore()
					f.transferLeader(leftRow, barred[0])
					_, err := f.router.CallStore(f.ctx, f.getStoreID(barred[0]), newRowRequest(leftRow, newMove(firstShardID, 0, f.getStoreID(survivor))))
					requireFailure(t, pb.Failure_PENDING, err)
					f.waitUntil("the learner has a replica", func() bool { return f.getLocalShard(survivor, leftRow) != nil })
				}
				for _, store := range barred {
					store.Stop()
				}
				for _, store := range barred {
					f.declareLost(store)
				}
				_, err := salvage.Run(f.ctx, f.router)
				require.NoError(t, err)
				f.setCell(leftRow, "after the recovery")
				survivor.Kill()

				f.RebuildCoordinators()
				for _, store := range barred {
					store.Start()
				}
				_, err = f.router.AllocateTimestamp(f.newDeadline(15 * time.Second))
				require.ErrorIs(t, err, context.DeadlineExceeded)
				survivor.Start()
				for _, store := range barred {
					require.ErrorContains(t, f.waitForExit(store), "shards were recovered without store")
				}
				f.connectClients()
				require.Equal(t, "after the recovery", f.getCell(leftRow))
			})
		})
	}
}

// The stores are barred behind a partition, and reach the rebuilt group before the survivor.
func TestRebuildAdmitsNoBarredStoreThatKeptRunning(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		survivor, barred := f.StoreNodes[0], f.StoreNodes[1:]
		f.workload.verifyReplicas()
		isBarred := func(name string) bool { return name == barred[0].Name || name == barred[1].Name }
		reconnect := f.addFilter(func(m message) bool { return isBarred(m.from) != isBarred(m.to) })
		for _, store := range barred {
			f.declareLost(store)
		}
		_, err := salvage.Run(f.ctx, f.router)
		require.NoError(t, err)
		survivor.Kill()
		f.RebuildCoordinators()
		reconnect()
		f.requireRebuildWait("waits for " + survivor.Name)

		survivor.Start()
		for _, store := range barred {
			require.ErrorContains(t, f.waitForExit(store), "shards were recovered without store")
		}
	})
}

func TestStatusListsStoreThatIsDownAfterRebuild(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.workload.verifyReplicas()
		down := f.StoreNodes[2]
		down.Stop()
		f.RebuildCoordinators()
		f.requireRebuildWait("waits for " + down.Name)
		listStates := func() (states []string) {
			for _, store := range f.getStatus().Stores {
				states = append(states, store.Store.Name+" "+store.State)
			}
			return states
		}
		require.ElementsMatch(t, []string{"store-1 live", "store-2 live", "store-3 suspect"}, listStates())
		f.declareLost(down)
		f.setCell(leftRow, "the running stores suffice")
		require.ElementsMatch(t, []string{"store-1 live", "store-2 live", "store-3 lost"}, listStates())
	})
}

func TestRebuildAfterRestartWaitsUntilMissingStoreIsDeclaredLost(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.setCell(leftRow, "value")
		f.workload.verifyReplicas()
		for _, store := range f.StoreNodes {
			store.Stop()
		}
		f.RebuildCoordinators()
		f.StoreNodes[0].Start()
		f.StoreNodes[1].Start()
		_, err := f.router.AllocateTimestamp(f.newDeadline(10 * time.Second))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		f.declareLost(f.StoreNodes[2])
		require.Equal(t, "value", f.getCell(leftRow))
	})
}

// No running store shares a shard with the two that are down.
func TestRecoveryDuringRebuildNeedsEveryStoreDeclaredLost(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		lost, down := f.AddStore(), f.AddStore()
		const lastRow = rightRow + "z"
		for _, row := range []string{leftRow, rightRow, lastRow} {
			f.setCell(row, "value")
		}
		f.splitShard(rightRow)
		f.splitShard(lastRow)
		f.moveReplica(rightRow, f.StoreNodes[0], lost)
		f.moveReplica(lastRow, f.StoreNodes[0], down)
		f.waitUntil("the moved replicas are destroyed", func() bool {
			return f.getLocalShard(f.StoreNodes[0], rightRow) == nil && f.getLocalShard(f.StoreNodes[0], lastRow) == nil
		})
		lostID := f.getStoreID(lost)
		lost.Stop()
		down.Stop()
		f.RebuildCoordinators()
		f.retryUntilSuccess("declare the ID lost", func() error { return f.client.DeclareLost(f.ctx, fmt.Sprintf("%016x", lostID)) })
		_, err := salvage.Plan(f.ctx, f.router)
		require.ErrorContains(t, err, "every store must answer or be declared lost")

		down.Start()
		var ranges []salvage.Range
		f.retryUntilSuccess("recover the shard", func() (err error) {
			ranges, err = salvage.Run(f.ctx, f.router)
			return err
		})
		require.Len(t, ranges, 1)
		require.Equal(t, []string{"value", "", "value"}, []string{f.getCell(leftRow), f.getCell(rightRow), f.getCell(lastRow)})
		lost.Start()
		require.ErrorContains(t, f.waitForExit(lost), "shards were recovered without store")
	})
}

// Failure: the coordinator founds a cluster of its own, whose answers stop the stores and the clients.
func TestCoordinatorWithoutItsListIsPassedOver(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3})
		f.waitForCoordinatorRecovery()
		// The timestamp binds the router to the cluster.
		f.allocateTimestamp()
		shardID := f.allocateShardID()
		// A process that starts tries the first address first.
		stray := f.CoordinatorNodes[0]
		reconnectPeers := f.addFilter(func(m message) bool {
			return m.to == stray.Name && m.from != stray.Name && strings.HasPrefix(m.from, "coordinator")
		})
		stray.Stop()
		stray.Disk = vfs.NewCrashableMem()
		f.startCoordinatorAlone(stray)
		for _, store := range f.StoreNodes {
			restartWithDisk(store, store.Disk)
		}
		require.Greater(t, f.allocateShardID(), shardID)
		f.setCell(leftRow, "value")

		reconnectPeers()
		f.advanceTime(2 * time.Second)
		f.connectClients()
		require.Equal(t, "value", f.getCell(leftRow))
	})
}
