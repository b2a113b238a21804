package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
)

func TestSecondOverlappingWriterOfCellLoses(t *testing.T) {
	t.Parallel()
	c := startClient(t)
	set := func(transaction client.ReadWriter, key client.Key) { transaction.Set(key, nil) }
	add := func(transaction client.ReadWriter, key client.Key) { transaction.Add(key, 1) }
	setOtherColumn := func(transaction client.ReadWriter, key client.Key) {
		key.Column = "other"
		transaction.Set(key, nil)
	}
	for name, test := range map[string]struct {
		first, second func(client.ReadWriter, client.Key)
		isConflict    bool
	}{
		"set and set":       {set, set, true},
		"set and delete":    {set, client.ReadWriter.Delete, true},
		"delete and set":    {client.ReadWriter.Delete, set, true},
		"add and add":       {add, add, false},
		"set and add":       {set, add, false},
		"add and set":       {add, set, false},
		"set and notify":    {set, client.ReadWriter.Notify, false},
		"different columns": {set, setOtherColumn, false},
	} {
		key := newKey(name)
		first, second := beginTransaction(t, c), beginTransaction(t, c)
		test.first(first, key)
		test.second(second, key)
		_, err := first.Commit(t.Context())
		require.NoError(t, err, name)
		if _, err = second.Commit(t.Context()); !test.isConflict {
			require.NoError(t, err, name)
			continue
		}
		var conflict *client.ConflictError
		require.ErrorAs(t, err, &conflict, name)
		require.Equal(t, []client.Key{key}, conflict.Keys)
		require.EqualError(t, err, `transaction conflict on [t/"`+name+`"/"c"]: another transaction committed after it started`)
		require.True(t, client.IsTransient(err))
	}
}

func TestUpdateLosesNoConcurrentWrite(t *testing.T) {
	t.Parallel()
	const writerCount, updateCount = 6, 10
	c, ctx := startClient(t), t.Context()
	require.NoError(t, c.Split(ctx, "t", "m"))
	keys := []client.Key{newKey("a"), newKey("z")}
	var writers errgroup.Group
	writers.SetLimit(writerCount)
	for range writerCount * updateCount {
		writers.Go(func() error {
			_, err := c.Update(ctx, func(transaction client.ReadWriter) error {
				cells, err := transaction.BatchGet(ctx, keys)
				for _, cell := range cells {
					transaction.Set(cell.Key, append(cell.Value, '!'))
				}
				transaction.Add(newKey("count"), 1)
				return err
			})
			return err
		})
	}
	require.NoError(t, writers.Wait())
	reader := beginTransaction(t, c)
	for _, key := range keys {
		cell, err := reader.Get(ctx, key)
		require.NoError(t, err)
		require.Len(t, cell.Value, writerCount*updateCount)
	}
	counter, err := reader.Sum(ctx, newKey("count"))
	require.NoError(t, err)
	require.Equal(t, []int64{writerCount * updateCount}, counter.Values)
	require.Zero(t, counter.GetValue(1))
}

func TestTransactionEndings(t *testing.T) {
	t.Parallel()
	c, ctx := startClient(t), t.Context()
	errUpdate := errors.New("update failed")
	_, err := c.Update(ctx, func(transaction client.ReadWriter) error {
		transaction.Set(newKey("a"), nil)
		return errUpdate
	})
	require.ErrorIs(t, err, errUpdate)

	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	transaction := beginTransaction(t, c)
	transaction.Set(newKey("b"), nil)
	// A response can win the race against the cancellation.
	_, commitError := transaction.Commit(cancelled)
	if undetermined, isUndetermined := errors.AsType[*client.UndeterminedError](commitError); isUndetermined {
		_, commitError = undetermined.Settle(ctx)
	}

	readOnly := beginTransaction(t, c)
	cells, err := readOnly.BatchGet(ctx, []client.Key{newKey("a"), newKey("b")})
	require.NoError(t, err)
	require.False(t, cells[0].Exists)
	require.Equal(t, commitError == nil, cells[1].Exists)
	timestamp, err := readOnly.Commit(ctx)
	require.NoError(t, err)
	require.Equal(t, readOnly.StartTimestamp(), timestamp)
	_, err = readOnly.Commit(ctx)
	require.EqualError(t, err, "transaction has already finished")

	require.NoError(t, c.Close())
	_, err = c.Begin(ctx)
	require.ErrorContains(t, err, "closed")
}

func TestInvalidKeyFailsReadsAndWholeCommit(t *testing.T) {
	t.Parallel()
	c, ctx := startClient(t), t.Context()
	for message, key := range map[string]client.Key{
		`table "" is not 1 to 32 characters`:    {Column: "c"},
		`table "a:b" is not 1 to 32 characters`: {Table: "a:b", Column: "c"},
		`table "T" is not`:                      {Table: "T", Column: "c"},
		`tt" is not 1 to 32 characters`:         {Table: strings.Repeat("t", client.MaxTableLength+1), Column: "c"},
		"has 16385 bytes; the limit is 16384":   newKey(strings.Repeat("r", client.MaxRowLength+1)),
		"has 0 bytes; it must have 1 to 255":    {Table: "t"},
		"has 256 bytes; it must have 1 to 255":  {Table: "t", Column: strings.Repeat("c", client.MaxColumnLength+1)},
	} {
		_, commitError := commitWrites(t, c, func(transaction client.ReadWriter) {
			transaction.Set(newKey("before"), nil)
			transaction.Set(key, nil)
			transaction.Set(newKey("after"), nil)
		})
		_, getError := beginTransaction(t, c).Get(ctx, key)
		for _, err := range []error{commitError, getError} {
			require.ErrorIs(t, err, client.ErrInvalidKey)
			require.ErrorContains(t, err, message)
			require.False(t, client.IsTransient(err))
		}
	}
	require.Empty(t, collectResults(t, beginTransaction(t, c).Scan(ctx, client.Range{Table: "t"})))
	var scanErrors []error
	for _, err := range beginTransaction(t, c).Scan(ctx, client.Range{Table: "T"}) {
		scanErrors = append(scanErrors, err)
	}
	require.Len(t, scanErrors, 1)
	require.ErrorIs(t, scanErrors[0], client.ErrInvalidKey)
}

func TestLongestKeyIsAccepted(t *testing.T) {
	t.Parallel()
	c := startClient(t)
	key := client.Key{Table: strings.Repeat("t", client.MaxTableLength), Row: strings.Repeat("\x00", client.MaxRowLength), Column: strings.Repeat("\x01", client.MaxColumnLength)}
	timestamp, err := commitWrites(t, c, func(transaction client.ReadWriter) { transaction.Set(key, []byte("x")) })
	require.NoError(t, err)
	expected := []client.Cell{{Key: key, Value: []byte("x"), Exists: true, Timestamp: timestamp}}
	require.Equal(t, expected, collectResults(t, beginTransaction(t, c).Scan(t.Context(), client.Range{Table: key.Table})))
}

func TestOversizedTransactionIsRefused(t *testing.T) {
	t.Parallel()
	c := startClient(t)
	_, err := commitWrites(t, c, func(transaction client.ReadWriter) {
		transaction.Set(newKey("a"), make([]byte, client.MaxRowWriteBytes))
	})
	require.ErrorIs(t, err, client.ErrTooLarge)
	require.ErrorContains(t, err, `to the row of t/"a"/"c"; the limit is 33554432`)
	_, err = commitWrites(t, c, func(transaction client.ReadWriter) {
		transaction.Set(newKey("a"), make([]byte, client.MaxTransactionBytes))
	})
	require.ErrorIs(t, err, client.ErrTooLarge)
	require.ErrorContains(t, err, "exceed the limit of 167772160 bytes")
}

func TestCopyKeepsTheValueThatWasRead(t *testing.T) {
	t.Parallel()
	c, ctx := startClient(t), t.Context()
	inRow := func(column string) client.Key { return client.Key{Table: "t", Row: "row", Column: column} }
	original := []byte(strings.Repeat("original ", 100))
	_, err := commitWrites(t, c, func(transaction client.ReadWriter) { transaction.Set(inRow("m"), original) })
	require.NoError(t, err)
	requireCopy := func(source, target string, expected []byte) {
		transaction := beginTransaction(t, c)
		cell, err := transaction.Get(ctx, inRow(source))
		require.NoError(t, err)
		transaction.Copy(cell, target)
		transaction.Set(inRow(source), []byte("overwritten"))
		uncommitted, err := transaction.Get(ctx, inRow(target))
		require.NoError(t, err)
		_, err = transaction.Commit(ctx)
		require.NoError(t, err)
		committed := collectResults(t, beginTransaction(t, c).Scan(ctx, client.Range{Table: "t", Column: target}))
		require.Equal(t, expected, uncommitted.Value)
		if expected == nil {
			require.Empty(t, committed)
		} else {
			require.Equal(t, expected, committed[0].Value)
		}
	}
	requireCopy("m", "c", original)
	requireCopy("c", "b", original)
	requireCopy("b", "y", original)
	requireCopy("y", "z", original)
	requireCopy("absent", "z", nil)
}
