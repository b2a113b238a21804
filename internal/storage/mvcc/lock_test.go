package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/rowtest"
)

func TestPartitionSplitsLockByRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rows := rowtest.RowsGenerator.Filter(func(rows []string) bool { return len(rows) > 0 }).Draw(t, "rows")
		start, end := generateText(0).Draw(t, "start"), generateText(0).Draw(t, "end")
		lock := NewLock(&pb.LockRecord{StartTimestamp: 1, Bound: 2, PrimaryRow: []byte("p"), Rows: rowtest.NewBatch(rows...)})
		inside, outside := lock.Partition(start, end)
		for isInside, part := range map[bool]*Lock{true: inside, false: outside} {
			expected := rowtest.FilterRows(rows, func(row string) bool { return (string(start) <= row && row < string(end)) == isInside })
			if len(expected) == 0 {
				require.Nil(t, part)
				continue
			}
			require.Equal(t, &Lock{
				StartTimestamp: 1, Bound: 2, PrimaryRow: []byte("p"), Rows: rowtest.NewBatch(expected...),
				RowSpan: rowcodec.RowSpan{FirstRow: []byte(expected[0]), LastRow: []byte(expected[len(expected)-1]), RowCount: len(expected)},
			}, part)
		}
	})
}
