package gateway

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
)

func TestPlansOfExportsAndBackupsHaveSeparateLimits(t *testing.T) {
	t.Parallel()
	gateway, _ := startSystem(t)
	snapshot := gateway.indexLines(sampleLines...).Token
	formatTarget := func(partitionCount int) string {
		return fmt.Sprintf("/v1/export?snapshot=%s&partition=1/%d", snapshot, partitionCount)
	}
	const maxExportCount = 256
	for index := range maxExportCount {
		_, err := gateway.PlanExport(t.Context(), api.ExportOptions{ReadOptions: api.ReadOptions{Exact: snapshot}, Format: api.FormatJSONLines, Partition: client.Partition{Count: index + 2}})
		require.NoError(t, err, "export %d", index+1)
	}
	gateway.requireRefusal(api.CodeOverloaded, http.MethodGet, formatTarget(maxExportCount+2), "")
	for method, target := range map[string]string{
		http.MethodGet:  formatTarget(2),
		http.MethodPost: fmt.Sprintf("/v1/backup/plan?since=%[1]s&snapshot=%[1]s&min_snapshot=%[1]s&partition=1/2", snapshot),
	} {
		statusCode, body := gateway.sendRaw(method, target, "")
		require.Equal(t, http.StatusOK, statusCode, body)
	}
}

// Retries that held the safe point would keep garbage collection from ending the refusal.
func TestRefusedPlanOfExportKeepsNoPin(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Retention: shortRetention})
	startWorker(t, cluster)
	gateway := &retentionFixture{startGateway(t, cluster, defaultIngestLimits), cluster.NewClient()}
	gateway.indexLines(formatLine("http://a.com/", 1, linkToTarget))
	snapshot, release := gateway.pinNewSnapshot()
	cluster.StoreNodes[0].Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 20 << 20, TotalBytes: 1 << 40})
	gateway.waitForDiskRefusal(t, "http://a.com/")
	failure := gateway.requireRefusal(api.CodeOverloaded, http.MethodGet, "/v1/export?partition=1/2&snapshot="+gateway.newToken(snapshot).String(), "")
	release()
	require.Eventually(t, func() bool { return gateway.getSafePoint() > snapshot }, cursorPinTimeout-10*time.Second, snapshotRetryDelay)
	require.Contains(t, failure.Message, "without partitions")
	_, err := gateway.PlanExport(t.Context(), api.ExportOptions{Format: api.FormatJSONLines})
	require.NoError(t, err)
}
