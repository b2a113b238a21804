package gateway

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/rpc"
)

func measureLiveHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// Failure: a line is expanded before it is admitted, so each waiting request holds megabytes
// that no limit counts. The test is not parallel, since it measures the heap of the process.
func TestRequestsThatWaitWithExpandedLinesStayWithinTheIngestLimits(t *testing.T) {
	const requestCount = 16
	limits := defaultIngestLimits.scaleTo(1 << 30)
	gateway := startGateway(t, clustertest.Start(t, clustertest.Options{}), limits)
	// No worker runs, so each later page waits for the expansion window, and is refused.
	gateway.ingestLines(formatTrapPage(0), formatTrapPage(1))
	limitBytes, initialBytes := 2*(limits.MaxQueuedBytes+limits.MaxBlockedBytes), measureLiveHeapBytes()

	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	for index := range requestCount {
		requests.Go(func() {
			defer cancel()
			_, _ = gateway.Ingest(ctx, strings.NewReader(formatTrapPage(2+index)))
		})
	}
	var addedBytes int64
	for addedBytes <= limitBytes && rpc.Sleep(ctx, 50*time.Millisecond) == nil {
		addedBytes = measureLiveHeapBytes() - initialBytes
	}
	require.LessOrEqual(t, addedBytes, limitBytes)
}

func TestExpandedLineKeepsAllItsLinks(t *testing.T) {
	t.Parallel()
	const linkCount = 400
	gateway := startGateway(t, clustertest.Start(t, clustertest.Options{}), defaultIngestLimits)
	var links, html strings.Builder
	for index := range linkCount {
		fmt.Fprintf(&links, `"?d=%d",`, index)
		fmt.Fprintf(&html, "<a href=?d=%d>", index)
	}
	// A leading line break selects the parallel parser.
	for prefixIndex, prefix := range []string{"", "\n"} {
		for fieldIndex, field := range []string{`"links":[` + links.String() + `"mailto:a"]`, `"html":"` + html.String() + `<a href=mailto:a>"`} {
			response := gateway.ingestLines(prefix + formatLine(fmt.Sprintf("http://trap.example/%01980d", 2*prefixIndex+fieldIndex), 1, field))
			// Only the last link is dropped, for its scheme.
			require.Equal(t, []int64{1, 1}, []int64{response.Committed, response.DroppedLinks})
		}
	}
}
