package client

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// writeTarget identifies the writes that replace or combine with each other.
type writeTarget struct {
	row, column string
	kind        rowcodec.Operation
}

type modelWrite struct {
	writeTarget
	operation rowcodec.Operation
	value     string
}

// writeModel applies writes one row at a time.
type writeModel map[writeTarget]modelWrite

func (m writeModel) applyWrite(operation rowcodec.Operation, key Key, value []byte) {
	target := writeTarget{string(rowcodec.EncodeRowKey(key.Table, key.Row)), key.Column, operation.GetTargetKind()}
	if operation == rowcodec.OperationAdd {
		if value = rowcodec.Vector(nil).AddEncoded([]byte(m[target].value)).AddEncoded(value).AppendEncoded(nil); len(value) == 0 {
			delete(m, target)
			return
		}
	}
	m[target] = modelWrite{target, operation, string(value)}
}

func (m writeModel) listWrites() []modelWrite {
	return slices.SortedFunc(maps.Values(m), func(first, second modelWrite) int {
		return cmp.Or(strings.Compare(first.row, second.row), strings.Compare(first.column, second.column), cmp.Compare(first.kind, second.kind))
	})
}

func buildDecodedBatch(t require.TestingT, encoded *encodedRows, low, high int) rowcodec.Batch {
	var request pb.PrewriteRequest
	request.Rows, request.CompressedRows = encoded.buildBatch(low, high)
	batch, err := rowcodec.DecodeRows(&request)
	require.NoError(t, err)
	return batch
}

// The rows have prefixes around the digit boundaries of the sort, with and without a byte 0. Reads sort
// the buffer between the writes, and the batch is cut at arbitrary rows, also inside one prefix.
func TestCutBatchesEqualRowByRowWrites(t *testing.T) {
	anyRow := rapid.StringMatching(`(a{3}|a{5}|a{6}|a{11}|a{13}|a{30}|a{140})?[\x00\x01ab]{0,2}(\x00(b{140})?[\x00ab]{0,2})?`)
	anyOperation := rapid.SampledFrom([]rowcodec.Operation{
		rowcodec.OperationSet, rowcodec.OperationDelete, rowcodec.OperationAdd, rowcodec.OperationAdd, rowcodec.OperationNotify, rowcodec.OperationReadLock,
	})
	rapid.Check(t, func(t *rapid.T) {
		buffer, model := writeBufferPool.Get().(*writeBuffer), writeModel{}
		defer buffer.release()
		rows := rapid.SliceOfN(anyRow, 1, 100).Draw(t, "rows")
		for range rapid.IntRange(1, 400).Draw(t, "write count") {
			key := Key{Table: rapid.SampledFrom([]string{"t", "tt"}).Draw(t, "table"), Row: rapid.SampledFrom(rows).Draw(t, "row"), Column: rapid.SampledFrom([]string{"a", strings.Repeat("b", 200)}).Draw(t, "column")}
			var value []byte
			operation := anyOperation.Draw(t, "operation")
			switch operation {
			case rowcodec.OperationAdd:
				value = rowcodec.Vector(rapid.SliceOfN(rapid.SampledFrom([]int64{-60, -1, 0, 1, 60}), 0, 2).Draw(t, "deltas")).AppendEncoded(nil)
			case rowcodec.OperationSet:
				value = []byte(strings.Repeat("v", rapid.IntRange(0, 200).Draw(t, "value length")))
			}
			buffer.appendWrite(operation, key, value)
			model.applyWrite(operation, key, value)
			if rapid.IntRange(0, 40).Draw(t, "read") == 20 {
				buffer.listWritesFrom(nil, nil)
			}
		}
		encoded, err := buffer.encode()
		require.NoError(t, err)
		var actual []modelWrite
		for low, high := 0, 0; low < len(encoded.bounds); low = high {
			high = rapid.IntRange(low+1, len(encoded.bounds)).Draw(t, "cut")
			batch := buildDecodedBatch(t, encoded, low, high)
			require.LessOrEqual(t, len(batch), encoded.countBytes(low, high))
			span, err := batch.Validate(nil, rowcodec.MaxRow)
			require.NoError(t, err)
			require.Equal(t, rowcodec.RowSpan{FirstRow: encoded.GetRow(low), LastRow: encoded.GetRow(high - 1), RowCount: high - low}, span)
			for row, mutations := range batch.All() {
				for mutation := range mutations.All() {
					target := writeTarget{string(row), string(mutation.Column), mutation.Operation.GetTargetKind()}
					actual = append(actual, modelWrite{target, mutation.Operation, string(mutation.Value)})
				}
			}
		}
		require.Equal(t, model.listWrites(), actual)
	})
}
