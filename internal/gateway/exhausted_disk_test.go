package gateway

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
)

// waitForDiskRefusal repeats the first version of a page until the store refuses it. It first waits until
// all stores report the reserve of a small disk: a store reads its free space before its capacity, and in
// between refuses writes by the former reserve, which it may accept again until it has the disk quota.
func (g *testGateway) waitForDiskRefusal(t *testing.T, url string) {
	const maxReserveBytes = 1 << 30
	waitUntil(t, func() bool {
		return !slices.ContainsFunc(g.getStatus().Cluster.Stores, func(store admin.StoreStatus) bool {
			return store.Disk == nil || store.Disk.Level != "full" || store.Disk.ReserveBytes > maxReserveBytes
		})
	})
	waitUntil(t, func() bool {
		_, err := g.Ingest(t.Context(), strings.NewReader(formatLine(url, 1, linkToTarget)))
		return err != nil && strings.Contains(err.Error(), "disks are full")
	})
}

// The deletions are indexed although the backlog before them is refused.
func TestExhaustedDiskIndexesDeletionsBesideItsBacklog(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	gateway := startGateway(t, cluster, defaultIngestLimits)
	setAvailableBytes := func(byteCount uint64) {
		cluster.StoreNodes[0].Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: byteCount, TotalBytes: 1 << 40})
	}
	stopWorker := startWorker(t, cluster)
	gateway.indexLines(formatLine("http://a.com/deleted", 1, linkToTarget))
	stopWorker()
	gateway.ingestLines(formatLine("http://a.com/backlog-1", 1, linkToTarget), formatLine("http://a.com/backlog-2", 1, linkToTarget))

	// The reserve is 128 MiB.
	setAvailableBytes(40 << 20)
	gateway.waitForDiskRefusal(t, "http://a.com/backlog-1")
	startWorker(t, cluster)
	waitUntil(t, func() bool { return gateway.getStatus().Index.BlockedCount == 2 })
	gateway.ingestLines(formatLine("http://a.com/deleted", 2, `"deleted":true`))
	waitUntil(t, func() bool { return gateway.getCount(targetURL, api.ReadOptions{}).Count == 0 })

	setAvailableBytes(1 << 39)
	gateway.indexLines()
	require.EqualValues(t, 2, gateway.getCount(targetURL, api.ReadOptions{}).Count)
}

// Failure: tombstones that free nothing take the space for the deletions of stored pages.
func TestFullDiskRejectsDeletionOfUnknownURL(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	gateway := startGateway(t, cluster, defaultIngestLimits)
	startWorker(t, cluster)
	gateway.indexLines(formatLine("http://a.com/", 1, linkToTarget))
	cluster.StoreNodes[0].Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 100 << 20, TotalBytes: 1 << 40})
	gateway.waitForDiskRefusal(t, "http://a.com/")

	unknown := formatLine("http://a.com/unknown", 2, `"deleted":true`)
	_, err := gateway.Ingest(t.Context(), strings.NewReader(unknown))
	require.ErrorContains(t, err, "disks are full")
	gateway.indexLines(formatLine("http://a.com/", 2, `"deleted":true`))
	require.Zero(t, gateway.getCount(targetURL, api.ReadOptions{}).Count)
}

// The followers too must take the deletion and its effects.
func TestDeletionEndsStallBelowQuarterOfReserve(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{StoreCount: 3})
	gateway := startGateway(t, cluster, defaultIngestLimits)
	startWorker(t, cluster)
	gateway.indexLines(formatLine("http://a.com/", 1, linkToTarget))
	for _, node := range cluster.StoreNodes {
		node.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 30 << 20, TotalBytes: 1 << 40})
	}
	gateway.waitForDiskRefusal(t, "http://a.com/")
	gateway.indexLines(formatLine("http://a.com/", 2, `"deleted":true`))
	require.Zero(t, gateway.getCount(targetURL, api.ReadOptions{}).Count)
}
