package shipping

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// damageFiles overwrites bytes in each run file. A negative offset counts from the end.
func (f *shippingFixture) damageFiles(node *clustertest.Node, offset int) {
	for _, path := range fixture.ListFiles(f.T, node.Disk, fixture.RunDirectory, ".run") {
		size := len(fixture.ReadFile(f.T, node.Disk, path))
		fixture.OverwriteFile(f.T, node.Disk, path, (size+offset)%size, []byte("damage"))
	}
}

func TestReadOfDamagedFileWaitsForItsRepair(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		f.overwriteRows(fixture.LeftRow, 8)
		f.damageFiles(f.leader, 10)
		// The first peer may be as damaged.
		f.damageFiles(f.followers[0], 10)
		row := fixture.LeftRow + "000"
		require.Equal(t, f.values[row], f.GetCell(row))
		f.WaitUntil("the repair is reported", func() bool { return f.countStoreEvents(f.leader, "repaired_files") > 0 })
		require.Equal(t, f.readFileSizes(f.followers[1]), f.readFileSizes(f.leader))
		require.False(t, f.leader.HasExited() || f.followers[0].HasExited())
	})
}

func TestStoreStartsWithDamagedOrMissingFiles(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		node := f.followers[0]
		f.overwriteRows(fixture.LeftRow, 8)
		for _, damage := range []func(){
			func() { f.damageFiles(node, -10) },
			func() { f.damageFiles(node, -1) },
			func() {
				require.NoError(t, node.Disk.Remove(fixture.ListFiles(t, node.Disk, fixture.RunDirectory, ".run")[0]))
			},
		} {
			node.Stop()
			damage()
			node.Start()
			time.Sleep(5 * time.Second)
			f.requireIdenticalFiles()
		}
		f.requireRowsOn(node)
	})
}

func TestStoreStopsIfNoPeerProvidesItsDamagedFile(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		f.overwriteRows(fixture.LeftRow, 8)
		f.AddFilter(isFileRequest)
		f.damageFiles(f.leader, 10)
		row := fixture.LeftRow + "000"
		require.Equal(t, f.values[row], f.GetCell(row))
		require.ErrorIs(t, f.WaitForExit(f.leader), table.ErrCorrupted)
	})
}

// Failure: the split stops the store, and does so again at each start.
func TestSplitOfDamagedFileWaitsForItsRepair(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		f.overwriteRows(fixture.LeftRow, 8)
		f.damageFiles(f.followers[0], 10)
		f.SplitShard(fixture.BoundaryRow)
		time.Sleep(5 * time.Second)
		require.False(t, f.followers[0].HasExited())
		f.requireIdenticalFiles()
		f.requireRowsOn(f.followers[0])
	})
}

// Failure: each store waits for the files of its peers before it serves its own, and exits.
func TestStoresThatStartTogetherRepairEachOther(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		f.SplitShard(fixture.BoundaryRow)
		f.overwriteRows(fixture.LeftRow, 8)
		f.overwriteRows(fixture.RightRow, 12)
		f.requireIdenticalFiles()
		for _, node := range f.StoreNodes {
			node.Stop()
		}
		for index, node := range f.StoreNodes {
			paths := fixture.ListFiles(t, node.Disk, fixture.RunDirectory, ".run")
			require.GreaterOrEqual(t, len(paths), 2)
			// Local file numbers differ between stores.
			slices.SortFunc(paths, func(first, second string) int {
				return bytes.Compare(fixture.ReadFile(t, node.Disk, first), fixture.ReadFile(t, node.Disk, second))
			})
			require.NoError(t, node.Disk.Remove(paths[index%len(paths)]))
		}
		for _, node := range f.StoreNodes {
			node.Start()
		}
		time.Sleep(2 * settleDuration)
		for _, node := range f.StoreNodes {
			require.False(t, node.HasExited(), node.Name)
		}
		f.requireIdenticalFiles()
		f.requireRowsOn(f.followers[0])
	})
}
