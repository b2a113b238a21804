package mvcc

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/rowtest"
)

func listLockedRows(table LockTable) []string {
	rows := []string{}
	for _, locks := range table {
		for _, lock := range locks {
			for row := range lock.Rows.All() {
				rows = append(rows, string(row))
			}
		}
	}
	slices.Sort(rows)
	return rows
}

// After any partial releases and a split, the checkpoints of each side hold
// exactly its rows that are still locked, and each released row has its effects.
func TestLockRecordsFollowPartialReleasesAndSplit(t *testing.T) {
	t.Parallel()
	observed := []*pb.ObservedColumn{{Observer: "o", Column: []byte("c")}}
	end := []byte("\xff\xff\xff\xff")
	rapid.Check(t, func(t *rapid.T) {
		m := newModelledEngine(t)
		rows := rowtest.RowsGenerator.Filter(func(rows []string) bool { return len(rows) > 0 }).Draw(t, "rows")
		m.write(func(writer *Writer) {
			writer.Locks.Add(NewLock(&pb.LockRecord{StartTimestamp: 1, PrimaryRow: []byte("primary"), Rows: rowtest.NewBatch(rows...)}))
		})
		locked := rows
		for range rapid.IntRange(0, 3).Draw(t, "release count") {
			command := &pb.ReleaseCommand{StartTimestamp: 1, CommitTimestamp: 2, Start: generateText(0).Draw(t, "start"), End: generateText(0).Draw(t, "end")}
			m.write(func(writer *Writer) { writer.ReleaseLocks(command, observed) })
			locked = rowtest.FilterRows(locked, func(row string) bool { return row < string(command.Start) || row >= string(command.End) })
		}
		boundary := generateText(0).Draw(t, "boundary")
		left := NewWriter(m.tree, m.writer.GetCheckpoint(&pb.ShardState{Shard: &pb.ShardDescriptor{End: boundary}}))
		right := NewWriter(m.tree, m.writer.GetCheckpoint(&pb.ShardState{Shard: &pb.ShardDescriptor{Start: boundary, End: end}}))
		index, _ := slices.BinarySearch(locked, string(boundary))
		require.Equal(t, locked[:index], listLockedRows(left.Locks))
		require.Equal(t, locked[index:], listLockedRows(right.Locks))

		expectedNotifications := []Notification{}
		view := m.tree.OpenView()
		defer view.Close()
		reader := NewReader(view, nil, end)
		for _, row := range rows {
			expected := &pb.Cell{}
			if !slices.Contains(locked, row) {
				expected = &pb.Cell{Value: []byte(row), Timestamp: 2}
				expectedNotifications = append(expectedNotifications, Notification{Observer: "o", Row: []byte(row), Timestamp: 2})
			}
			require.True(t, expected.EqualVT(reader.Get(rowcodec.FamilyCell, []byte(row), []byte("c"), 2)), "row %q", row)
		}
		require.NoError(t, reader.Close())
		index, _ = slices.BinarySearchFunc(expectedNotifications, boundary, func(n Notification, row []byte) int { return bytes.Compare(n.Row, row) })
		require.Equal(t, expectedNotifications[:index], left.ListNotifications())
		require.Equal(t, expectedNotifications[index:], right.ListNotifications())
	})
}

func TestOnlyWritesToObservedCellsNotify(t *testing.T) {
	column := &pb.ObservedColumn{TablePrefix: []byte("t:"), Column: []byte("c")}
	for operation, expected := range map[rowcodec.Operation]bool{rowcodec.OperationSet: true, rowcodec.OperationDelete: true, rowcodec.OperationNotify: true, rowcodec.OperationAdd: false, rowcodec.OperationReadLock: false} {
		require.Equal(t, expected, IsObserved(column, []byte("t:a"), rowcodec.Mutation{Operation: operation, Column: []byte("c")}))
	}
	require.False(t, IsObserved(column, []byte("tt:a"), rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte("c")}))
	require.False(t, IsObserved(column, []byte("t:a"), rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte("cc")}))
}
