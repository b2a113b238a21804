package rowcodec_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/test/rowtest"
)

func requireBatch(t require.TestingT, expectedRows []string, actual rowcodec.Batch) {
	require.Equal(t, string(rowtest.NewBatch(expectedRows...)), string(actual), "expected rows %q", expectedRows)
}

func TestRowsDecodeWithoutChangingTheBatch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rows := rowtest.RowsGenerator.Draw(t, "rows")
		batch := rowtest.NewBatch(rows...)
		decoded := []string{}
		for row := range batch.All() {
			decoded = append(decoded, string(row))
		}
		require.Equal(t, append([]string{}, rows...), decoded)
		requireBatch(t, rows, batch)
	})
}

// A client may share fewer bytes with the previous row than it could.
func TestAllFromOmitsExactlyTheLesserRows(t *testing.T) {
	anyRow := rapid.StringMatching(`[ab]{1,6}`)
	rapid.Check(t, func(t *rapid.T) {
		rows, start := slices.Compact(slices.Sorted(slices.Values(rapid.SliceOfN(anyRow, 10, 40).Draw(t, "rows")))), anyRow.Draw(t, "start")
		var batch rowcodec.Batch
		var previousRow []byte
		for _, row := range rows {
			batch, previousRow = batch.Append(previousRow[:len(previousRow)-rapid.IntRange(0, len(previousRow)).Draw(t, "unshared length")], []byte(row), []byte(row)), []byte(row)
		}
		actual, startBytes := []string{}, []byte(start)
		for row, mutations := range batch.AllFrom(startBytes) {
			require.Equal(t, string(mutations), string(row))
			actual = append(actual, string(row))
		}
		index, _ := slices.BinarySearch(rows, start)
		require.Equal(t, rows[index:], actual)
		require.Equal(t, start, string(startBytes))
	})
}

func TestExcludeRemovesCommonRows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rows, otherRows := rowtest.RowsGenerator.Draw(t, "rows"), rowtest.RowsGenerator.Draw(t, "other rows")
		batch := rowtest.NewBatch(rows...)
		expected := rowtest.FilterRows(rows, func(row string) bool { return !slices.Contains(otherRows, row) })
		kept, hasCommonRow := batch.Exclude(rowtest.NewBatch(otherRows...))
		requireBatch(t, expected, kept)
		require.Equal(t, len(expected) < len(rows), hasCommonRow)
		requireBatch(t, rows, batch)
	})
}

func TestValidateNamesTheDefect(t *testing.T) {
	valid := rowtest.NewBatch("b", "c")
	span, err := valid.Validate([]byte("b"), []byte("d"))
	require.NoError(t, err)
	require.Equal(t, rowcodec.RowSpan{FirstRow: []byte("b"), LastRow: []byte("c"), RowCount: 2}, span)
	mutations := rowcodec.Mutations(nil).Append(rowcodec.Mutation{Operation: rowcodec.OperationDelete, Column: []byte("c")})
	var expanding rowcodec.Batch
	for row := bytes.Repeat([]byte("b"), 1<<20); len(row) < 1<<20+100; row = append(row, 'b') {
		expanding = expanding.Append(row[:min(len(expanding), len(row)-1)], row, mutations)
	}
	for name, test := range map[string]struct {
		batch   rowcodec.Batch
		message string
	}{
		"empty":              {nil, "no rows"},
		"truncated":          {valid[:len(valid)-1], "malformed"},
		"trailing byte":      {append(slices.Clone(valid), 0x80), "malformed"},
		"empty row":          {rowtest.NewBatch(""), "malformed"},
		"no mutations":       {rowcodec.Batch(nil).Append(nil, []byte("b"), nil), "no mutations"},
		"unknown operation":  {rowcodec.Batch(nil).Append(nil, []byte("b"), rowcodec.Mutations(nil).Append(rowcodec.Mutation{Operation: rowcodec.OperationReadLock + 1})), "malformed mutation"},
		"truncated mutation": {rowcodec.Batch(nil).Append(nil, []byte("b"), rowcodec.Mutations{byte(rowcodec.OperationSet), 1, 'c'}), "malformed mutation"},
		"repeated cell":      {rowcodec.Batch(nil).Append(nil, []byte("b"), slices.Clone(mutations).Append(rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte("c")})), "repeated"},
		"descending columns": {rowcodec.Batch(nil).Append(nil, []byte("b"), slices.Clone(mutations).Append(rowcodec.Mutation{Operation: rowcodec.OperationAdd, Column: []byte("b")})), "out-of-order"},
		"unshared prefix":    {rowcodec.Batch(nil).Append([]byte("b"), []byte("bb"), mutations), "malformed"},
		"expanding":          {expanding, "exceed the limit"},
		"descending":         {rowtest.NewBatch("c", "b"), "out of order"},
		"duplicate":          {rowtest.NewBatch("b", "b"), "out of order"},
		"below start":        {rowtest.NewBatch("a", "b"), "below"},
		"at end":             {rowtest.NewBatch("b", "d"), "above"},
	} {
		_, err := test.batch.Validate([]byte("b"), []byte("d"))
		require.ErrorContains(t, err, test.message, name)
	}
}

// A batch that passes Validate must be safe for every other method.
func FuzzValidatedBatch(f *testing.F) {
	f.Add([]byte(rowtest.NewBatch("a", "b", "c")), []byte("b"))
	f.Add([]byte(rowtest.NewBatch("\x00", "\x01")), []byte{})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01}, []byte("a"))
	f.Fuzz(func(t *testing.T, data, boundary []byte) {
		batch := rowcodec.Batch(data)
		span, err := batch.Validate(nil, rowcodec.MaxRow)
		if err != nil {
			return
		}
		require.Equal(t, batch.MeasureRows(), span)
		below := batch.Select(func(row []byte) bool { return bytes.Compare(row, boundary) < 0 })
		rest := batch.Select(func(row []byte) bool { return bytes.Compare(row, boundary) >= 0 })
		_, err = below.Validate(nil, boundary)
		require.True(t, len(below) == 0 || err == nil)
		_, err = rest.Validate(boundary, rowcodec.MaxRow)
		require.True(t, len(rest) == 0 || err == nil)
		withoutBelow, _ := batch.Exclude(below)
		withoutRest, _ := batch.Exclude(rest)
		require.True(t, bytes.Equal(rest, withoutBelow))
		require.True(t, bytes.Equal(below, withoutRest))
	})
}

func TestSelectAllocatesItsResultOnce(t *testing.T) {
	var batch rowcodec.Batch
	for row := range byte(60) {
		batch = batch.Append(nil, []byte{row}, rowcodec.Mutations{}.Append(rowcodec.Mutation{Operation: rowcodec.OperationSet, Value: make([]byte, 4096)}))
	}
	// The other allocations hold row keys.
	require.LessOrEqual(t, testing.AllocsPerRun(100, func() { batch.Select(func([]byte) bool { return true }) }), 6.0)
}

func TestAppendMutationEqualsAppend(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		mutation := rowcodec.Mutation{
			Operation: rowcodec.OperationSet,
			Column:    make([]byte, rapid.IntRange(1, 255).Draw(t, "column length")), Value: make([]byte, rapid.IntRange(0, 20_000).Draw(t, "value length")),
		}
		previousRow, row := []byte("row-a"), []byte("row-b")
		expected := rowtest.NewBatch("row-a").Append(previousRow, row, rowcodec.Mutations(nil).Append(mutation))
		require.Equal(t, expected, rowtest.NewBatch("row-a").AppendMutation(previousRow, row, mutation))
	})
}
