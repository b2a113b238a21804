package mvcc

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
)

func TestFindNewestCellEqualsGetUnlessItNeedsAnotherReadOrALargeCopy(t *testing.T) {
	t.Parallel()
	m, row, sourceColumn := newModelledEngine(t), []byte("row"), []byte("source")
	commitCell := func(operation rowcodec.Operation, column string, value []byte) {
		m.commitMutation(string(row), rowcodec.Mutation{Operation: operation, Column: []byte(column), Value: value})
	}
	for _, column := range []string{"old copy", "current copy"} {
		commitCell(rowcodec.OperationSet, "source", []byte("value of "+column))
		commitCell(rowcodec.OperationCopy, column, rowcodec.NewReference("source", m.lastTimestamp))
	}
	commitCell(rowcodec.OperationSet, "small", []byte("value"))
	commitCell(rowcodec.OperationSet, "large", make([]byte, maxFoundValueBytes+1))
	commitCell(rowcodec.OperationSet, "deleted", []byte("value"))
	commitCell(rowcodec.OperationDelete, "deleted", nil)
	m.read(nil, func(reader *Reader) {
		known := reader.GetVersion(row, sourceColumn, math.MaxUint64)
		known.Value = bytes.Clone(known.Value)
		for _, column := range []string{"current copy", "small", "deleted", "absent"} {
			require.Equal(t, reader.Get(rowcodec.FamilyCell, row, []byte(column), math.MaxUint64), reader.FindNewestCell(row, []byte(column), sourceColumn, known), column)
		}
		for _, column := range []string{"old copy", "large"} {
			require.Nil(t, reader.FindNewestCell(row, []byte(column), sourceColumn, known), column)
		}
	})
}
