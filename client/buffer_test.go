package client

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
)

func TestVisitPrefixesMatchesStableSortByPrefix(t *testing.T) {
	anyRow := rapid.StringMatching(`(a{12}|a{13}|a{14}|a{30})?[\x00\x01abé]{0,5}`)
	rapid.Check(t, func(t *rapid.T) {
		var buffer writeBuffer
		for range rapid.IntRange(1, 500).Draw(t, "write count") {
			buffer.appendWrite(rowcodec.OperationDelete, Key{Table: "t", Row: anyRow.Draw(t, "row"), Column: "c"}, nil)
		}
		expected := slices.Clone(buffer.writes)
		slices.SortStableFunc(expected, func(first, second write) int {
			return cmp.Or(bytes.Compare(buffer.getPrefix(first.prefixOffset), buffer.getPrefix(second.prefixOffset)), cmp.Compare(min(first.suffixLength, 1), min(second.suffixLength, 1)))
		})
		var actual []write
		buffer.visitPrefixes(func(items []sortItem) { actual = buffer.appendPrefixWrites(actual, items) })
		require.Equal(t, expected, actual)
	})
}

func TestWritesSurviveTheMoveToARecycledLargeBuffer(t *testing.T) {
	for round := range 3 {
		buffer, value := new(writeBuffer), bytes.Repeat([]byte{byte(round)}, 1000)
		var expected rowcodec.Batch
		var previousRow []byte
		const rowCount = 1000
		for index := range rowCount {
			buffer.appendWrite(rowcodec.OperationSet, Key{Table: "t", Row: fmt.Sprintf("%04d", rowCount-1-index), Column: "c"}, value)
			row := fmt.Appendf(nil, "t:%04d", index)
			mutations := rowcodec.Mutations(nil).Append(rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte("c"), Value: value})
			expected, previousRow = expected.Append(previousRow, row, mutations), row
		}
		encoded, err := buffer.encode()
		require.NoError(t, err)
		actual := buildDecodedBatch(t, encoded, 0, rowCount)
		require.LessOrEqual(t, len(actual), encoded.countBytes(0, rowCount))
		buffer.release()
		require.True(t, bytes.Equal(expected, actual))
	}
}

// BenchmarkEncode writes 30,000 rows in ascending runs that share a long prefix.
func BenchmarkEncode(b *testing.B) {
	const writeCount = 30_000
	for _, runLength := range []int{1, 4, 30} {
		b.Run(fmt.Sprint("run-", runLength), func(b *testing.B) {
			random, keys := rand.New(rand.NewPCG(1, 2)), make([]Key, writeCount)
			var host uint32
			for index := range keys {
				if index%runLength == 0 {
					host = random.Uint32()
				}
				keys[index] = Key{Table: "t", Row: fmt.Sprintf("com.%x.www/%060d", host, index), Column: "c"}
			}
			value := make([]byte, 16)
			for b.Loop() {
				buffer := writeBufferPool.Get().(*writeBuffer)
				for _, key := range keys {
					buffer.appendWrite(rowcodec.OperationSet, key, value)
				}
				encoded, err := buffer.encode()
				require.NoError(b, err)
				encoded.buildBatch(0, writeCount)
				buffer.release()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/writeCount, "ns/write")
		})
	}
}

func TestPrimariesOfLargeTransactionsAreSpreadOverWrittenCells(t *testing.T) {
	primaryIndexes := map[int]bool{}
	for range 20 {
		buffer := new(writeBuffer)
		for index := range 200 {
			operation := []rowcodec.Operation{rowcodec.OperationAdd, rowcodec.OperationSet}[index%2]
			buffer.appendWrite(operation, Key{Table: "t", Row: fmt.Sprintf("%03d", index), Column: "c"}, rowcodec.Vector{1}.AppendEncoded(nil))
		}
		encoded, err := buffer.encode()
		require.NoError(t, err)
		require.Equal(t, 1, encoded.primaryIndex%2, "the primary row has a written cell")
		primaryIndexes[encoded.primaryIndex] = true
	}
	require.Greater(t, len(primaryIndexes), 1)
}

func TestLargeArenaHasLittleUnusedCapacity(t *testing.T) {
	buffer, value := new(writeBuffer), make([]byte, 1<<20)
	for len(buffer.arena) < 70<<20 {
		buffer.appendWrite(rowcodec.OperationSet, Key{Table: "t", Row: "r", Column: "c"}, value)
		if len(buffer.arena) > 48<<20 {
			require.Less(t, cap(buffer.arena), len(buffer.arena)/3*4)
		}
	}
}
