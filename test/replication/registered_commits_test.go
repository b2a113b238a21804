package replication

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
)

// Failure: four of five voters commit without a registration, and the fifth is elected by two of
// them that were rolled back.
func TestRestoredMinorityOfFiveReplicasElectsNoLeaderThatLacksCommits(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 5, ReplicaCount: 5})
		intact, restored := f.StoreNodes[:2], f.StoreNodes[2:4]
		f.transferLeader(leftRow, intact[0])
		f.workload.verifyReplicas()
		reconnect := f.isolateReplica(firstShardID, f.StoreNodes[4].Name)
		f.setCell(leftRow, "copied")
		f.advanceTime(time.Second)
		synctest.Wait()
		var disks, memories []*vfs.MemFS
		for _, store := range restored {
			disks, memories = append(disks, store.CopyDisk()), append(memories, f.copyMemory(store))
		}
		f.setCell(leftRow, "committed")
		for _, store := range f.StoreNodes[:4] {
			store.Kill()
		}
		reconnect()
		for index, store := range restored {
			store.Disk, store.Memory = disks[index], memories[index]
			store.Start()
		}
		f.requireOutage()
		for _, store := range intact {
			store.Start()
		}
		require.Equal(t, "committed", f.getCell(leftRow))
	})
}

// Failure: the store runs without the replica and without LOST_WRITES, so no loss can be accepted.
func TestRebootedCopyThatPredatesItsReplicaIsRefused(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		drained, other := f.StoreNodes[0], f.AddStore()
		f.getStoreID(other)
		f.setCell(leftRow, "kept")
		f.advanceTime(time.Second)
		drainedDisk, otherDisk := drained.CopyDisk(), other.CopyDisk()
		f.moveReplica(leftRow, drained, other)
		f.setCell(leftRow, "lost")
		f.advanceTime(time.Second)
		other.Kill()
		restartWithDisk(drained, drainedDisk)
		restartWithDisk(other, otherDisk)
		f.advanceTime(5 * time.Second)
		require.True(t, other.HasExited())
		require.ErrorContains(t, other.WaitForExit(), "lacks writes")
		f.acceptLoss(other)
		f.recoverAfterAcceptedLoss()
		require.Equal(t, "kept", f.getCell(leftRow))
	})
}
