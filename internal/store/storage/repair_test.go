package storage

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/lsm/table"
)

func TestScrubberFindsDamageThatNoReadReaches(t *testing.T) {
	runSchedulerTest(t, func(t *testing.T, f *schedulerFixture) {
		engine, files := f.shard.engine, f.shard.Tree.GetPartitions().ListRuns().DescribeFiles()
		repaired := make(chan uint64, len(files))
		engine.RepairFromPeer = func(file table.FileDescriptor) error {
			repaired <- file.Number
			return nil
		}
		// One offset is in a section, and one in a file index.
		for index, offset := range []int64{files[0].DiskBytes / 2, files[1].DiskBytes - 12} {
			damaged, err := f.fs.OpenReadWrite(engine.Directory.GetPath(files[index].Number), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = damaged.WriteAt([]byte("damage"), offset)
			require.NoError(t, err)
		}
		engine.Tasks.Go(engine.RunScrubber)
		advanceTime(firstScrubDelay + time.Hour)
		require.Len(t, repaired, 2)
		require.ElementsMatch(t, []uint64{files[0].Number, files[1].Number}, []uint64{<-repaired, <-repaired})
	})
}
