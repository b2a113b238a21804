package mvcc

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/proto/pb"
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

// After any partial releases and a split, the stored records of each side hold
// exactly its rows that are still locked, and each released row has its effects.
func TestLockRecordsFollowPartialReleasesAndSplit(t *testing.T) {
	t.Parallel()
	observed := []*pb.ObservedColumn{{Observer: "o", Column: []byte("c")}}
	end := []byte("\xff\xff\xff\xff")
	rapid.Check(t, func(t *rapid.T) {
		m := newModelledEngine(t)
		rows := rowsGenerator.Filter(func(rows []string) bool { return len(rows) > 0 }).Draw(t, "rows")
		m.write(func(writer *Writer) {
			writer.AddLock(NewLock(&pb.LockRecord{StartTimestamp: 1, PrimaryRow: []byte("primary"), Rows: newBatch(rows...)}))
		})
		locked := rows
		for range rapid.IntRange(0, 3).Draw(t, "release count") {
			command := &pb.ReleaseCommand{StartTimestamp: 1, CommitTimestamp: 2, Start: generateText(0).Draw(t, "start"), End: generateText(0).Draw(t, "end")}
			m.write(func(writer *Writer) { writer.ReleaseLocks(command, observed) })
			locked = filterRows(locked, func(row string) bool { return row < string(command.Start) || row >= string(command.End) })
		}
		boundary := generateText(0).Draw(t, "boundary")
		m.write(func(writer *Writer) { writer.SplitLocks(boundary) })

		index, _ := slices.BinarySearch(locked, string(boundary))
		left, err := LoadLocks(m.engine, nil, boundary)
		require.NoError(t, err)
		right, err := LoadLocks(m.engine, boundary, end)
		require.NoError(t, err)
		require.Equal(t, locked[:index], listLockedRows(m.locks))
		require.Equal(t, locked[:index], listLockedRows(left))
		require.Equal(t, locked[index:], listLockedRows(right))

		var expectedNotifications []Notification
		reader, err := NewReader(m.engine, nil, end)
		require.NoError(t, err)
		for _, row := range rows {
			expected := &pb.Cell{}
			if !slices.Contains(locked, row) {
				expected = &pb.Cell{Value: []byte(row), Timestamp: 2}
				expectedNotifications = append(expectedNotifications, Notification{Observer: "o", Row: []byte(row), Timestamp: 2})
			}
			require.True(t, expected.EqualVT(reader.Get(FamilyCell, []byte(row), []byte("c"), 2)), "row %q", row)
		}
		require.NoError(t, reader.Close())
		notifications, err := LoadNotifications(m.engine, nil, end)
		require.NoError(t, err)
		require.Equal(t, expectedNotifications, notifications)
	})
}

func TestOnlyWritesToObservedCellsNotify(t *testing.T) {
	column := &pb.ObservedColumn{TablePrefix: []byte("t:"), Column: []byte("c")}
	for operation, expected := range map[Operation]bool{OperationSet: true, OperationDelete: true, OperationNotify: true, OperationAdd: false} {
		require.Equal(t, expected, IsObserved(column, []byte("t:a"), Mutation{Operation: operation, Column: []byte("c")}))
	}
	require.False(t, IsObserved(column, []byte("tt:a"), Mutation{Operation: OperationSet, Column: []byte("c")}))
	require.False(t, IsObserved(column, []byte("t:a"), Mutation{Operation: OperationSet, Column: []byte("cc")}))
}
