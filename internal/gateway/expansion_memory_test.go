package gateway

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/test/knownbug"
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
	ctx, cancel := context.WithCancel(t.Context())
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
	knownbug.ExpectFailure(t, "memory-budget-omits-expanded-lines", func(t require.TestingT) { require.LessOrEqual(t, addedBytes, limitBytes) })
}
