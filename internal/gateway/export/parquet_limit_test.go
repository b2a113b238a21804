package export

import (
	"io"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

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
