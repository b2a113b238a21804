package client_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
)

// The sizes exceed those of one prewrite, one get, one scan page and one response.
func TestLargeTransactionIsReadBackInPages(t *testing.T) {
	t.Parallel()
	const rowCount, valueLength = 10_000, 700
	c, ctx := startClient(t), t.Context()
	require.NoError(t, c.Split(ctx, "t", "09000"))
	getValue := func(key client.Key) []byte { return bytes.Repeat([]byte(key.Row), valueLength/len(key.Row)) }
	var keys []client.Key
	for index := range rowCount {
		keys = append(keys, newKey(fmt.Sprintf("%05d", index)))
	}
	_, err := commitWrites(t, c, func(transaction client.ReadWriter) {
		// A first row without a cell moves the primary row off index 0.
		transaction.Add(newKey(""), 1)
		for _, key := range slices.Backward(keys) {
			transaction.Set(key, getValue(key))
		}
	})
	require.NoError(t, err)

	snapshot, err := c.NewSnapshot(ctx)
	require.NoError(t, err)
	fetched, err := snapshot.BatchGet(ctx, keys)
	require.NoError(t, err)
	for _, cells := range [][]client.Cell{fetched, collectResults(t, snapshot.Scan(ctx, client.Range{Table: "t"}))} {
		require.Len(t, cells, rowCount)
		for index, cell := range cells {
			require.True(t, cell.Key == keys[index] && bytes.Equal(cell.Value, getValue(cell.Key)), "cell %d is %s", index, cell.Key)
		}
	}
	require.Len(t, collectResults(t, snapshot.Scan(ctx, client.Range{Table: "t", Limit: rowCount - 1})), rowCount-1)
}

func TestListRangesCoversTableOnce(t *testing.T) {
	t.Parallel()
	c, ctx := startClient(t), t.Context()
	for _, boundary := range []client.Key{{Table: "s", Row: "x"}, {Table: "t"}, {Table: "t", Row: "b"}, {Table: "t", Row: "m"}, {Table: "t_", Row: "a"}} {
		require.NoError(t, c.Split(ctx, boundary.Table, boundary.Row))
	}
	expected := []client.Range{{Table: "t", End: "b"}, {Table: "t", Start: "b", End: "m"}, {Table: "t", Start: "m"}}
	// The coordinator learns of a split from the next heartbeat.
	require.Eventually(t, func() bool {
		ranges, err := c.ListRanges(ctx, "t")
		return err == nil && slices.Equal(expected, ranges)
	}, testTimeout, pollInterval)
}

func TestNewPrefixRangeEndsAfterPrefix(t *testing.T) {
	for prefix, end := range map[string]string{"": "", "a": "b", "a\xff\xff": "b", "\xff": "", "a\x00": "a\x01"} {
		require.Equal(t, client.Range{Table: "t", Start: prefix, End: end}, client.NewPrefixRange("t", prefix))
	}
}

func TestUnreadableTimestampsAreRefused(t *testing.T) {
	t.Parallel()
	c, ctx := startClient(t), t.Context()
	now, err := c.AllocateTimestamp(ctx)
	require.NoError(t, err)
	_, err = c.NewSnapshotAt(ctx, 2*now)
	require.ErrorIs(t, err, client.ErrFutureTimestamp)
	_, err = c.View(ctx, 2*now, func(client.Reader) error { return nil })
	require.ErrorIs(t, err, client.ErrFutureTimestamp)
	_, err = c.NewSnapshotAt(ctx, 0)
	require.ErrorIs(t, err, client.ErrSnapshotTooOld)
}

func TestTimestampIsDecimalStringInJSON(t *testing.T) {
	const timestamp = client.Timestamp(1<<63 + 1)
	encoded, err := json.Marshal(timestamp)
	require.NoError(t, err)
	require.JSONEq(t, `"9223372036854775809"`, string(encoded))
	var decoded client.Timestamp
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	require.Equal(t, timestamp, decoded)
	_, err = client.ParseTimestamp("-1")
	require.EqualError(t, err, `timestamp "-1" is not an unsigned 64-bit decimal integer`)
}

func TestOversizedBatchGetIsRefused(t *testing.T) {
	t.Parallel()
	c := startClient(t)
	const valueLength = 8 << 20
	_, err := commitWrites(t, c, func(transaction client.ReadWriter) { transaction.Set(newKey("large"), make([]byte, valueLength)) })
	require.NoError(t, err)
	_, err = beginTransaction(t, c).BatchGet(t.Context(), slices.Repeat([]client.Key{newKey("large")}, client.MaxBatchReadBytes/valueLength+1))
	require.ErrorIs(t, err, client.ErrTooLarge)
}
