package gateway

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/test/knownbug"
)

// The lock stands for an unavailable shard: both make each read of the metadata wait.
func TestFeedOfDomainReadsNoMetadata(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t, 1)
		holdUndecidedLock(t.Context(), t, f.cluster, client.Key{Table: linkindex.MetadataTable, Row: "suffix_list", Column: "v"})
		f.stepClock(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		filter, err := f.service.getFilter(ctx, &request{parameters: map[string][]string{"domain": {"A.com"}}})
		require.NoError(t, err)
		require.Equal(t, "a.com", filter.Domain)
	})
}

// The locks stand for that shard, which also has the domain summaries.
func TestFeedsOfRankingViewsReadNoRowInShardOfMetadata(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startTakedownFixture(t, 0)
		since := f.createCheckpoint()
		queries := []string{"views=link_features", "views=domain_links", "views=referring_domains", "views=referring_domains&partition=1/2"}
		for _, query := range queries {
			f.requireAccepted("GET /v1/changes?until=now&since=%s&%s", since, query)
		}
		lockContext, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		for _, key := range []client.Key{
			{Table: linkindex.MetadataTable, Row: "ranking_views", Column: "v"},
			{Table: linkindex.MetadataTable, Row: "referrer_partition", Column: "v"},
			{Table: "dm", Column: "absent"},
		} {
			holdUndecidedLock(lockContext, t, f.cluster, key)
		}
		for _, query := range queries {
			require.Contains(t, f.requireAccepted("GET /v1/changes?until=now&since=%s&%s", since, query), `"type":"checkpoint"`)
			require.NoError(t, lockContext.Err(), "the feed with %s has waited for a lock", query)
		}
	})
}

// createRangeCheckpoints holds a lock on lockedKey, and commits checkpoints of ranges of table
// whose bounds together exceed the size limit of a timeline.
func createRangeCheckpoints(t *testing.T, table string) (err error) {
	f := startRollbackFixture(t, 1)
	holdUndecidedLock(t.Context(), t, f.cluster, lockedKey)
	for index := 0; index < 40 && err == nil; index++ {
		rows := client.NewPrefixRange(table, fmt.Sprintf("z%d-%s", index, strings.Repeat("x", 4<<10)))
		_, err = f.service.cluster.NewCheckpointOfRanges(t.Context(), rows)
	}
	return err
}

func TestRangeCheckpointsOfOneShardDoNotAccumulate(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) { require.NoError(t, createRangeCheckpoints(t, "ln")) })
}

func TestRangeCheckpointsOfShardWithUndecidedLockDoNotAccumulate(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) { require.NoError(t, createRangeCheckpoints(t, lockedKey.Table)) })
}

// createCheckpointsBetweenLocks locks gapCount+1 rows with prefix, and commits checkpoints of long ranges between them.
func createCheckpointsBetweenLocks(t *testing.T, gapCount, rangesPerGap int, prefix string) (err error) {
	f := startRollbackFixture(t, 1)
	for gapIndex := range gapCount + 1 {
		holdUndecidedLock(t.Context(), t, f.cluster, client.Key{Table: "ln", Row: fmt.Sprintf("%s%02d", prefix, gapIndex), Column: "c"})
	}
	for index := 0; index < gapCount*rangesPerGap && err == nil; index++ {
		rows := client.NewPrefixRange("ln", fmt.Sprintf("%s%02d-%d-%s", prefix, index%gapCount, index, strings.Repeat("x", 4<<10-len(prefix))))
		_, err = f.service.cluster.NewCheckpointOfRanges(t.Context(), rows)
	}
	return err
}

func TestRangeCheckpointsBetweenTwoLocksDoNotAccumulate(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) { require.NoError(t, createCheckpointsBetweenLocks(t, 2, 20, "")) })
}

// The long common prefix makes 40 checkpoints as large as thousands of ordinary ones.
func TestRangeCheckpointsThatLocksSeparateDoNotAccumulate(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		err := createCheckpointsBetweenLocks(t, 40, 1, strings.Repeat("x", 4<<10))
		if err != nil {
			require.ErrorContains(t, err, "the checkpoints of ranges would exceed")
		}
		knownbug.ExpectFailure(t, "undecided-lock-exhausts-range-checkpoints", func(t require.TestingT) { require.NoError(t, err) })
	})
}

// The lock stands for an unavailable shard. None of the requested shards has it.
func TestRangeCheckpointsOfShardsWithLongBoundsStaySmall(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const shardCount = 40
		f := startRollbackFixture(t, 1)
		for index := range shardCount {
			require.NoError(t, f.service.cluster.Split(t.Context(), "ln", fmt.Sprintf("%02d-%s", index, strings.Repeat("x", 4<<10))))
		}
		holdUndecidedLock(t.Context(), t, f.cluster, lockedKey)
		var err error
		for index := 0; index < shardCount && err == nil; index++ {
			_, err = f.service.cluster.NewCheckpointOfRanges(t.Context(), client.NewPrefixRange("ln", fmt.Sprintf("%02d-y", index)))
		}
		require.NoError(t, err)
	})
}

// Failure: the extension of each range waits for the lock until its own timeout.
func TestCheckpointOfManyRangesWaitsOnceForLockOfOtherRow(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t, 1)
		holdUndecidedLock(t.Context(), t, f.cluster, lockedKey)
		ranges := make([]client.Range, 40)
		for index := range ranges {
			ranges[index] = client.NewPrefixRange(lockedKey.Table, fmt.Sprintf("tenant-%02d/", index))
		}
		startTime := time.Now()
		_, err := f.service.cluster.NewCheckpointOfRanges(t.Context(), ranges...)
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 5*time.Second)
	})
}
