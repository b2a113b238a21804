package loader

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func measureLiveHeapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc) //nolint:gosec // The heap is far below 2^63 bytes.
}

// Each pipe stays open with 12 MB of responses that wait for their requests.
func TestOpenPipesShareTheirPairingMemory(t *testing.T) {
	const pipeCount, windowBytes = 3 * maxParallelFiles, 16 << 20
	page := "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n"
	for index := range 100 {
		page += fmt.Sprintf("<a href=/%d%s>", index, strings.Repeat("a", 1000))
	}
	content := strings.Repeat(formatWARCRecord("WARC-Type: response\r\n", page), 120)
	var paths []string
	var writers []*os.File
	for range pipeCount {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		defer reader.Close()
		paths, writers = append(paths, fmt.Sprint("/dev/fd/", reader.Fd())), append(writers, writer)
	}
	initialBytes, heldBytes := measureLiveHeapBytes(), make(chan int64, 1)
	go func() {
		for _, writer := range writers {
			defer writer.Close()
			_, err := writer.WriteString(content)
			assert.NoError(t, err)
		}
		heldBytes <- measureLiveHeapBytes() - initialBytes
	}()
	newTestLoad(paths...).runLoad(t, nil)
	require.LessOrEqual(t, <-heldBytes, int64(maxParallelFiles*windowBytes))
}
