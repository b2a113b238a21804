package storage

import (
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/lsm/table"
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
		f.damageFile(files[0].Number, files[0].DiskBytes/2)
		f.damageFile(files[1].Number, files[1].DiskBytes-12)
		engine.Tasks.Go(engine.RunScrubber)
		advanceTime(firstScrubDelay + time.Hour)
		require.Len(t, repaired, 2)
		require.ElementsMatch(t, []uint64{files[0].Number, files[1].Number}, []uint64{<-repaired, <-repaired})
	})
}

func TestDamageThatOutlastsItsRepairsStopsTheNode(t *testing.T) {
	runSchedulerTest(t, func(t *testing.T, f *schedulerFixture) {
		engine, file := f.shard.engine, f.shard.Tree.GetPartitions()[0].Runs[0].File
		var failure error
		engine.RepairFromPeer, engine.Fail = func(table.FileDescriptor) error { return nil }, func(err error) { failure = err }
		f.damageFile(file.Number, 0)
		for range maxRepairCount + 1 {
			require.NoError(t, failure)
			_, err := file.CheckSections(0, 1)
			require.Error(t, engine.CheckError(err))
			advanceTime(2 * repairInterval)
		}
		require.ErrorIs(t, failure, table.ErrCorrupted)
	})
}

func (f *schedulerFixture) damageFile(number uint64, offset int64) {
	damaged, err := f.fs.OpenReadWrite(f.shard.engine.Directory.GetPath(number), vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	_, err = damaged.WriteAt([]byte("damage"), offset)
	require.NoError(f.t, err)
}

func TestUnrepairedSectionStopsTheNodeOnlyIfRunUsesIt(t *testing.T) {
	runSchedulerTest(t, func(t *testing.T, f *schedulerFixture) {
		engine, run := f.shard.engine, f.shard.Tree.GetPartitions()[0].Runs[0]
		var failure error
		engine.Fail = func(err error) { failure = err }
		f.damageFile(run.File.Number, 0)
		failRepair := func(sectionIndex int) {
			engine.RepairFromPeer = func(table.FileDescriptor) error { return &table.UnrepairedError{SectionIndexes: []int{sectionIndex}} }
			_, err := run.File.CheckSections(0, 1)
			require.Error(t, engine.CheckError(err))
			advanceTime(2 * repairInterval)
		}
		for range maxRepairCount + 1 {
			failRepair(math.MaxInt)
			require.NoError(t, failure)
		}
		_, lastUsedIndex := run.FindSectionNumbers()
		failRepair(lastUsedIndex)
		require.ErrorIs(t, failure, table.ErrCorrupted)
	})
}
