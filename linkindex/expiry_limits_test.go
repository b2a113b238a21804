package linkindex

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/crawl"
)

// The deletions of all pages count as 5 MiB, and 37 MiB of free space admit 3 MiB in one transaction.
func TestExpiryShortensStepThatIsTooLargeForTheDisk(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const pageCount = 1000
		nodes := clustertest.Start(t, clustertest.Options{Network: &memnet.Network{}})
		f := openFixture(t, nodes)
		f.startWorker()
		var changes []*crawl.Change
		for index := range pageCount {
			changes = append(changes, parseChange(t, formatSiteURL(fmt.Sprint(strings.Repeat("a", 3500), index)), 1, `"links":[]`))
		}
		f.indexChanges(changes...)
		nodes.StoreNodes[0].Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 37 << 20, TotalBytes: 1 << 40})
		// The memtable is flushed, so that it does not count against the deletions.
		time.Sleep(5 * time.Minute)

		result, err := f.index.ExpirePages(t.Context(), Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: pageCount})
		require.NoError(t, err)
		require.Len(t, result.ExpiredURLs, pageCount/2)
		require.Equal(t, result.ExpiredURLs[pageCount/2-1], result.LastURL)
	})
}

func TestExpiryShortensStepThatExceedsNotificationMemory(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const pageCount = 1400
		f := openFixture(t, clustertest.Start(t, clustertest.Options{Network: &memnet.Network{}, StoreBudgetBytes: 64 << 20}))
		f.startWorker()
		var changes []*crawl.Change
		for index := range pageCount {
			changes = append(changes, parseChange(t, formatSiteURL(fmt.Sprint(index, strings.Repeat("a", 4000))), 1, `"links":[]`))
		}
		for batch := range slices.Chunk(changes, 250) {
			f.indexChanges(batch...)
		}

		result, err := f.index.ExpirePages(t.Context(), Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: pageCount, RunID: "run"})
		require.NoError(t, err)
		require.Less(t, result.ScannedCount, pageCount)
		require.Len(t, result.ExpiredURLs, result.ScannedCount)
		require.Equal(t, result.ExpiredURLs[result.ScannedCount-1], result.LastURL)
	})
}
