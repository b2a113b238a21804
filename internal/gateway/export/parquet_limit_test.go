package export

import (
	"io"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/linkindex"
)

func TestFileWithTooManyRowGroupsFailsWithAdvice(t *testing.T) {
	encoder := newParquetFile(io.Discard, 7, newInlinkCountRecord).newEncoder()
	addRowGroup := func() error {
		require.NoError(t, encoder.addRow(linkindex.InlinkCount{Target: "a", Count: 1}))
		return encoder.flushRows()
	}
	for range parquet.MaxRowGroups {
		require.NoError(t, addRowGroup())
	}
	require.ErrorContains(t, addRowGroup(), "--partition")
}
