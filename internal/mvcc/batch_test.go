package mvcc

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/proto/pb"
)

var rowsGenerator = rapid.Custom(func(t *rapid.T) []string {
	rows := rapid.SliceOfN(rapid.Map(generateText(1), func(text []byte) string { return string(text) }), 0, 12).Draw(t, "rows")
	slices.Sort(rows)
	return slices.Compact(rows)
})

// newBatch sets a cell of each row to the row's key.
func newBatch(rows ...string) (batch Batch) {
	var previousRow []byte
	for _, row := range rows {
		batch = batch.Append(previousRow, []byte(row), Mutations(nil).Append(Mutation{Operation: OperationSet, Column: []byte("c"), Value: []byte(row)}))
		previousRow = []byte(row)
	}
	return batch
}

func filterRows(rows []string, isKept func(string) bool) []string {
	return slices.DeleteFunc(slices.Clone(rows), func(row string) bool { return !isKept(row) })
}

func requireBatch(t require.TestingT, expectedRows []string, actual Batch) {
	require.Equal(t, string(newBatch(expectedRows...)), string(actual), "expected rows %q", expectedRows)
}

func TestRowsDecodeWithoutChangingTheBatch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rows := rowsGenerator.Draw(t, "rows")
		batch := newBatch(rows...)
		decoded := []string{}
		for row := range batch.All() {
			decoded = append(decoded, string(row))
		}
		require.Equal(t, append([]string{}, rows...), decoded)
		requireBatch(t, rows, batch)
	})
}

func TestExcludeRemovesCommonRows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rows, otherRows := rowsGenerator.Draw(t, "rows"), rowsGenerator.Draw(t, "other rows")
		batch := newBatch(rows...)
		expected := filterRows(rows, func(row string) bool { return !slices.Contains(otherRows, row) })
		kept, hasCommonRow := batch.Exclude(newBatch(otherRows...))
		requireBatch(t, expected, kept)
		require.Equal(t, len(expected) < len(rows), hasCommonRow)
		requireBatch(t, rows, batch)
	})
}

func TestPartitionSplitsLockByRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rows := rowsGenerator.Filter(func(rows []string) bool { return len(rows) > 0 }).Draw(t, "rows")
		start, end := generateText(0).Draw(t, "start"), generateText(0).Draw(t, "end")
		lock := NewLock(&pb.LockRecord{StartTimestamp: 1, Bound: 2, PrimaryRow: []byte("p"), Rows: newBatch(rows...)})
		inside, outside := lock.Partition(start, end)
		for isInside, part := range map[bool]*Lock{true: inside, false: outside} {
			expected := filterRows(rows, func(row string) bool { return (string(start) <= row && row < string(end)) == isInside })
			if len(expected) == 0 {
				require.Nil(t, part)
				continue
			}
			require.Equal(t, &Lock{
				StartTimestamp: 1, Bound: 2, PrimaryRow: []byte("p"), Rows: newBatch(expected...),
				RowSpan: RowSpan{FirstRow: []byte(expected[0]), LastRow: []byte(expected[len(expected)-1]), RowCount: len(expected)},
			}, part)
		}
	})
}

func TestValidateNamesTheDefect(t *testing.T) {
	valid := newBatch("b", "c")
	span, err := valid.Validate([]byte("b"), []byte("d"))
	require.NoError(t, err)
	require.Equal(t, RowSpan{FirstRow: []byte("b"), LastRow: []byte("c"), RowCount: 2}, span)
	mutations := Mutations(nil).Append(Mutation{Operation: OperationDelete, Column: []byte("c")})
	var expanding Batch
	for row := bytes.Repeat([]byte("b"), 1<<20); len(row) < 1<<20+100; row = append(row, 'b') {
		expanding = expanding.Append(row[:min(len(expanding), len(row)-1)], row, mutations)
	}
	for name, test := range map[string]struct {
		batch   Batch
		message string
	}{
		"empty":              {nil, "no rows"},
		"truncated":          {valid[:len(valid)-1], "malformed"},
		"trailing byte":      {append(slices.Clone(valid), 0x80), "malformed"},
		"empty row":          {newBatch(""), "malformed"},
		"no mutations":       {Batch(nil).Append(nil, []byte("b"), nil), "no mutations"},
		"unknown operation":  {Batch(nil).Append(nil, []byte("b"), Mutations(nil).Append(Mutation{Operation: OperationReadLock + 1})), "malformed mutation"},
		"truncated mutation": {Batch(nil).Append(nil, []byte("b"), Mutations{byte(OperationSet), 1, 'c'}), "malformed mutation"},
		"repeated cell":      {Batch(nil).Append(nil, []byte("b"), slices.Clone(mutations).Append(Mutation{Operation: OperationSet, Column: []byte("c")})), "repeated"},
		"descending columns": {Batch(nil).Append(nil, []byte("b"), slices.Clone(mutations).Append(Mutation{Operation: OperationAdd, Column: []byte("b")})), "out-of-order"},
		"unshared prefix":    {Batch(nil).Append([]byte("b"), []byte("bb"), mutations), "malformed"},
		"expanding":          {expanding, "exceed the limit"},
		"descending":         {newBatch("c", "b"), "out of order"},
		"duplicate":          {newBatch("b", "b"), "out of order"},
		"below start":        {newBatch("a", "b"), "below"},
		"at end":             {newBatch("b", "d"), "above"},
	} {
		_, err := test.batch.Validate([]byte("b"), []byte("d"))
		require.ErrorContains(t, err, test.message, name)
	}
}

// A batch that passes Validate must be safe for every other method.
func FuzzValidatedBatch(f *testing.F) {
	f.Add([]byte(newBatch("a", "b", "c")), []byte("b"))
	f.Add([]byte(newBatch("\x00", "\x01")), []byte{})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01}, []byte("a"))
	f.Fuzz(func(t *testing.T, data, boundary []byte) {
		batch := Batch(data)
		span, err := batch.Validate(nil, MaxRow)
		if err != nil {
			return
		}
		require.Equal(t, batch.measureRows(), span)
		below := batch.Select(func(row []byte) bool { return bytes.Compare(row, boundary) < 0 })
		rest := batch.Select(func(row []byte) bool { return bytes.Compare(row, boundary) >= 0 })
		_, err = below.Validate(nil, boundary)
		require.True(t, len(below) == 0 || err == nil)
		_, err = rest.Validate(boundary, MaxRow)
		require.True(t, len(rest) == 0 || err == nil)
		withoutBelow, _ := batch.Exclude(below)
		withoutRest, _ := batch.Exclude(rest)
		require.True(t, bytes.Equal(rest, withoutBelow))
		require.True(t, bytes.Equal(below, withoutRest))
	})
}
