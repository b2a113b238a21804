package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/proto/pb"
)

func TestCollectionsAreSelectedByGarbage(t *testing.T) {
	t.Parallel()
	const percentBytes = 1 << 20
	for name, test := range map[string]struct {
		garbagePercents, expected []int64
		safePoint                 uint64
		garbageShare              float64
	}{
		"first load":               {[]int64{0, 1, 2}, nil, coldDelay, maxGarbageShare},
		"within the store's share": {[]int64{45, 20, 5}, nil, 0, maxGarbageShare},
		"most garbage first":       {[]int64{35, 45, 30, 40, 34}, []int64{45, 40}, 0, maxGarbageShare},
		"mostly garbage":           {[]int64{0, 0, 50, 0}, []int64{50}, 0, maxGarbageShare},
		"cold":                     {[]int64{2, 5, 10}, []int64{10, 5}, coldDelay, maxGarbageShare},
		"low disk":                 {[]int64{10, 20, 5}, []int64{20}, 0, lowDiskGarbageShare},
	} {
		var partitions []lsm.PartitionStatus
		for _, percent := range test.garbagePercents {
			partitions = append(partitions, lsm.PartitionStatus{Total: lsm.Usage{ByteCount: 100 * percentBytes}, DiskBytes: 100 * percentBytes, GarbageBytes: percent * percentBytes})
		}
		var actual []int64
		for _, collection := range selectCollections([]shardSurvey{newShardSurvey(test.safePoint, partitions[:1]), newShardSurvey(test.safePoint, partitions[1:])}, test.garbageShare) {
			actual = append(actual, collection.GarbageBytes/percentBytes)
		}
		require.Equal(t, test.expected, actual, name)
	}
}

func TestSafePointCausesCheckpointOnlyIfFlushesAreRare(t *testing.T) {
	t.Parallel()
	const halfSecond = 500 << pb.TimestampCounterBits
	survey := shardSurvey{safePoint: 10 * halfSecond, maxTimestamp: 20 * halfSecond}
	for name, test := range map[string]struct {
		safePoint, maxTimestamp uint64
		unflushedCount          int64
		expected                bool
	}{
		"busy":                           {25, 30, 1, false},
		"idle":                           {30, 30, 1, true},
		"idle and unchanged":             {30, 30, 0, false},
		"much is unflushed":              {25, 30, 50, true},
		"last flush is not passed":       {15, 30, 50, false},
		"slowly written for a long time": {10 + coldDelay/halfSecond, 15 + coldDelay/halfSecond, 1, true},
	} {
		tree := lsm.Status{Summary: lsm.Summary{Total: lsm.Usage{KeyCount: 100, ByteCount: 100}}, Unflushed: lsm.Usage{KeyCount: test.unflushedCount}}
		require.Equal(t, test.expected, survey.needsCheckpoint(&pb.ShardState{SafePoint: test.safePoint * halfSecond, MaxTimestamp: test.maxTimestamp * halfSecond}, tree, maxGarbageShare), name)
	}
}

func TestOnlyPartitionsWithGarbageAreRewritten(t *testing.T) {
	f := startFixture(t)
	f.splitBytes = 100 << 10
	f.cyclePower()
	writeRows := func(rowCount int) {
		for index := range rowCount {
			f.setCells(newIncompressibleValue(8<<10), fmt.Sprintf("row%03d", index))
		}
		f.advanceSafePoint("a")
		f.finishStorageJobs()
	}
	countFirstFileRuns := func() (runCount int) {
		for _, run := range f.catalog.getRuns(1).ListRuns() {
			if run.FileNumber == 1 {
				runCount++
			}
		}
		return runCount
	}
	writeRows(200)
	f.waitForFileCount(1)
	require.Equal(t, 16, countFirstFileRuns())
	writeRows(25)
	writeRows(25)
	require.Equal(t, 14, countFirstFileRuns())

	expectedStatus, expectedVersions := f.getReplica("a").tree.GetStatus(), f.listVersions("a")
	f.splitShard("row105", 2)
	f.cyclePower()
	f.mergeShards("a", "z")
	f.cyclePower()
	require.Equal(t, expectedStatus.PartitionCount+1, f.getReplica("a").tree.GetStatus().PartitionCount)
	require.Equal(t, expectedVersions, f.listVersions("a"))
}
