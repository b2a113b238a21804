package client_test

import (
	"fmt"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
)

func formatEntries(text []byte, page client.RowPage) []byte {
	for entry := range page.All() {
		text = fmt.Appendf(text, "%s/%s=%.3s%v ", entry.Row, entry.Column, entry.Value, entry.Sum)
	}
	return text
}

// firstPageReducer returns its argument and the entries of the first page.
var firstPageReducer = client.RegisterReducer("test.first_page", func(argument []byte) (client.ReduceFunction, error) {
	return func(pages iter.Seq[client.RowPage]) (result []byte, _ error) {
		pages(func(page client.RowPage) bool {
			result = formatEntries(append(result, argument...), page)
			return false
		})
		return result, nil
	}, nil
})

func TestBulkScansReadTheSnapshotOnceAcrossShardsAndPages(t *testing.T) {
	c, ctx := clustertest.Start(t, clustertest.Options{StoreCount: 1}).NewClient(), t.Context()
	buildKey := func(row, column string) client.Key { return client.Key{Table: "t", Row: row, Column: column} }
	commit := func(write func(client.ReadWriter)) {
		_, err := c.Update(ctx, func(transaction client.ReadWriter) error { write(transaction); return nil })
		require.NoError(t, err)
	}
	commit(func(transaction client.ReadWriter) {
		for _, row := range []string{"a", "b", "c", "d"} {
			transaction.Set(buildKey(row, "s"), append([]byte("old"), make([]byte, 3<<20)...))
		}
		transaction.Set(buildKey("a", "\xffreserved"), nil)
		transaction.Add(buildKey("d", "n"), 1, 2)
		transaction.Add(buildKey("e", "n"), 1)
	})
	commit(func(transaction client.ReadWriter) {
		for _, row := range []string{"a", "b"} {
			source, err := transaction.Get(ctx, buildKey(row, "s"))
			require.NoError(t, err)
			transaction.Copy(source, "i")
		}
	})
	commit(func(transaction client.ReadWriter) {
		transaction.Set(buildKey("b", "s"), append([]byte("new"), make([]byte, 1<<20)...))
		transaction.Delete(buildKey("c", "s"))
		transaction.Add(buildKey("d", "n"), 1)
		transaction.Add(buildKey("e", "n"), -1)
	})
	snapshot, err := c.NewSnapshot(ctx)
	require.NoError(t, err)
	commit(func(transaction client.ReadWriter) { transaction.Set(buildKey("a", "s"), []byte("later")) })
	require.NoError(t, c.Split(ctx, "t", "c"))

	scanTable := func(kinds client.EntryKinds) string {
		var text []byte
		for page, err := range snapshot.ScanRowPages(ctx, client.Range{Table: "t"}, kinds) {
			require.NoError(t, err)
			text = formatEntries(text, page)
		}
		return string(text)
	}
	require.Equal(t, "a/s=old[] a/i=old[] b/s=new[] b/i=old[] d/s=old[] ", scanTable(client.Cells))
	require.Equal(t, "d/n=[2 2] ", scanTable(client.Counters))

	for _, reducer := range []*client.Reducer{firstPageReducer, client.RenameReducer(firstPageReducer)} {
		var results []string
		reduction := snapshot.NewReduction(reducer, []byte("> "))
		for rows := (client.Range{Table: "t"}); len(results) == 0 || rows.Start != ""; {
			result, reduced, err := reduction.ReduceFirstRows(ctx, rows)
			require.NoError(t, err)
			results, rows.Start = append(results, string(result)), reduced.End
		}
		require.Equal(t, []string{"> a/s=old[] a/i=old[] ", "> b/s=new[] b/i=old[] ", "> d/s=old[] d/n=[2 2] ", "> "}, results)
	}
}
