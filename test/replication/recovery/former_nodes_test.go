package recovery

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

var leftKey = client.Key{Table: fixture.TableName, Row: fixture.LeftRow, Column: fixture.PlainColumn}

// Failure: the former directories take over the coordinators' group, or stop a node of the new cluster.
func TestFormerCoordinatorDirectoriesChangeNothingInNewCluster(t *testing.T) {
	t.Parallel()
	for _, formerCount := range []int{1, 2, 3} {
		t.Run(fmt.Sprintf("%d of 3", formerCount), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3})
				setCells(f, "former")
				f.WaitForCoordinatorRecovery()
				fixture.StopNodes(listNodes(f))
				former, returning := copyDisks(f.CoordinatorNodes), f.CoordinatorNodes[:formerCount]
				f.Recover(f.StoreNodes...)
				setCells(f, "current")
				f.WaitForCoordinatorRecovery()
				fixture.StopNodes(returning)
				current := copyDisks(returning)
				former.startNodes(returning...)
				f.AdvanceTime(2 * fixture.ElectionDuration)
				if formerCount == 1 {
					require.ErrorContains(t, f.WaitForExit(returning[0]), "belongs to cluster")
					requireCells(f, "current")
				} else {
					require.Error(t, f.ReadWithTimeout(fixture.LeftRow, fixture.ElectionDuration))
				}
				current.startNodes(returning...)
				// The stores exit if no coordinator is of their cluster.
				if formerCount == len(f.CoordinatorNodes) {
					for _, store := range f.StoreNodes {
						require.ErrorContains(t, f.WaitForExit(store), "belongs to cluster")
						store.Start()
					}
					f.ConnectClients()
				}
				requireHealthyCluster(f, "current")
			})
		})
	}
}

// The former coordinator keeps running at its address, with its client. Failure: the client reads the new store
// at a timestamp of that coordinator, and misses a commit.
func TestFormerCoordinatorGivesNoStaleSnapshot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		f.SetCell(fixture.LeftRow, "former")
		former, formerClient := f.CoordinatorNodes[0], f.Client
		f.AddCoordinator().Stop()
		f.CoordinatorNodes = f.CoordinatorNodes[1:]
		defer former.Stop()
		f.Recover(f.StoreNodes...)
		f.SetCell(fixture.LeftRow, "current")

		ctx := f.NewDeadline(fixture.ElectionDuration)
		snapshot, err := formerClient.NewSnapshot(ctx)
		require.NoError(t, err)
		_, err = snapshot.Get(ctx, leftKey)
		require.ErrorContains(t, err, "requests for cluster")
		require.Equal(t, "current", f.GetCell(fixture.LeftRow))
	})
}

// The plan has two stores with one name and one address. Failure: one displaces the other, which has the only
// copy of a commit.
func TestRecoveryKeepsReplacedStoreAndItsSuccessor(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SplitShard(fixture.BoundaryRow)
		setCells(f, "before")
		successor := f.StoreNodes[2]
		replacedDisk := f.CopyCurrentDisk(successor)
		f.AdvanceTime(2 * time.Second)
		f.IsolateReplica(f.GetShard(fixture.RightRow).Id, successor.Name)
		fixture.RestartWithDisk(successor, vfs.NewCrashableMem())
		f.EnableBalancer()
		successorID := f.GetStoreID(successor)
		f.WaitUntil("the successor is a voter of the left shard", func() bool {
			member := f.GetShard(fixture.LeftRow).Membership.FindNode(successorID)
			return member != nil && !member.IsLearner
		})
		f.SetCell(fixture.LeftRow, "after")
		f.AdvanceTime(2 * time.Second)
		replaced := f.AddStoreAs("unused", "")
		replaced.Stop()
		replaced.Name, replaced.Disk = successor.Name, replacedDisk

		f.Recover(successor, replaced)
		require.Equal(t, "after", f.GetCell(fixture.LeftRow))
		require.Equal(t, "before", f.GetCell(fixture.RightRow))
		setCells(f, "current")
		requireHealthyCluster(f, "current")
	})
}

// Failure: a directory from the plan and a lagging store elect a leader that lacks a commit.
func TestStoreOnPlannedDirectoryElectsNoLeaderThatLacksCommits(t *testing.T) {
	t.Parallel()
	for copyIndex := range 3 {
		t.Run(fmt.Sprint("store ", copyIndex), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{})
				f.Workload.VerifyReplicas()
				attempt := prepareAttempt(f, f.StoreNodes...)
				copied := f.StoreNodes[copyIndex]
				holder, lagging := f.StoreNodes[(copyIndex+1)%3], f.StoreNodes[(copyIndex+2)%3]
				attempt.startNodes(listNodes(f)...)
				f.ConnectClients()
				f.Workload.VerifyReplicas()
				lagging.Stop()
				f.SetCell(fixture.LeftRow, "committed")
				holder.Stop()
				attempt.startNodes(copied)
				lagging.Start()
				require.Error(t, f.ReadWithTimeout(fixture.LeftRow, 2*fixture.ElectionDuration))
				holder.Start()
				require.Equal(t, "committed", f.GetCell(fixture.LeftRow))
				f.Workload.VerifyReplicas()
			})
		})
	}
}

// One store has missed the timestamps of a clock that was ahead, and another one is lost.
func TestRecoveredOracleStartsAboveLimitThatOneStoreLacks(t *testing.T) {
	t.Parallel()
	for lostIndex := range 2 {
		t.Run(fmt.Sprint("lost store ", lostIndex), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				clock := new(fixture.ManualClock)
				f := fixture.Start(t, clustertest.Options{Clock: clock.GetTime})
				f.Workload.VerifyReplicas()
				f.StoreNodes[2].Stop()
				clock.StepTime(10 * time.Minute)
				f.AdvanceTime(2 * time.Second)
				lastTimestamp := f.AllocateTimestamp()
				fixture.StopNodes(listNodes(f))
				clock.StepTime(-10 * time.Minute)
				f.LoseStores(f.StoreNodes[lostIndex])
				require.Greater(t, f.GetHistoryStart(), lastTimestamp)
			})
		})
	}
}

// No directory knows the snapshot's timestamp. Failure: the new cluster serves that snapshot without its commit.
func TestRecoveryFromOldCopyRefusesSnapshotsThatFollowIt(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		clock := new(fixture.ManualClock)
		f := fixture.Start(t, clustertest.Options{StoreCount: 1, Clock: clock.GetTime})
		store := f.StoreNodes[0]
		disk := f.CopyCurrentDisk(store)
		clock.StepTime(time.Minute)
		f.AdvanceTime(2 * time.Second)
		f.SetCell(fixture.LeftRow, "lost")
		snapshotTimestamp := f.AllocateTimestamp()
		store.Stop()
		store.Disk = disk
		clock.StepTime(time.Minute)
		f.Recover(store)
		snapshot, err := f.Client.NewSnapshotAt(f.Ctx, client.Timestamp(snapshotTimestamp))
		if err == nil {
			_, err = snapshot.Get(f.Ctx, leftKey)
		}
		require.ErrorIs(t, err, client.ErrSnapshotTooOld)
		require.Greater(t, f.GetHistoryStart(), snapshotTimestamp)
	})
}
