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
	"github.com/cutwater/cutwater/internal/gateway/plan"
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

// Failure: rows are missing or repeated if some partitions claim their segments, and others use their plan.
// Release v0.5.0 has stored at most one span for each partition, and gave the partition the one with its index.
func TestClaimedSegmentsOfLonePartitionAreThoseOfItsPlan(t *testing.T) {
	t.Parallel()
	gateway, cluster := startSystem(t)
	snapshot := gateway.indexLines(sampleLines...).Token
	for partitionCount, spanCount := range map[int]int{4: 3, 5: 5, 3: 11} {
		spans := make([]plan.Span, spanCount)
		for index := range spans {
			spans[index].ByteCount = int64(1 + index)
		}
		name := fmt.Sprintf("%s/%d/pg/ ", snapshot.Timestamp(), partitionCount)
		_, err := plan.LoadOrStore(t.Context(), cluster.NewClient(), plan.Kind{Name: "export", PlansPerJob: 1}, name,
			func() ([]plan.Span, error) { return spans, nil })
		require.NoError(t, err)
		options := api.ExportOptions{ReadOptions: api.ReadOptions{Exact: snapshot}, Format: api.FormatJSONLines}
		options.Files = api.FilePages
		for index := range partitionCount {
			options.Partition = client.Partition{Index: index, Count: partitionCount}
			planned, err := gateway.PlanExport(t.Context(), options)
			require.NoError(t, err)
			var claimed []api.Segment
			for {
				segment, err := gateway.ClaimSegment(t.Context(), api.FilePages, len(claimed), options)
				if require.NoError(t, err); segment == nil {
					break
				}
				claimed = append(claimed, *segment)
			}
			require.ElementsMatch(t, planned.Files[0].Segments, claimed)
			if index < spanCount && spanCount <= partitionCount {
				require.EqualValues(t, 1+index, claimed[0].ByteCount)
			}
		}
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
