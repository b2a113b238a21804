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
