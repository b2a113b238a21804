package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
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
		"within the store's share": {[]int64{40, 5, 4}, nil, 0, maxGarbageShare},
		"most garbage first":       {[]int64{23, 45, 20, 40, 22}, []int64{45, 40}, 0, maxGarbageShare},
		"mostly garbage":           {[]int64{0, 0, 50, 0}, []int64{50}, 0, maxGarbageShare},
		"idle":                     {[]int64{12, 13, 20}, []int64{20, 13}, 1, maxGarbageShare},
		"cold":                     {[]int64{2, 5, 10}, []int64{10, 5}, coldDelay, maxGarbageShare},
		"low disk":                 {[]int64{10, 20, 5}, []int64{20}, 0, lowDiskGarbageShare},
	} {
		var partitions []compaction.PartitionStatus
		for _, percent := range test.garbagePercents {
			partitions = append(partitions, compaction.PartitionStatus{Total: kv.Usage{ByteCount: 100 * percentBytes}, DiskBytes: 100 * percentBytes, GarbageBytes: percent * percentBytes})
		}
		var actual []int64
		for _, collection := range selectCollections([]shardStats{newShardStats(test.safePoint, partitions[:1]), newShardStats(test.safePoint, partitions[1:])}, test.garbageShare) {
			actual = append(actual, collection.GarbageBytes/percentBytes)
		}
		require.Equal(t, test.expected, actual, name)
	}
}

func TestPartitionWithSmallEntriesMayHaveMoreGarbage(t *testing.T) {
	t.Parallel()
	const diskBytes = 100 << 20
	newShard := func(keyCount, garbagePercent int64, safePoint uint64, isFollower bool) shardStats {
		stats := newShardStats(safePoint, []compaction.PartitionStatus{{Total: kv.Usage{KeyCount: keyCount, ByteCount: diskBytes}, DiskBytes: diskBytes, GarbageBytes: diskBytes / 100 * garbagePercent}})
		stats.isFollower = isFollower
		return stats
	}
	// This count gives the weight 2, so the limits are 4/3 and 2/3 of the store's.
	const manyKeys = 3 * diskBytes / keyCostBytes
	for name, test := range map[string]struct {
		ledKeyCount, garbagePercent int64
		safePoint                   uint64
		garbageShare                float64
		expectedCount               int
	}{
		"small entries within the limit": {manyKeys, 26, 0, maxGarbageShare, 0},
		"small entries over the limit":   {manyKeys, 27, 0, maxGarbageShare, 1},
		"large entries within the limit": {0, 13, 0, maxGarbageShare, 0},
		"large entries over the limit":   {0, 14, 0, maxGarbageShare, 1},
		"idle within the limit":          {manyKeys, 13, 1, maxGarbageShare, 0},
		"idle over the limit":            {manyKeys, 14, 1, maxGarbageShare, 1},
		"low disk":                       {manyKeys, 7, 0, lowDiskGarbageShare, 1},
	} {
		shards := []shardStats{newShard(test.ledKeyCount, test.garbagePercent, test.safePoint, false), newShard(manyKeys-test.ledKeyCount, 90, test.safePoint, true)}
		require.Len(t, selectCollections(shards, test.garbageShare), test.expectedCount, name)
	}
}

func TestSafePointFlushesWrittenShardsAtDifferentTimes(t *testing.T) {
	t.Parallel()
	const second, retention, shardCount = 1000 << pb.TimestampCounterBits, 60, 90
	stats := shardStats{safePoint: 40 * second, maxTimestamp: 100 * second}
	tree := lsm.Status{Unflushed: kv.Usage{KeyCount: 100}}
	countDueShards := func(safePoint, maxTimestamp uint64, garbageShare float64) (dueCount int) {
		for id := range uint64(shardCount) {
			state := &pb.ShardState{SafePoint: safePoint * second, MaxTimestamp: maxTimestamp * second}
			if state.Shard = (&pb.ShardDescriptor{Id: id + 1}); stats.needsCheckpoint(state, tree, garbageShare) {
				dueCount++
			}
		}
		return dueCount
	}
	for delay := uint64(0); delay <= retention/2; delay += 5 {
		dueCount := countDueShards(100+delay, 100+delay+retention, maxGarbageShare)
		require.InDelta(t, shardCount*delay/(retention/2), dueCount, 2, "after %d s", delay)
	}
	require.Equal(t, shardCount, countDueShards(101, 101, maxGarbageShare), "idle shards")
	require.Equal(t, shardCount, countDueShards(100, 100+retention, lowDiskGarbageShare), "a low disk")
}

func TestSafePointCausesCheckpointOnlyIfFlushesAreRare(t *testing.T) {
	t.Parallel()
	const halfSecond = 500 << pb.TimestampCounterBits
	stats := shardStats{safePoint: 10 * halfSecond, maxTimestamp: 20 * halfSecond}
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
		tree := lsm.Status{Summary: kv.Summary{Total: kv.Usage{KeyCount: 100, ByteCount: 100}}, Unflushed: kv.Usage{KeyCount: test.unflushedCount}}
		require.Equal(t, test.expected, stats.needsCheckpoint(&pb.ShardState{SafePoint: test.safePoint * halfSecond, MaxTimestamp: test.maxTimestamp * halfSecond}, tree, maxGarbageShare), name)
	}
}
