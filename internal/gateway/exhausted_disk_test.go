package gateway

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/gateway/api"
)

// The deletions are indexed although the backlog before them is refused.
func TestExhaustedDiskIndexesDeletionsBesideItsBacklog(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	gateway := startGateway(t, cluster, defaultIngestLimits)
	setAvailableBytes := func(byteCount uint64) {
		cluster.StoreNodes[0].Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: byteCount, TotalBytes: 1 << 40})
	}
	fetchTime := 1
	waitForRefusal := func(expectedMessage, url, fields string) {
		waitUntil(t, func() bool {
			fetchTime++
			_, err := gateway.Ingest(t.Context(), strings.NewReader(formatLine(url, fetchTime, fields)))
			return err != nil && strings.Contains(err.Error(), expectedMessage)
		})
	}
	stopWorker := startWorker(t, cluster)
	gateway.indexLines(formatLine("http://a.com/deleted", 1, linkToTarget))
	stopWorker()
	gateway.ingestLines(formatLine("http://a.com/backlog-1", 1, linkToTarget), formatLine("http://a.com/backlog-2", 1, linkToTarget))

	// The reserve is 128 MiB.
	setAvailableBytes(40 << 20)
	waitForRefusal("has 40 MiB", "http://a.com/backlog-1", linkToTarget)
	startWorker(t, cluster)
	waitUntil(t, func() bool { return gateway.getStatus().Index.BlockedCount == 2 })
	gateway.ingestLines(formatLine("http://a.com/deleted", 2, `"deleted":true`))
	waitUntil(t, func() bool { return gateway.getCount(targetURL, api.ReadOptions{}).Count == 0 })

	// The rest is for compactions.
	setAvailableBytes(30 << 20)
	waitForRefusal("has 30 MiB", "http://a.com/deleted", `"deleted":true`)

	setAvailableBytes(1 << 39)
	gateway.indexLines()
	require.EqualValues(t, 2, gateway.getCount(targetURL, api.ReadOptions{}).Count)
}
