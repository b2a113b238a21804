package shipping

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// stopWithDamagedStagedFiles damages files that node has staged, and whose log entries it lacks.
func (f *importFixture) stopWithDamagedStagedFiles(node *clustertest.Node) (paths []string) {
	// The transfers prove that node is a voter, and has applied every earlier entry.
	f.TransferLeader("row00", node)
	f.TransferLeader("row00", f.StoreNodes[0])
	resumeEntries := f.WithholdEntries(fixture.FirstShardID, node)
	require.NoError(f.T, f.importBatches(2))
	node.Kill()
	resumeEntries()
	paths = fixture.ListFiles(f.T, node.Disk, fixture.RunDirectory, ".run")
	require.GreaterOrEqual(f.T, len(paths), 2)
	for _, path := range paths {
		fixture.OverwriteFile(f.T, node.Disk, path, len(fixture.ReadFile(f.T, node.Disk, path))-10, []byte("damage"))
	}
	return paths
}

func TestStoreStartsWithDamagedStagedFilesOfFinishedImport(t *testing.T) {
	runImportTest(t, func(t *testing.T, f *importFixture) {
		node := f.StoreNodes[2]
		f.stopWithDamagedStagedFiles(node)
		hideFilesFromRepairs(f.Fixture)
		f.finishAndReadRows()
		for range 2 {
			node.Start()
			time.Sleep(2 * settleDuration)
			require.False(t, node.HasExited())
			f.TransferLeader("row00", node)
			f.finishAndVerify()
			node.Kill()
		}
	})
}

// The store may be one of two that have acknowledged the files.
func TestDamagedStagedFilesAreKeptUntilImportHasFinished(t *testing.T) {
	runImportTest(t, func(t *testing.T, f *importFixture) {
		node := f.StoreNodes[2]
		paths := f.stopWithDamagedStagedFiles(node)
		hideFilesFromRepairs(f.Fixture)
		node.Start()
		time.Sleep(4 * settleDuration)
		require.ErrorIs(t, f.WaitForExit(node), table.ErrCorrupted)
		require.ElementsMatch(t, paths, fixture.ListFiles(t, node.Disk, fixture.RunDirectory, ".run"))

		f.finishAndReadRows()
		node.Start()
		f.TransferLeader("row00", node)
		f.finishAndVerify()
	})
}

func TestDamagedStagedFilesAreRepairedAfterStart(t *testing.T) {
	runImportTest(t, func(t *testing.T, f *importFixture) {
		node := f.StoreNodes[2]
		f.SplitShard("z")
		paths := f.stopWithDamagedStagedFiles(node)
		resumeFiles := f.AddFilter(isFileRequest)
		node.Start()
		time.Sleep(4 * settleDuration)
		require.False(t, node.HasExited())
		resumeFiles()
		f.WaitUntil("the files are repaired", func() bool { return f.CountEvents("repaired_files") == uint64(len(paths)) })
		f.TransferLeader("row00", node)
		f.finishAndVerify()
	})
}
