package mvcc

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/proto/pb"
)

// The rows share prefixes with escaped bytes, and their columns are in any order of families.
func TestCommitOfBatchesWritesTheKeyOfEachMutation(t *testing.T) {
	t.Parallel()
	rowGenerator := rapid.SliceOfN(rapid.ByteRange(0, 2), 1, 6)
	rapid.Check(t, func(t *rapid.T) {
		m := newModelledEngine(t)
		var expected, actual [][]byte
		for timestamp := uint64(1); timestamp <= 3; timestamp++ {
			var batch rowcodec.Batch
			var previousRow []byte
			rows := rapid.SliceOfN(rowGenerator, 1, 60).Draw(t, "rows")
			for _, row := range slices.CompactFunc(slices.SortedFunc(slices.Values(rows), bytes.Compare), bytes.Equal) {
				var mutations rowcodec.Mutations
				for column := range rapid.ByteRange(1, 3).Draw(t, "column count") {
					mutation := rowcodec.Mutation{Operation: rowcodec.Operation(rapid.ByteRange(byte(rowcodec.OperationSet), byte(rowcodec.OperationReadLock)).Draw(t, "operation")), Column: []byte{column}}
					versionType := versionTypes[mutation.Operation]
					mutations = mutations.Append(mutation)
					expected = append(expected, appendVersion(appendColumnPrefix(nil, row, versionType.family, mutation.Column), timestamp, versionType.kind))
				}
				batch, previousRow = batch.Append(previousRow, row, mutations), row
			}
			m.writer.CommitWrite(&pb.WriteCommand{Rows: batch, CommitTimestamp: timestamp}, nil)
		}
		m.tree.Publish()
		view := m.tree.OpenView()
		defer view.Close()
		require.NoError(t, view.Visit(lsm.IteratorOptions{}, func(key, _ []byte) error {
			actual = append(actual, bytes.Clone(key))
			return nil
		}))
		slices.SortFunc(expected, bytes.Compare)
		require.Equal(t, expected, actual)
	})
}
