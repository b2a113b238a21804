package export

import (
	"bytes"
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/test/tokentest"
)

func TestFileWithTooManyRowGroupsFailsWithAdvice(t *testing.T) {
	encoder := newParquetFile(io.Discard, tokentest.NewToken(1, 7), newInlinkCountRecord).newEncoder()
	addRowGroup := func() error {
		require.NoError(t, encoder.addRow(linkindex.InlinkCount{Target: "a", Count: 1}))
		return encoder.flushRows()
	}
	for range parquet.MaxRowGroups {
		require.NoError(t, addRowGroup())
	}
	require.ErrorContains(t, addRowGroup(), "--partition")
}

// Failure: each large page ends a row group, so a file of them reaches parquet.MaxRowGroups near 1 GiB.
func TestLargePagesShareRowGroupWithoutRetainedBuffers(t *testing.T) {
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		// The second collection empties the pools.
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	page := &crawl.Change{URL: "https://a.com/"}
	for index := range 10_000 {
		page.Links = append(page.Links, crawl.Link{URL: fmt.Sprint("https://a.com/", index, strings.Repeat("x", 1000))})
	}
	var output bytes.Buffer
	file := newParquetFile(&output, tokentest.NewToken(1, 7), newPageRecord)
	encoder, initialBytes := file.newEncoder(), measureHeap()
	for range 4 {
		require.NoError(t, encoder.addRow(page))
	}
	require.Less(t, measureHeap()-initialBytes, int64(6<<20), "the links of one page have 10 MB")
	runtime.KeepAlive(page)
	require.NoError(t, encoder.flushRows())
	require.NoError(t, file.writer.Close())
	opened, err := parquet.OpenFile(bytes.NewReader(output.Bytes()), int64(output.Len()))
	require.NoError(t, err)
	require.Len(t, opened.RowGroups(), 1)
}
