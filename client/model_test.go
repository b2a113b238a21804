package client_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/client"
)

var (
	modelRows    = []string{"", "\x00", "a", "a\x00", "b", "b:", "\xff"}
	modelColumns = []string{"\x00", "c", "\xffreserved"}
)

// database is the model of a snapshot. It has no deleted cell and no zero counter.
type database struct {
	cells    map[client.Key]client.Cell
	counters map[client.Key]client.Counter
}

func (d database) clone() database { return database{maps.Clone(d.cells), maps.Clone(d.counters)} }

func (d database) add(key client.Key, deltas []int64) {
	values := make([]int64, 3)
	copy(values, d.counters[key].Values)
	for index, delta := range deltas {
		values[index] += delta
	}
	for len(values) > 0 && values[len(values)-1] == 0 {
		values = values[:len(values)-1]
	}
	if d.counters[key] = (client.Counter{Key: key, Values: values}); len(values) == 0 {
		delete(d.counters, key)
	}
}

func selectRange[T any](entries map[client.Key]T, rows client.Range) (selected []T) {
	for _, key := range slices.SortedFunc(maps.Keys(entries), func(a, b client.Key) int { return cmp.Or(cmp.Compare(a.Row, b.Row), cmp.Compare(a.Column, b.Column)) }) {
		isInRange := key.Table == rows.Table && key.Row >= rows.Start && (rows.End == "" || key.Row < rows.End)
		isInColumn := key.Column == rows.Column || (rows.Column == "" && key.Column[0] != 0xff)
		if isInRange && isInColumn && (rows.Limit == 0 || len(selected) < rows.Limit) {
			selected = append(selected, entries[key])
		}
	}
	return selected
}

// modelRun uses two tables, of which one's name is a prefix of the other's.
type modelRun struct {
	t      *rapid.T
	ctx    context.Context
	tables []string
}

func (r modelRun) drawKey() client.Key {
	return client.Key{
		Table: rapid.SampledFrom(r.tables).Draw(r.t, "table"), Row: rapid.SampledFrom(modelRows).Draw(r.t, "row"),
		Column: rapid.SampledFrom(modelColumns).Draw(r.t, "column"),
	}
}

func formatCells(cells []client.Cell) (formatted []string) {
	for _, cell := range cells {
		formatted = append(formatted, fmt.Sprintf("%s=%q exists=%t @%s", cell.Key, cell.Value, cell.Exists, cell.Timestamp))
	}
	return formatted
}

func formatCounters(counters []client.Counter) (formatted []string) {
	for _, counter := range counters {
		formatted = append(formatted, fmt.Sprint(counter.Key, counter.Values))
	}
	return formatted
}

func (r modelRun) requireReads(reader client.Reader, model database) {
	var keys []client.Key
	var expectedCells []client.Cell
	var expectedCounters []client.Counter
	for range rapid.IntRange(0, 12).Draw(r.t, "key count") {
		key := r.drawKey()
		cell, counter := model.cells[key], model.counters[key]
		cell.Key, counter.Key = key, key
		keys, expectedCells, expectedCounters = append(keys, key), append(expectedCells, cell), append(expectedCounters, counter)
	}
	cells, err := reader.BatchGet(r.ctx, keys)
	require.NoError(r.t, err)
	require.Equal(r.t, formatCells(expectedCells), formatCells(cells))
	maxValueBytes := rapid.IntRange(1, 3).Draw(r.t, "prefix length")
	for index, cell := range expectedCells {
		expectedCells[index].Value = cell.Value[:min(len(cell.Value), maxValueBytes)]
	}
	cells, err = reader.BatchGetPrefixes(r.ctx, keys, maxValueBytes)
	require.NoError(r.t, err)
	require.Equal(r.t, formatCells(expectedCells), formatCells(cells))
	counters, err := reader.BatchSum(r.ctx, keys)
	require.NoError(r.t, err)
	require.Equal(r.t, formatCounters(expectedCounters), formatCounters(counters))

	start := r.drawKey()
	rows := client.Range{
		Table: start.Table, Start: start.Row, End: rapid.SampledFrom(modelRows).Draw(r.t, "end"),
		Column: rapid.SampledFrom([]string{"", start.Column}).Draw(r.t, "scanned column"), Limit: rapid.IntRange(0, 3).Draw(r.t, "limit"),
	}
	require.Equal(r.t, formatCells(selectRange(model.cells, rows)), formatCells(collectResults(r.t, reader.Scan(r.ctx, rows))))
	require.Equal(r.t, formatCounters(selectRange(model.counters, rows)), formatCounters(collectResults(r.t, reader.ScanCounters(r.ctx, rows))))
	counter, cells, err := reader.SumAndScan(r.ctx, start.Column, rows)
	require.NoError(r.t, err)
	require.Equal(r.t, formatCells(selectRange(model.cells, rows)), formatCells(cells))
	require.Equal(r.t, formatCounters([]client.Counter{{Key: start, Values: model.counters[start].Values}}), formatCounters([]client.Counter{counter}))
}

// runTransaction mixes writes with reads, and applies the writes to model.
func (r modelRun) runTransaction(transaction client.ReadWriter, model database) {
	for range rapid.IntRange(0, 30).Draw(r.t, "operation count") {
		key := r.drawKey()
		switch rapid.SampledFrom([]string{"set", "add", "delete", "read", "notify"}).Draw(r.t, "operation") {
		case "set":
			value := rapid.SliceOfN(rapid.Byte(), 0, 2).Draw(r.t, "value")
			model.cells[key] = client.Cell{Key: key, Value: slices.Clone(value), Exists: true}
			transaction.Set(key, value)
			// The transaction must have copied the value.
			clear(value)
		case "add":
			deltas := rapid.SliceOfN(rapid.Int64Range(-1, 1), 0, 3).Draw(r.t, "deltas")
			transaction.Add(key, deltas...)
			model.add(key, deltas)
		case "delete":
			transaction.Delete(key)
			delete(model.cells, key)
		case "read":
			r.requireReads(transaction, model)
		case "notify":
			transaction.Notify(key)
		}
	}
}

func TestTransactionsAndSnapshotsMatchModel(t *testing.T) {
	t.Parallel()
	c, ctx, runCount := startClient(t), t.Context(), 0
	rapid.Check(t, func(t *rapid.T) {
		runCount++
		table := fmt.Sprintf("t%04d", runCount)
		r := modelRun{t, ctx, []string{table, table + "_"}}
		for _, row := range rapid.SliceOfN(rapid.SampledFrom(modelRows), 0, 2).Draw(t, "boundaries") {
			require.NoError(t, c.Split(ctx, table, row))
		}
		committed := database{map[client.Key]client.Cell{}, map[client.Key]client.Counter{}}
		var timestamps []client.Timestamp
		var history []database
		for range 4 {
			transaction, err := c.Begin(ctx)
			require.NoError(t, err)
			model := committed.clone()
			r.runTransaction(transaction, model)
			if rapid.IntRange(0, 4).Draw(t, "is dropped") == 4 {
				continue
			}
			timestamp, err := transaction.Commit(ctx)
			require.NoError(t, err)
			for key, cell := range model.cells {
				cell.Timestamp = cmp.Or(cell.Timestamp, timestamp)
				model.cells[key] = cell
			}
			timestamps, history = append(timestamps, timestamp-1, timestamp), append(history, committed, model)
			committed = model
		}
		for index, timestamp := range timestamps {
			snapshot, err := c.NewSnapshotAt(ctx, timestamp)
			require.NoError(t, err)
			r.requireReads(snapshot, history[index])
		}
	})
}
