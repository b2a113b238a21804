package gateway

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/clustertest"
)

func TestIdleFeedsLeaveMemoryToOtherRequests(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, clustertest.Start(t, clustertest.Options{}), defaultIngestLimits.scaleTo(1<<30))
	for range 16 {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, gateway.endpoint+"/v1/changes", nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		line, err := bufio.NewReader(response.Body).ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, line, `"begin"`)
	}
	for _, target := range []string{"/v1/inlinks?url=http://a.com/&limit=1000", "/v1/export/inlinks.jsonl"} {
		statusCode, body := gateway.sendRaw(http.MethodGet, target, "")
		require.Equal(t, http.StatusOK, statusCode, body)
	}
}

func TestStalledConsumersDelayOnlyLargeBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readMemoryBytes, consumerCount, largeBytes = 16 * feedBatchBytes, 20, minReservationBytes + 1
		memory := newFeedMemory(semaphore.NewWeighted(readMemoryBytes), readMemoryBytes)
		sendBatch := func(output io.Writer, byteCount int) error {
			return memory.sendBatch(t.Context(), output, func(output io.Writer) error {
				_, err := io.WriteString(output, strings.Repeat("x", byteCount))
				return err
			})
		}
		stalled := make(channelWriter)
		var feeds errgroup.Group
		for range consumerCount {
			feeds.Go(func() error { return sendBatch(stalled, largeBytes) })
		}
		synctest.Wait()
		require.True(t, memory.readMemory.TryAcquire(readMemoryBytes/2))
		var received bytes.Buffer
		require.NoError(t, sendBatch(&received, 3))
		require.Equal(t, "xxx", received.String())
		for range consumerCount {
			require.Equal(t, largeBytes, <-stalled)
		}
		require.NoError(t, feeds.Wait())
	})
}

// channelWriter blocks until the size of each write is received.
type channelWriter chan int

func (w channelWriter) Write(content []byte) (int, error) {
	w <- len(content)
	return len(content), nil
}
