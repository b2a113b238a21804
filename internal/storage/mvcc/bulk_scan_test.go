package mvcc

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
)

func TestRowPagesMatchModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := newModelledEngine(t)
		m.commitRandomVersions(t)
		options := RowScanOptions{Timestamp: rapid.Uint64Range(0, m.lastTimestamp+1).Draw(t, "timestamp"), MaxBytes: rapid.IntRange(1, 100).Draw(t, "maxBytes"), MaxRowBytes: math.MaxInt}
		var expected, actual []string
		for target := range m.versions {
			if cell := m.getExpected(target, options.Timestamp); cell != "" && target.column[0] != rowcodec.ReservedColumnPrefix {
				expected = append(expected, cell)
			}
		}
		for start := []byte{}; start != nil; {
			m.read(start, func(reader *Reader) {
				result, err := reader.AppendRows(nil, options)
				require.NoError(t, err)
				start = result.ResumeRow
				for row, mutations := range result.Rows.All() {
					for mutation := range mutations.All() {
						target := address{string(row), string(mutation.Column), rowcodec.FamilyCell}
						if mutation.Operation == rowcodec.OperationAdd {
							target.family = rowcodec.FamilyCounter
						}
						actual = append(actual, formatCell(target, mutation.Value, reader.Get(target.family, row, mutation.Column, options.Timestamp).Timestamp))
					}
				}
			})
		}
		require.ElementsMatch(t, expected, actual)
	})
}

// The rows have bytes that are escaped, so a section's separator can end inside a pair.
func TestRangeIsCutIntoAscendingPiecesOfSimilarSize(t *testing.T) {
	t.Parallel()
	const rowCount, firstRow, subrangeCount = 2048, 1024, 8
	m := newModelledEngine(t)
	encodeRow := func(index int) []byte {
		return []byte{'t', byte(index >> 8), byte(index >> 4 & 15), byte(index >> 2 & 3), byte(index & 3)}
	}
	for index := range rowCount {
		m.commitMutation(string(encodeRow(index)), rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte("c"), Value: make([]byte, 50)})
	}
	m.flush()
	m.read(encodeRow(firstRow), func(reader *Reader) {
		require.Len(t, reader.CutRange(math.MaxInt64, subrangeCount), 1)
		subranges := reader.CutRange(1, subrangeCount)
		require.Len(t, subranges, subrangeCount)
		require.Equal(t, encodeRow(firstRow), subranges[0].Start)
		const rowsPerSubrange = (rowCount - firstRow) / subrangeCount
		for index, subrange := range subranges {
			require.Greater(t, subrange.Start, encodeRow(firstRow+index*rowsPerSubrange-rowsPerSubrange/2))
			require.Less(t, subrange.Start, encodeRow(firstRow+index*rowsPerSubrange+rowsPerSubrange/2))
		}
	})
}
