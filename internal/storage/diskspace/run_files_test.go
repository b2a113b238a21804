package diskspace_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/test/lsmtest"
)

// writeRuns offers to rotate the file after each run, and returns the number of files.
func writeRuns(t *testing.T, directory *table.Directory, policy table.WritePolicy, runCount int) (fileCount int, err error) {
	writer := directory.NewRunWriter(t.Context(), policy, 0)
	for index := range runCount {
		key := []byte(lsmtest.EncodeKey(fmt.Sprint("row", index), "", 1))
		require.NoError(t, writer.RotateFile(1))
		require.NoError(t, writer.Add(key, nil))
		writer.EndRun(key, append(key[:len(key):len(key)], 0))
	}
	runs, err := writer.FinishRuns()
	if err != nil {
		return 0, err
	}
	defer runs.Release()
	require.Len(t, runs, runCount)
	files := map[*table.File]bool{}
	for _, run := range runs {
		files[run.File] = true
	}
	return len(files), nil
}

func TestRunsShareOneFileOnDiskWithFewInodes(t *testing.T) {
	directory := lsmtest.OpenFixture(t, vfs.NewMem()).Directory.Directory
	for expectedCount, budget := range map[int]*diskspace.Budget{5: nil, 1: diskspace.NewBudgetWithoutFreeInodes(t)} {
		directory.Options.Disk = budget
		fileCount, err := writeRuns(t, directory, table.FlushPolicy, 5)
		require.NoError(t, err)
		require.Equal(t, expectedCount, fileCount)
	}
}

func TestRunFilesLeaveTheLastInodesToTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, budget := lsmtest.OpenFixture(t, vfs.NewMem()).Directory.Directory, diskspace.NewBudgetWithoutFreeInodes(t)
		directory.Options.Disk = budget
		compactionPolicy := table.WritePolicy{Priority: diskspace.Background}
		for index := range diskspace.RunFileSpareInodeCount {
			_, err := writeRuns(t, directory, compactionPolicy, 1)
			require.NoError(t, err)
			file, err := budget.GetFS().Create(fmt.Sprint("/file", index), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
		_, err := writeRuns(t, directory, compactionPolicy, 1)
		require.ErrorIs(t, err, diskspace.ErrNoSpace)

		flushErrors := make(chan error, 1)
		go func() {
			_, err := writeRuns(t, directory, table.FlushPolicy, 1)
			flushErrors <- err
		}()
		synctest.Wait()
		require.Empty(t, flushErrors)
		require.NoError(t, budget.GetFS().Remove("/file0"))
		require.NoError(t, <-flushErrors)
	})
}
