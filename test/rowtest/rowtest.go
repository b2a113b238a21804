// Package rowtest builds row keys and batches for tests.
package rowtest

import (
	"slices"

	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
)

// RowsGenerator generates sorted, distinct row keys, many with common prefixes.
var RowsGenerator = rapid.Custom(func(t *rapid.T) []string {
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 'c', 0xff}), 1, 3)
	rows := rapid.SliceOfN(rapid.Map(keys, func(key []byte) string { return string(key) }), 0, 12).Draw(t, "rows")
	slices.Sort(rows)
	return slices.Compact(rows)
})

// NewBatch sets a cell of each row to the row's key.
func NewBatch(rows ...string) (batch rowcodec.Batch) {
	var previousRow []byte
	for _, row := range rows {
		batch = batch.Append(previousRow, []byte(row), rowcodec.Mutations(nil).Append(rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte("c"), Value: []byte(row)}))
		previousRow = []byte(row)
	}
	return batch
}

// FilterRows returns a copy of rows with those for which isKept holds.
func FilterRows(rows []string, isKept func(string) bool) []string {
	return slices.DeleteFunc(slices.Clone(rows), func(row string) bool { return !isKept(row) })
}
