package rollback

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/knownbug"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// countRefusedStores counts the stores that have exited, and fails unless each reports lost writes.
func countRefusedStores(f *fixture.Fixture) (refusedCount int) {
	f.T.Helper()
	for _, store := range f.StoreNodes {
		if store.HasExited() {
			require.ErrorContains(f.T, store.WaitForExit(), "lacks writes")
			refusedCount++
		}
	}
	return refusedCount
}

// Failure: only the former coordinators knew of the commit, so the sole replica serves the state of its copy.
func TestRebuildOnCopyOfOnlyHolderServesNoOldValue(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		store := f.StoreNodes[0]
		f.SetCell(fixture.LeftRow, "copied")
		restoreRunningStore(f, store, vfs.NewMem())
		f.RebuildStoreCount = 1
		f.RebuildCoordinators()
		store.Start()
		f.AdvanceTime(2 * fixture.ElectionDuration)
		value := ""
		if countRefusedStores(f) == 0 {
			value = f.GetCell(fixture.LeftRow)
		}
		knownbug.ExpectFailure(t, "rebuild-misses-commit-without-holder", func(t require.TestingT) { require.NotEqual(t, "copied", value) })
	})
}

// Failure: the only running witness was declared lost during the copy's run, and so confirms the proof of the original.
func TestOriginalOfCoordinatorCopyWithLostPeerAllocatesNoShardIDTwice(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.WaitForCoordinatorRecovery()
		f.AdvanceTime(fixture.ElectionDuration)
		// A store that has heard of the commit would stop the coordinators.
		f.StoreNodes[0].Stop()
		leader := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
		followers := fixture.ExcludeNode(f.CoordinatorNodes, leader)
		moved, declaredLost := followers[0], followers[1]
		f.AdvanceTime(time.Second)
		fixture.StopNodes(followers)
		originalDisk, originalMemory := moved.Disk, moved.Memory
		f.LostCoordinators = []string{declaredLost.Address}
		fixture.RestartWithDisk(moved, moved.CopyDisk())
		shardID := f.AllocateShardID()
		leader.Kill()
		moved.Kill()

		moved.Disk, moved.Memory, f.LostCoordinators = originalDisk, originalMemory, nil
		fixture.StartNodes(followers)
		f.AdvanceTime(fixture.ElectionDuration)
		response, err := routing.CallCoordinator(f.NewDeadline(fixture.ElectionDuration), f.Router, pb.CoordinatorClient.AllocateShardID, &pb.Empty{})
		knownbug.ExpectFailure(t, "original-coordinator-forgets-commits-of-copy", func(t require.TestingT) {
			require.True(t, err != nil || response.ShardId > shardID, "shard ID %d was allocated twice", shardID)
		})
	})
}

// Failure: the rebuilt group has no record of the former store, and admits it without a check of its name.
func TestRebuiltCoordinatorsRefuseReplacedStore(t *testing.T) {
	t.Parallel()
	for _, isRebuildComplete := range []bool{true, false} {
		t.Run(fmt.Sprintf("isRebuildComplete=%t", isRebuildComplete), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{StoreCount: 1})
				former := f.AddStore()
				formerID := f.GetStoreID(former)
				f.AdvanceTime(time.Second)
				former.Stop()
				f.AdvanceTime(3 * time.Second)
				replacement := f.AddStoreAs(former.Name, "")
				f.AdvanceTime(3 * time.Second)
				require.NotEqual(t, formerID, f.GetStoreID(replacement))

				if isRebuildComplete {
					f.RebuildStoreCount = 2
					f.RebuildCoordinators()
					f.AllocateTimestamp()
				} else {
					f.RebuildStoreCount = 3
					f.RebuildCoordinators()
					f.AdvanceTime(fixture.ElectionDuration)
				}
				former.Start()
				f.AllocateTimestamp()
				f.AdvanceTime(fixture.ElectionDuration)
				require.False(t, replacement.HasExited())
				knownbug.ExpectFailure(t, "rebuild-admits-replaced-store", func(t require.TestingT) {
					require.True(t, former.HasExited())
					require.ErrorContains(t, former.WaitForExit(), "is in use")
				})
			})
		})
	}
}

// Failure: each run on a copy registers an incarnation before it is refused, so no current directory counts as intact.
func TestCurrentDirectoriesServeAfterAllCopiesWereRefused(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.Workload.VerifyReplicas()
		otherDisks := copyStoppedStores(f)
		f.SetCell(fixture.LeftRow, "committed")
		swapDisks := func() {
			fixture.StopNodes(f.StoreNodes)
			for index, store := range f.StoreNodes {
				store.Disk, otherDisks[index] = otherDisks[index], store.Disk
			}
			fixture.StartNodes(f.StoreNodes)
		}
		f.Workload.VerifyReplicas()
		swapDisks()
		requireSomeStoreRefused(f)
		swapDisks()
		f.AdvanceTime(2 * fixture.ElectionDuration)
		refusedCount := countRefusedStores(f)
		knownbug.ExpectFailure(t, "current-directory-refused-after-old-copy", func(t require.TestingT) {
			require.Zero(t, refusedCount)
			require.Equal(t, "committed", f.GetCell(fixture.LeftRow))
		})
	})
}
