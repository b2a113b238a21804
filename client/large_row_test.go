package client_test

import (
	"fmt"
	"iter"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/rpc"
)

func listColumns[Result any](t *testing.T, results iter.Seq2[Result, error], getColumn func(Result) string) (columns []string) {
	t.Helper()
	for result, err := range results {
		require.NoError(t, err)
		columns = append(columns, getColumn(result))
	}
	return columns
}

func TestRowAboveMessageLimitIsScannedAndRestored(t *testing.T) {
	t.Parallel()
	const valueBytes = 3 << 20
	ctx, value := t.Context(), make([]byte, valueBytes)
	source := clustertest.Start(t, clustertest.Options{MemoryBytes: 1 << 30}).NewClient()
	buildKey := func(column string) client.Key { return client.Key{Table: "t", Row: "wide", Column: column} }
	since, err := commitWrites(t, source, func(transaction client.ReadWriter) { transaction.Set(newKey("z"), value) })
	require.NoError(t, err)
	var columns []string
	for index := range (rpc.MaxItemBytes+rpc.MaxBatchBytes)/valueBytes + 1 {
		columns = append(columns, fmt.Sprintf("c%03d", index))
		_, err := source.Update(ctx, func(transaction client.ReadWriter) error {
			transaction.Set(buildKey(columns[index]), value)
			transaction.Add(buildKey(columns[index]), 1)
			return nil
		})
		require.NoError(t, err)
	}
	scanColumns := func(reader client.Reader, rows client.Range) []string {
		return listColumns(t, reader.Scan(ctx, rows), func(cell client.Cell) string {
			require.Equal(t, valueBytes, len(cell.Value))
			return cell.Column
		})
	}
	snapshot, err := source.NewSnapshot(ctx)
	require.NoError(t, err)
	table, expected := client.Range{Table: "t"}, append(slices.Clone(columns), newKey("z").Column)
	require.Equal(t, expected, scanColumns(snapshot, table))
	require.Equal(t, columns[:1], scanColumns(snapshot, client.Range{Table: "t", Limit: 1}))
	require.Equal(t, expected[40:], scanColumns(snapshot, client.Range{Table: "t", Start: "wide", StartColumn: columns[40]}))
	require.Equal(t, slices.Repeat(columns, 2), listColumns(t, snapshot.ScanChanges(ctx, table, since), func(change client.Change) string { return change.Column }))

	// Each response has one cell, so every buffered write is at a boundary between two.
	transaction := beginTransaction(t, source)
	transaction.Delete(buildKey(columns[1]))
	transaction.Set(buildKey(columns[1]+"+"), value)
	transaction.Set(buildKey(columns[2]), value)
	require.Equal(t, slices.Replace(slices.Clone(expected), 1, 2, columns[1]+"+"), scanColumns(transaction, table))

	target := clustertest.Start(t, clustertest.Options{MemoryBytes: 1 << 30}).NewClient()
	require.NoError(t, admin.New(target).BeginRestore(ctx, admin.RestoreOptions{BackupID: "backup", Snapshot: snapshot.Timestamp(), MetadataTable: "metadata"}))
	cursors, err := admin.New(source).ListBackupCursors(ctx)
	require.NoError(t, err)
	for _, cursor := range cursors {
		for cursor != nil {
			var chunk []byte
			chunk, cursor, err = admin.New(source).ReadBackupChunk(ctx, cursor, since, snapshot.Timestamp())
			require.NoError(t, err)
			require.Eventually(t, func() bool { return admin.New(target).ImportBackupChunk(ctx, "backup", chunk, false) == nil }, testTimeout, pollInterval)
		}
	}
	require.NoError(t, admin.New(target).FinishRestore(ctx, "backup", nil))
	require.Equal(t, expected, scanColumns(beginTransaction(t, target), table))
}
