package client_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
)

func TestScanChangesYieldsFirstAndLastWriteAndNetDelta(t *testing.T) {
	t.Parallel()
	c := startClient(t)
	commit := func(write func(client.ReadWriter)) client.Timestamp {
		timestamp, err := commitWrites(t, c, write)
		require.NoError(t, err)
		return timestamp
	}
	otherColumn := client.Key{Table: "t", Row: "a", Column: "d"}
	since := commit(func(w client.ReadWriter) {
		w.Set(newKey("unchanged"), []byte("0"))
		w.Add(newKey("a"), 100)
	})
	for _, value := range []string{"1", "2", "3"} {
		commit(func(w client.ReadWriter) {
			w.Set(newKey("a"), []byte(value))
			w.Add(newKey("a"), 1, -2)
			w.Add(newKey("zero"), 1)
		})
	}
	until := commit(func(w client.ReadWriter) {
		w.Delete(otherColumn)
		w.Add(newKey("b"), 7)
		w.Add(newKey("zero"), -3)
	})
	commit(func(w client.ReadWriter) { w.Delete(newKey("a")) })

	snapshot, err := c.NewSnapshotAt(t.Context(), until)
	require.NoError(t, err)
	deletion := client.Write{Value: []byte{}, IsDelete: true}
	expected := []client.Change{
		{Key: newKey("a"), First: client.Write{Value: []byte("1")}, Last: client.Write{Value: []byte("3")}},
		{Key: otherColumn, First: deletion, Last: deletion},
		{Key: newKey("a"), Delta: []int64{3, -6}},
		{Key: newKey("b"), Delta: []int64{7}},
	}
	require.Equal(t, expected, collectResults(t, snapshot.ScanChanges(t.Context(), client.Range{Table: "t"}, since)))
	require.Equal(t, expected[1:2], collectResults(t, snapshot.ScanChanges(t.Context(), client.Range{Table: "t", Column: "d"}, since)))
	require.Equal(t, expected[3:], collectResults(t, snapshot.ScanChanges(t.Context(), client.Range{Table: "t", Start: "b"}, since)))
	require.Empty(t, collectResults(t, snapshot.ScanChanges(t.Context(), client.Range{Table: "t"}, until)))
	for invalidSince, expectedError := range map[client.Timestamp]error{0: client.ErrSnapshotTooOld, until + 1: client.ErrFutureTimestamp} {
		var lastError error
		for _, lastError = range snapshot.ScanChanges(t.Context(), client.Range{Table: "t"}, invalidSince) {
		}
		require.ErrorIs(t, lastError, expectedError)
	}
}

// There are more shards than the scan reads ahead.
func TestScanChangesIsOrderedAndReportsCancellation(t *testing.T) {
	t.Parallel()
	c := startClient(t)
	var expected []string
	for index := range 12 {
		expected = append(expected, fmt.Sprintf("%02d", index))
		require.NoError(t, c.Split(t.Context(), "t", expected[index]))
	}
	since, err := c.AllocateTimestamp(t.Context())
	require.NoError(t, err)
	_, err = commitWrites(t, c, func(w client.ReadWriter) {
		for _, row := range expected {
			w.Add(newKey(row), 1)
		}
	})
	require.NoError(t, err)
	snapshot, err := c.NewSnapshot(t.Context())
	require.NoError(t, err)
	var rows []string
	for _, change := range collectResults(t, snapshot.ScanChanges(t.Context(), client.Range{Table: "t"}, since)) {
		rows = append(rows, change.Row)
	}
	require.Equal(t, expected, rows)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, err = range snapshot.ScanChanges(ctx, client.Range{Table: "t"}, since) {
		cancel()
	}
	require.ErrorIs(t, err, context.Canceled)
}

// One shard has more pages than the scan reads ahead, of rows whose sizes differ, and
// splits during the scan.
func TestScanChangePagesCoversEachRowOnceInOrder(t *testing.T) {
	t.Parallel()
	c := startClient(t)
	since, err := c.AllocateTimestamp(t.Context())
	require.NoError(t, err)
	const rowCount, transactionCount = 6000, 4
	formatRow := func(index int) string { return fmt.Sprintf("\x01%03d\x00\x01%d", index/10, index%10) }
	for first := range transactionCount {
		_, err = commitWrites(t, c, func(w client.ReadWriter) {
			for index := first; index < rowCount; index += transactionCount {
				w.Set(newKey(formatRow(index)), make([]byte, []int{500, 4000, 1000}[index*3/rowCount]))
			}
		})
		require.NoError(t, err)
	}
	snapshot, err := c.NewSnapshot(t.Context())
	require.NoError(t, err)
	nextIndex, pageCount := 0, 0
	for page, err := range snapshot.ScanChangePages(t.Context(), client.Range{Table: "t"}, since) {
		require.NoError(t, err)
		for row := range page.All() {
			require.Equal(t, formatRow(nextIndex), string(row))
			nextIndex++
		}
		if pageCount++; pageCount == 1 {
			require.NoError(t, c.Split(t.Context(), "t", formatRow(rowCount*9/10+1)))
		}
	}
	require.Equal(t, rowCount, nextIndex)
	require.Greater(t, pageCount, 20)
}

func TestScanChangesFollowsSplitThatClientHasNotSeen(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	c := cluster.NewClient()
	since, err := c.AllocateTimestamp(t.Context())
	require.NoError(t, err)
	_, err = commitWrites(t, c, func(w client.ReadWriter) {
		w.Add(newKey("a"), 1)
		w.Add(newKey("z"), 1)
	})
	require.NoError(t, err)
	snapshot, err := c.NewSnapshot(t.Context())
	require.NoError(t, err)
	require.Len(t, collectResults(t, snapshot.ScanChanges(t.Context(), client.Range{Table: "t"}, since)), 2)
	require.NoError(t, cluster.NewClient().Split(t.Context(), "t", "m"))
	require.Len(t, collectResults(t, snapshot.ScanChanges(t.Context(), client.Range{Table: "t"}, since)), 2)
}
