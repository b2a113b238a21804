package recovery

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
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/recovery/salvage"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// startCoordinatorAlone starts a coordinator whose list has only its own address.
func startCoordinatorAlone(f *fixture.Fixture, node *clustertest.Node) {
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
				clock := new(fixture.ManualClock)
				f := fixture.Start(t, clustertest.Options{StoreCount: 1, Clock: clock.GetTime})
				store := f.StoreNodes[0]
				if isStoreDown {
					store.Kill()
				}
				clock.StepTime(10 * time.Minute)
				f.AdvanceTime(2 * time.Second)
				last := f.AllocateTimestamp()
				if !isStoreDown {
					require.Equal(t, clock.GetTime().UnixMilli(), client.Timestamp(last).Time().UnixMilli())
				}
				store.Kill()
				clock.StepTime(-10 * time.Minute)
				f.RebuildStoreCount = 1
				f.RebuildCoordinators()
				fixture.RestartWithDisk(store, store.CopyDisk())
				require.Greater(t, f.AllocateTimestamp(), last)
				_, err := f.FetchResponse(fixture.LeftRow, fixture.NewRead(fixture.LeftRow, last))
				fixture.RequireFailure(t, pb.Failure_TOO_OLD, err)
			})
		})
	}
}

func TestSecondRebuildRepeatsNoShardIDWhileClockIsBehind(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		clock := new(fixture.ManualClock)
		f := fixture.Start(t, clustertest.Options{StoreCount: 1, Clock: clock.GetTime})
		var lastShardID uint64
		for range 2 {
			f.RebuildCoordinators()
			f.AllocateTimestamp()
			require.Greater(t, f.AllocateShardID(), lastShardID)
			lastShardID = f.AllocateShardID()
			clock.StepTime(-time.Hour)
		}
	})
}

// The former coordinator reaches no store, and one client still has its address.
func TestFormerCoordinatorGivesNoStaleSnapshot(t *testing.T) {
	t.Parallel()
	for _, hasHeardFromStore := range []bool{false, true} {
		t.Run(fmt.Sprintf("hasHeardFromStore=%t", hasHeardFromStore), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				clock := new(fixture.ManualClock)
				f := fixture.Start(t, clustertest.Options{StoreCount: 1, Clock: clock.GetTime})
				f.SetCell(fixture.LeftRow, "old")
				former, store, staleClient := f.CoordinatorNodes[0], f.StoreNodes[0], f.Client
				f.ReplaceCoordinator(0).Stop()
				former.Name = "former"
				f.AddFilter(func(m fixture.Message) bool { return m.From == former.Name && m.To == store.Name })
				if !hasHeardFromStore {
					store.Stop()
				}
				startCoordinatorAlone(f, former)
				f.AdvanceTime(2 * time.Second)
				f.RebuildStoreCount = 1
				f.RebuildCoordinators()
				fixture.RestartWithDisk(store, store.Disk)
				f.ConnectClients()
				f.AllocateTimestamp()
				clock.StepTime(time.Minute)
				f.AdvanceTime(2 * time.Second)
				f.SetCell(fixture.LeftRow, "new")
				clock.StepTime(-5 * time.Second)

				snapshot, err := staleClient.NewSnapshot(f.NewDeadline(5 * time.Second))
				if hasHeardFromStore {
					require.NoError(t, err)
					_, err = snapshot.Get(f.Ctx, client.Key{Table: fixture.TableName, Row: fixture.LeftRow, Column: fixture.PlainColumn})
					require.ErrorIs(t, err, client.ErrSnapshotTooOld)
					_, err = staleClient.NewSnapshot(f.NewDeadline(5 * time.Second))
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
				f := fixture.Start(t, clustertest.Options{})
				survivor, barred := f.StoreNodes[0], f.StoreNodes[1:]
				f.Workload.VerifyReplicas()
				if isLearner {
					barred, survivor = f.StoreNodes[:3], f.AddStore()
					f.TransferLeader(fixture.LeftRow, barred[0])
					_, err := f.Router.CallStore(f.Ctx, f.GetStoreID(barred[0]), fixture.NewRowRequest(fixture.LeftRow, fixture.NewMove(fixture.FirstShardID, 0, f.GetStoreID(survivor))))
					fixture.RequireFailure(t, pb.Failure_PENDING, err)
					f.WaitUntil("the learner has a replica", func() bool { return f.GetLocalShard(survivor, fixture.LeftRow) != nil })
				}
				for _, store := range barred {
					store.Stop()
				}
				for _, store := range barred {
					f.DeclareLost(store)
				}
				_, err := salvage.Run(f.Ctx, f.Router)
				require.NoError(t, err)
				f.SetCell(fixture.LeftRow, "after the recovery")
				survivor.Kill()

				f.RebuildCoordinators()
				for _, store := range barred {
					store.Start()
				}
				_, err = f.Router.AllocateTimestamp(f.NewDeadline(15 * time.Second))
				require.ErrorIs(t, err, context.DeadlineExceeded)
				survivor.Start()
				for _, store := range barred {
					require.ErrorContains(t, f.WaitForExit(store), "shards were recovered without store")
				}
				f.ConnectClients()
				require.Equal(t, "after the recovery", f.GetCell(fixture.LeftRow))
			})
		})
	}
}

// The stores are barred behind a partition, and reach the rebuilt group before the survivor.
func TestRebuildAdmitsNoBarredStoreThatKeptRunning(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		survivor, barred := f.StoreNodes[0], f.StoreNodes[1:]
		f.Workload.VerifyReplicas()
		isBarred := func(name string) bool { return name == barred[0].Name || name == barred[1].Name }
		reconnect := f.AddFilter(func(m fixture.Message) bool { return isBarred(m.From) != isBarred(m.To) })
		for _, store := range barred {
			f.DeclareLost(store)
		}
		_, err := salvage.Run(f.Ctx, f.Router)
		require.NoError(t, err)
		survivor.Kill()
		f.RebuildCoordinators()
		reconnect()
		f.RequireRebuildWait("waits for " + survivor.Name)

		survivor.Start()
		for _, store := range barred {
			require.ErrorContains(t, f.WaitForExit(store), "shards were recovered without store")
		}
	})
}

func TestStatusListsStoreThatIsDownAfterRebuild(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.Workload.VerifyReplicas()
		down := f.StoreNodes[2]
		down.Stop()
		f.RebuildCoordinators()
		f.RequireRebuildWait("waits for " + down.Name)
		listStates := func() (states []string) {
			for _, store := range f.GetStatus().Stores {
				states = append(states, store.Store.Name+" "+store.State)
			}
			return states
		}
		require.ElementsMatch(t, []string{"store-1 live", "store-2 live", "store-3 suspect"}, listStates())
		f.DeclareLost(down)
		f.SetCell(fixture.LeftRow, "the running stores suffice")
		require.ElementsMatch(t, []string{"store-1 live", "store-2 live", "store-3 lost"}, listStates())
	})
}

func TestRebuildAfterRestartWaitsUntilMissingStoreIsDeclaredLost(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SetCell(fixture.LeftRow, "value")
		f.Workload.VerifyReplicas()
		for _, store := range f.StoreNodes {
			store.Stop()
		}
		f.RebuildCoordinators()
		f.StoreNodes[0].Start()
		f.StoreNodes[1].Start()
		_, err := f.Router.AllocateTimestamp(f.NewDeadline(10 * time.Second))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		f.DeclareLost(f.StoreNodes[2])
		require.Equal(t, "value", f.GetCell(fixture.LeftRow))
	})
}

// No running store shares a shard with the two that are down.
func TestRecoveryDuringRebuildNeedsEveryStoreDeclaredLost(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		lost, down := f.AddStore(), f.AddStore()
		const lastRow = fixture.RightRow + "z"
		for _, row := range []string{fixture.LeftRow, fixture.RightRow, lastRow} {
			f.SetCell(row, "value")
		}
		f.SplitShard(fixture.RightRow)
		f.SplitShard(lastRow)
		f.MoveReplica(fixture.RightRow, f.StoreNodes[0], lost)
		f.MoveReplica(lastRow, f.StoreNodes[0], down)
		f.WaitUntil("the moved replicas are destroyed", func() bool {
			return f.GetLocalShard(f.StoreNodes[0], fixture.RightRow) == nil && f.GetLocalShard(f.StoreNodes[0], lastRow) == nil
		})
		lostID := f.GetStoreID(lost)
		lost.Stop()
		down.Stop()
		f.RebuildCoordinators()
		f.RetryUntilSuccess("declare the ID lost", func() error { return admin.New(f.Client).DeclareLost(f.Ctx, fmt.Sprintf("%016x", lostID)) })
		_, err := salvage.Plan(f.Ctx, f.Router)
		require.ErrorContains(t, err, "every store must answer or be declared lost")

		down.Start()
		var ranges []salvage.Range
		f.RetryUntilSuccess("recover the shard", func() (err error) {
			ranges, err = salvage.Run(f.Ctx, f.Router)
			return err
		})
		require.Len(t, ranges, 1)
		require.Equal(t, []string{"value", "", "value"}, []string{f.GetCell(fixture.LeftRow), f.GetCell(fixture.RightRow), f.GetCell(lastRow)})
		lost.Start()
		require.ErrorContains(t, f.WaitForExit(lost), "shards were recovered without store")
	})
}

// Failure: the coordinator founds a cluster of its own, whose answers stop the stores and the clients.
func TestCoordinatorWithoutItsListIsPassedOver(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3})
		f.WaitForCoordinatorRecovery()
		// The timestamp binds the router to the cluster.
		f.AllocateTimestamp()
		shardID := f.AllocateShardID()
		// A process that starts tries the first address first.
		stray := f.CoordinatorNodes[0]
		reconnectPeers := f.AddFilter(func(m fixture.Message) bool {
			return m.To == stray.Name && m.From != stray.Name && strings.HasPrefix(m.From, "coordinator")
		})
		stray.Stop()
		stray.Disk = vfs.NewCrashableMem()
		startCoordinatorAlone(f, stray)
		for _, store := range f.StoreNodes {
			fixture.RestartWithDisk(store, store.Disk)
		}
		require.Greater(t, f.AllocateShardID(), shardID)
		f.SetCell(fixture.LeftRow, "value")

		reconnectPeers()
		f.AdvanceTime(2 * time.Second)
		f.ConnectClients()
		require.Equal(t, "value", f.GetCell(fixture.LeftRow))
	})
}
