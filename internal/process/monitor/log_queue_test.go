package monitor_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/process/monitor"
)

func TestLogQueueDropsAndCountsRecordsWhileOutputBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordBytes, keptCount, droppedCount = 1 << 10, 1 << 10, 5
		reader, writer := io.Pipe()
		queue, m := monitor.NewLogQueue(writer), monitor.New(t.Context())
		m.AddSource(queue.ReadMetrics)
		var expected strings.Builder
		for index := range keptCount + droppedCount {
			record := fmt.Appendf(nil, "%*d\n", recordBytes-1, index)
			_, err := queue.Write(record)
			require.NoError(t, err)
			if index < keptCount {
				expected.Write(record)
			}
			clear(record)
		}
		queue.Flush(time.Second)
		require.Contains(t, serveRequest(m, "/metrics").Body.String(), fmt.Sprintf("\ncutwater_dropped_log_records_total %d\n", droppedCount))

		go func() {
			queue.Flush(time.Second)
			fmt.Fprint(queue, "resumed")
			queue.Flush(time.Second)
			_ = writer.Close()
		}()
		actual, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, expected.String()+"resumed", string(actual))
	})
}
