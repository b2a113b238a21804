package linkindex

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/indexwait"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/observer"
)

// runExhaustedDiskTest indexes sourceA, and leaves sourceB in a backlog that the disk refuses to index.
func runExhaustedDiskTest(t *testing.T, test func(context.Context, *testing.T, *fixture, *vfs.MemFS)) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		nodes := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
		f := openFixture(t, nodes)
		stopWorker := f.startWorker()
		f.indexChanges(parseChange(t, sourceA, 1, linksToSpam))
		stopWorker()
		f.writeChanges(parseChange(t, sourceB, 9, linksToSpam))
		// The reserve is 128 MiB.
		nodes.StoreNodes[0].Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 40 << 20, TotalBytes: 1 << 40})
		time.Sleep(5 * time.Second)
		f.startWorker()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		require.NoError(t, indexwait.PollUntil(ctx, time.Second, func() (bool, error) {
			progress, err := observer.GetProgress(ctx, f.cluster, f.index.Observer())
			return progress.BlockedCount == 1, err
		}))
		test(ctx, t, f, nodes.StoreNodes[0].Disk)
	})
}

func TestExpiryFinishesBesideBacklogOfExhaustedDisk(t *testing.T) {
	runExhaustedDiskTest(t, func(ctx context.Context, t *testing.T, f *fixture, _ *vfs.MemFS) {
		// The second step finds only the tombstone of the first.
		for _, expectedURLs := range [][]string{{sourceA}, nil} {
			result, err := f.index.ExpirePages(ctx, Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: 10})
			require.NoError(t, err)
			require.Equal(t, expectedURLs, result.ExpiredURLs)
			snapshot, err := f.cluster.NewSnapshotAt(ctx, result.VisibleTimestamp)
			require.NoError(t, err)
			require.Empty(t, requireRows(t, ScanInlinks(ctx, snapshot)))
		}
	})
}

const spamTarget = "https://www.spam.com/a"

// The blocks delete an indexed page, delete the page of the backlog, and hide one of three links.
func TestBlockFinishesBesideBacklogOfExhaustedDisk(t *testing.T) {
	for url, expectedLinkCount := range map[string]int{sourceA: 0, sourceB: 3, spamTarget: 2} {
		t.Run(url, func(t *testing.T) {
			runExhaustedDiskTest(t, func(ctx context.Context, t *testing.T, f *fixture, _ *vfs.MemFS) {
				require.NoError(t, f.index.AddBlock(ctx, Block{Kind: BlockURL, Pattern: url}))
				snapshot, err := f.cluster.NewSnapshot(ctx)
				require.NoError(t, err)
				require.Len(t, requireRows(t, ScanInlinks(ctx, snapshot)), expectedLinkCount)
				page, err := GetPage(ctx, snapshot, url)
				require.NoError(t, err)
				require.False(t, page.IsPending)
				require.True(t, url == spamTarget || page.Indexed.Kind == crawl.KindDeleted)
			})
		})
	}
}

// The page's new version adds a link, so the disk refuses to index it.
func TestBlockHidesLinkOfPageWhoseNewVersionIsRefused(t *testing.T) {
	runExhaustedDiskTest(t, func(ctx context.Context, t *testing.T, f *fixture, disk *vfs.MemFS) {
		_, err := f.cluster.UpdateWithOptions(ctx, client.WriteOptions{UsesDiskReserve: true}, func(transaction client.ReadWriter) error {
			transaction.Set(client.Key{Table: schema.PageTable, Row: schema.EncodeURLKey(sourceA), Column: schema.SourceColumn}, schema.EncodePage(parseChange(t, sourceA, 2, `"links":["https://new.com/"]`)))
			return nil
		})
		require.NoError(t, err)
		require.NoError(t, f.index.AddBlock(ctx, Block{Kind: BlockURL, Pattern: spamTarget}))
		require.Len(t, requireRows(t, ScanInlinks(ctx, f.takeSnapshot())), 2)
		require.Empty(t, f.verifyIndex().Differences)

		disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 39, TotalBytes: 1 << 40})
		// The new version has one link, and sourceB two visible ones.
		require.Len(t, requireRows(t, ScanInlinks(ctx, f.waitUntilIndexed(f.takeSnapshot().Timestamp()))), 3)
		require.Empty(t, f.verifyIndex().Differences)
	})
}
