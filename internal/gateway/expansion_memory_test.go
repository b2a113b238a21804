package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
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
	// RunInVirtualTime would mark the test as parallel.
	synctest.Test(t, func(t *testing.T) {
		// The clock stops after this cleanup, so the goroutines that outlive their nodes end first.
		t.Cleanup(func() { time.Sleep(time.Minute) })
		const requestCount = 16
		limits, network := defaultIngestLimits.scaleTo(1<<30), new(memnet.Network)
		cluster := clustertest.Start(t, clustertest.Options{Network: network})
		host := network.NewHost("gateway")
		listener, err := host.Listen("localhost:7400")
		require.NoError(t, err)
		defer startInBackground(t, func(ctx context.Context) error {
			return runWithLimits(ctx, Config{
				Listener: listener, Coordinators: cluster.Coordinators(), Logger: slog.New(slog.DiscardHandler),
				DialOptions: []grpc.DialOption{grpc.WithContextDialer(host.Dial)},
			}, limits)
		})()
		time.Sleep(time.Minute) // The gateway opens the index.
		httpClient := &http.Client{Transport: &http.Transport{
			DisableKeepAlives: true,
			DialContext:       func(ctx context.Context, _, address string) (net.Conn, error) { return host.Dial(ctx, address) },
		}}
		// postLines returns the status code, or 0 if the request has no response.
		postLines := func(lines string) int {
			response, err := httpClient.Post("http://localhost:7400/v1/ingest", "application/x-ndjson", strings.NewReader(lines))
			if err != nil {
				return 0
			}
			defer response.Body.Close()
			return response.StatusCode
		}
		// No worker runs, so each later page waits for the expansion window, and is refused.
		require.Equal(t, http.StatusOK, postLines(formatTrapPage(0)+formatTrapPage(1)))
		initialBytes := measureLiveHeapBytes()

		statusCodes := make(chan int, requestCount)
		for index := range requestCount {
			go func() { statusCodes <- postLines(formatTrapPage(2 + index)) }()
		}
		time.Sleep(time.Second)
		synctest.Wait()
		addedBytes := measureLiveHeapBytes() - initialBytes
		require.Empty(t, statusCodes, "every request waits while the heap is measured")
		for range requestCount {
			require.Equal(t, http.StatusTooManyRequests, <-statusCodes)
		}
		require.LessOrEqual(t, addedBytes, 2*(limits.MaxQueuedBytes+limits.MaxBlockedBytes))
	})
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
