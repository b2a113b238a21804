package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
)

func TestFullDisksGive429WhileIndexingAndDeletionsContinue(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	gateway := startGateway(t, cluster, defaultIngestLimits)
	gateway.ingestLines(formatLine("http://a.com/deleted", 1, linkToTarget), formatLine("http://a.com/kept", 1, linkToTarget))
	cluster.StoreNodes[0].Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 100 << 20, TotalBytes: 1 << 40})
	var err error
	attemptCount := 0
	tryIngest := func() bool {
		attemptCount++
		_, err = gateway.Ingest(t.Context(), strings.NewReader(formatLine(fmt.Sprint("http://b.com/", attemptCount), 1, `"links":[]`)))
		return err == nil
	}
	waitUntil(t, func() bool { return !tryIngest() })
	require.Contains(t, requireErrorCode(t, api.CodeOverloaded, err).Message, `disks are full: store "store-1" has 100 MiB`)

	startWorker(t, cluster)
	gateway.indexLines()
	require.EqualValues(t, 2, gateway.getCount(targetURL, api.ReadOptions{}).Count)
	gateway.indexLines(formatLine("http://a.com/deleted", 2, `"deleted":true`))
	require.EqualValues(t, 1, gateway.getCount(targetURL, api.ReadOptions{}).Count)

	cluster.StoreNodes[0].Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 39, TotalBytes: 1 << 40})
	waitUntil(t, tryIngest)
}

func TestCrawlerTrapIsAdmittedByItsExpandedSize(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	gateway := startGateway(t, cluster, defaultIngestLimits)
	gateway.ingestLines(formatTrapPage(0), formatTrapPage(1))
	_, err := gateway.Ingest(t.Context(), strings.NewReader(formatTrapPage(2)))
	require.Contains(t, requireErrorCode(t, api.CodeOverloaded, err).Message, "earlier large pages were not indexed")
	gateway.ingestLines(formatLine("http://a.com/", 1, linkToTarget))

	startWorker(t, cluster)
	require.NoError(t, ingestWithRetries(t.Context(), gateway.Client, formatTrapPage(2)))
}
