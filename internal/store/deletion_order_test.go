package store

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A simulated power loss undoes a deletion that was not synced, but a real one may keep it.
// Failure: a run file is deleted while the synced catalog still names it.
func TestPowerLossThatKeepsEachDeletionOfARunLosesNoRow(t *testing.T) {
	f := startFixtureWithGarbage(t)
	var mutex sync.Mutex
	var deletedPaths []string
	var disks []*vfs.MemFS
	f.injector.Store(new(func(operation errorfs.Op) error {
		isRun := f.disk.PathDir(operation.Path) == runDirectory
		if !isRun && (operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpFileSync) {
			// Deletions run in the background. One that does not wait for this sync overtakes it.
			time.Sleep(20 * time.Millisecond)
		}
		if isRun && operation.Kind == errorfs.OpRemove {
			mutex.Lock()
			defer mutex.Unlock()
			disk := f.disk.CrashClone(vfs.CrashCloneCfg{})
			disks, deletedPaths = append(disks, disk), append(deletedPaths, operation.Path)
			for _, path := range deletedPaths {
				assert.NoError(t, disk.RemoveAll(path))
			}
		}
		return nil
	}))
	f.splitShard("m", 2)
	require.NoError(t, collectGarbage(f.getReplica("a")))
	require.NoError(t, collectGarbage(f.getReplica("n")))
	f.waitForFileCount(2)
	f.mergeShards("a", "n")
	f.setCells("new", "a", "n")
	f.advanceSafePoint("a")
	require.NoError(t, collectGarbage(f.getReplica("a")))
	f.stopStore()
	f.injector.Store(nil)

	require.GreaterOrEqual(t, len(disks), 2)
	for _, f.disk = range disks {
		f.startStore()
		require.Subset(t, append(f.listVersions("a"), f.listVersions("n")...), []string{"a=new", "n=new"})
		f.stopStore()
	}
}
