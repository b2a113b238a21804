package export

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
)

func TestJoinedSegmentsAreOneParquetFile(t *testing.T) {
	type record struct {
		Text  string   `parquet:"text,dict"`
		Words []string `parquet:"words,list"`
	}
	var file bytes.Buffer
	var footers []segmentFooter
	var expected []record
	for _, rowCount := range []int{0, 250, 1, 0, 100} {
		offset := int64(file.Len())
		writer := parquet.NewGenericWriter[record](&file, parquet.MaxRowsPerRowGroup(100), parquet.KeyValueMetadata("k", "v"))
		for range rowCount {
			expected = append(expected, record{fmt.Sprint(len(expected)), []string{"a", fmt.Sprint(rowCount)}})
		}
		_, err := writer.Write(expected[len(expected)-rowCount:])
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		footer, err := cutFooter(file.Bytes())
		require.NoError(t, err)
		footers = append(footers, segmentFooter{offset, footer})
	}
	footer, err := joinFooters(footers)
	require.NoError(t, err)
	joined := bytes.NewReader(append(file.Bytes(), footer...))
	actual, err := parquet.Read[record](joined, joined.Size())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	opened, err := parquet.OpenFile(joined, joined.Size())
	require.NoError(t, err)
	require.EqualValues(t, len(expected), opened.NumRows())
	require.Len(t, opened.Metadata().KeyValueMetadata, 1)

	_, err = cutFooter(footer[1:])
	require.Error(t, err)
	for len(footers) <= parquet.MaxRowGroups/3+5 {
		footers = append(footers, footers[1])
	}
	_, err = joinFooters(footers)
	require.ErrorContains(t, err, "--partition")
}
