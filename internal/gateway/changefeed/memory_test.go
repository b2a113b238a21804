package changefeed

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/linkindex"
)

func TestStalledConsumersDelayOnlyLargeBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readMemoryBytes, consumerCount, largeBytes = 16 * feedBatchBytes, 20, maxSmallBatchBytes + 1
		memory, readMemory := NewMemory(readMemoryBytes, nil), semaphore.NewWeighted(readMemoryBytes)
		sendBatch := func(output io.Writer, byteCount int) error {
			return memory.SendBatch(t.Context(), readMemory, output, func(output io.Writer, _ linkindex.PageReserver) error {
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
		require.True(t, readMemory.TryAcquire(readMemoryBytes/2))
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
