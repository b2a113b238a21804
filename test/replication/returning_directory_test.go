package replication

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
)

// countRefusedStores counts the stores that have exited, and fails unless each reports lost writes.
func (f *fixture) countRefusedStores() (refusedCount int) {
	f.t.Helper()
	for _, store := range f.StoreNodes {
		if store.HasExited() {
			require.ErrorContains(f.t, store.WaitForExit(), "lacks writes")
			refusedCount++
		}
	}
	return refusedCount
}

// Failure: only the former coordinators knew of the commit, so the sole replica serves the state of its copy.
func TestRebuildOnCopyOfOnlyHolderServesNoOldValue(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		store := f.StoreNodes[0]
		f.setCell(leftRow, "copied")
		f.restoreRunningStore(store, vfs.NewMem())
		f.RebuildStoreCount = 1
		f.RebuildCoordinators()
		store.Start()
		f.advanceTime(2 * electionDuration)
		value := ""
		if f.countRefusedStores() == 0 {
			value = f.getCell(leftRow)
		}
		knownbug.ExpectFailure(t, "rebuild-misses-commit-without-holder", func(t require.TestingT) { require.NotEqual(t, "copied", value) })
	})
}

// Failure: the only running witness was declared lost during the copy's run, and so confirms the proof of the original.
func TestOriginalOfCoordinatorCopyWithLostPeerAllocatesNoShardIDTwice(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.waitForCoordinatorRecovery()
		f.advanceTime(electionDuration)
		// A store that has heard of the commit would stop the coordinators.
		f.StoreNodes[0].Stop()
		leader := f.findLeader(coordinatorGroupID, f.CoordinatorNodes)
		followers := excludeNode(f.CoordinatorNodes, leader)
		moved, declaredLost := followers[0], followers[1]
		f.advanceTime(time.Second)
		stopNodes(followers)
		originalDisk, originalMemory := moved.Disk, moved.Memory
		f.LostCoordinators = []string{declaredLost.Address}
		restartWithDisk(moved, moved.CopyDisk())
		shardID := f.allocateShardID()
		leader.Kill()
		moved.Kill()

		moved.Disk, moved.Memory, f.LostCoordinators = originalDisk, originalMemory, nil
		startNodes(followers)
		f.advanceTime(electionDuration)
		response, err := routing.CallCoordinator(f.newDeadline(electionDuration), f.router, pb.CoordinatorClient.AllocateShardID, &pb.Empty{})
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
				f := startFixture(t, clustertest.Options{StoreCount: 1})
				former := f.AddStore()
				formerID := f.getStoreID(former)
				f.advanceTime(time.Second)
				former.Stop()
				f.advanceTime(3 * time.Second)
				replacement := f.addStoreAs(former.Name, "")
				f.advanceTime(3 * time.Second)
				require.NotEqual(t, formerID, f.getStoreID(replacement))

				if isRebuildComplete {
					f.RebuildStoreCount = 2
					f.RebuildCoordinators()
					f.allocateTimestamp()
				} else {
					f.RebuildStoreCount = 3
					f.RebuildCoordinators()
					f.advanceTime(electionDuration)
				}
				former.Start()
				f.allocateTimestamp()
				f.advanceTime(electionDuration)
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
		f := startFixture(t, clustertest.Options{})
		f.workload.verifyReplicas()
		otherDisks := f.copyStoppedStores()
		f.setCell(leftRow, "committed")
		swapDisks := func() {
			stopNodes(f.StoreNodes)
			for index, store := range f.StoreNodes {
				store.Disk, otherDisks[index] = otherDisks[index], store.Disk
			}
			startNodes(f.StoreNodes)
		}
		f.workload.verifyReplicas()
		swapDisks()
		f.requireSomeStoreRefused()
		swapDisks()
		f.advanceTime(2 * electionDuration)
		refusedCount := f.countRefusedStores()
		knownbug.ExpectFailure(t, "current-directory-refused-after-old-copy", func(t require.TestingT) {
			require.Zero(t, refusedCount)
			require.Equal(t, "committed", f.getCell(leftRow))
		})
	})
}
