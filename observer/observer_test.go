package observer_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/observer"
)

const (
	// testTimeout only ends a test that has failed.
	testTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
)

type fixture struct {
	t      *testing.T
	ctx    context.Context
	client *client.Client
}

func startFixture(t *testing.T) *fixture {
	t.Helper()
	c := clustertest.Start(t, clustertest.Options{}).NewClient()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return &fixture{t, ctx, c}
}

func newKey(table, row string) client.Key { return client.Key{Table: table, Row: row, Column: "c"} }

func (f *fixture) startWorker(observers ...observer.Observer) {
	f.t.Helper()
	f.startWorkerWithOptions(observer.Options{Logger: slog.New(slog.DiscardHandler)}, observers...)
}

func (f *fixture) startWorkerWithOptions(options observer.Options, observers ...observer.Observer) {
	f.t.Helper()
	require.NoError(f.t, observer.Register(f.ctx, f.client, observers...))
	result := make(chan error, 1)
	go func() {
		result <- observer.Run(f.ctx, f.client, options, observers...)
	}()
	f.t.Cleanup(func() { require.NoError(f.t, <-result) })
}

func (f *fixture) commitWrites(write func(client.ReadWriter)) client.Timestamp {
	f.t.Helper()
	timestamp, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
		write(transaction)
		return nil
	})
	require.NoError(f.t, err)
	return timestamp
}

// setRows sets the rows "00" and up of the table "source".
func (f *fixture) setRows(rowCount int, value string) client.Timestamp {
	f.t.Helper()
	return f.commitWrites(func(transaction client.ReadWriter) {
		for index := range rowCount {
			transaction.Set(newKey("source", fmt.Sprintf("%02d", index)), []byte(value))
		}
	})
}

func (f *fixture) waitForObserver(o observer.Observer, through client.Timestamp) observer.Watermark {
	f.t.Helper()
	watermark, err := observer.Wait(f.ctx, f.client, o, through)
	require.NoError(f.t, err)
	require.GreaterOrEqual(f.t, watermark.Processed, through)
	require.Greater(f.t, watermark.Visible, watermark.Processed)
	return watermark
}

// getTotal reads the counter of an observer as a default query does.
func (f *fixture) getTotal(o observer.Observer) (total int64) {
	f.t.Helper()
	_, err := f.client.View(f.ctx, 0, func(reader client.Reader) error {
		counter, err := reader.Sum(f.ctx, newKey("totals", o.Name))
		total = counter.GetValue(0)
		return err
	})
	require.NoError(f.t, err)
	return total
}

// newCopier returns an observer that copies cells to the table with its name, and
// keeps the total of their lengths by adding differences.
func newCopier(name, table string) observer.Observer {
	return observer.Observer{Name: name, Table: table, Column: "c", Observe: func(ctx context.Context, transaction client.ReadWriter, rows []string) error {
		for _, row := range rows {
			cells, err := transaction.BatchGet(ctx, []client.Key{newKey(table, row), newKey(name, row)})
			if err != nil {
				return err
			}
			transaction.Set(cells[1].Key, cells[0].Value)
			transaction.Add(newKey("totals", name), int64(len(cells[0].Value)-len(cells[1].Value)))
		}
		return nil
	}}
}

// newRunCounter returns an observer that counts the rows of its committed runs.
func newRunCounter(name string) observer.Observer {
	return observer.Observer{Name: name, Table: "source", Column: "c", Observe: func(_ context.Context, transaction client.ReadWriter, rows []string) error {
		transaction.Add(newKey("totals", name), int64(len(rows)))
		return nil
	}}
}

func TestStrongObserverRunsOnceForEachChange(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	key := newKey("source", "a")
	f.commitWrites(func(transaction client.ReadWriter) { transaction.Set(key, []byte("before registration")) })
	first, second := newRunCounter("first"), newRunCounter("second")
	f.startWorker(first, second)
	f.startWorker(first, second)
	expected := int64(0)
	for _, step := range []struct {
		write    func(client.ReadWriter)
		runCount int64
	}{
		{func(transaction client.ReadWriter) {
			transaction.Set(client.Key{Table: "source", Column: "other"}, nil)
		}, 0},
		{func(transaction client.ReadWriter) { transaction.Set(newKey("source_", "a"), nil) }, 0},
		{func(transaction client.ReadWriter) { transaction.Add(key, 1) }, 0},
		{func(transaction client.ReadWriter) { transaction.Set(key, nil) }, 1},
		{func(transaction client.ReadWriter) { transaction.Notify(key) }, 1},
		{func(transaction client.ReadWriter) { transaction.Set(key, nil); transaction.Notify(key) }, 1},
		{func(transaction client.ReadWriter) { transaction.Set(newKey("source", ""), nil) }, 1},
		{func(transaction client.ReadWriter) { transaction.Delete(key) }, 1},
	} {
		committed := f.commitWrites(step.write)
		expected += step.runCount
		for _, o := range []observer.Observer{first, second} {
			require.Zero(t, f.waitForObserver(o, committed).Backlog)
			require.Equal(t, expected, f.getTotal(o), "observer %s", o.Name)
		}
	}
	// A scan of all columns omits the ack cells.
	snapshot, err := f.client.NewSnapshot(f.ctx)
	require.NoError(t, err)
	for cell, err := range snapshot.Scan(f.ctx, client.Range{Table: "source"}) {
		require.NoError(t, err)
		require.Contains(t, []string{"c", "other"}, cell.Column)
	}
}

func TestWeakObserverRunsWithoutAck(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	weak := newRunCounter("weak")
	weak.Weak = true
	f.startWorker(weak)
	for round := range int64(2) {
		f.waitForObserver(weak, f.setRows(10, "x"))
		require.GreaterOrEqual(t, f.getTotal(weak), 10*(round+1))
	}
	snapshot, err := f.client.NewSnapshot(f.ctx)
	require.NoError(t, err)
	ack, err := snapshot.Get(f.ctx, client.Key{Table: "source", Row: "00", Column: "\xffweak"})
	require.NoError(t, err)
	require.False(t, ack.Exists)
}

func TestChainedObserversFollowRepeatedChanges(t *testing.T) {
	t.Parallel()
	const rowCount, roundCount = 30, 25
	f := startFixture(t)
	require.NoError(t, f.client.Split(f.ctx, "source", "15"))
	upstream, downstream := newCopier("upstream", "source"), newCopier("downstream", "upstream")
	upstream.MaxBatchRows, downstream.Upstream = 7, []observer.Observer{upstream}
	f.startWorker(upstream, downstream)
	f.startWorker(upstream, downstream)
	var committed client.Timestamp
	for round := range roundCount {
		committed = f.setRows(rowCount, strings.Repeat("x", round+1))
	}
	f.waitForObserver(downstream, committed)
	require.EqualValues(t, rowCount*roundCount, f.getTotal(upstream))
	require.EqualValues(t, rowCount*roundCount, f.getTotal(downstream))
}

func TestBatchesAreSortedAndLimited(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	limited := newRunCounter("limited")
	limited.MaxBatchRows, limited.Observe = 4, func(ctx context.Context, transaction client.ReadWriter, rows []string) error {
		if len(rows) > 4 || !slices.IsSorted(rows) {
			t.Errorf("batch %q is unsorted or has more than 4 rows", rows)
		}
		// The slice belongs to the observer.
		defer clear(rows)
		return newRunCounter("limited").Observe(ctx, transaction, rows)
	}
	require.NoError(t, observer.Register(f.ctx, f.client, limited))
	var committed client.Timestamp
	for _, row := range "jihgfedcba" {
		committed = f.commitWrites(func(transaction client.ReadWriter) { transaction.Set(newKey("source", string(row)), nil) })
	}
	f.startWorker(limited)
	f.waitForObserver(limited, committed)
	require.EqualValues(t, 10, f.getTotal(limited))
}

// The writes of a failed batch are discarded, the other rows commit once, and the
// row at fault is retried until its observer is repaired.
func TestFailingRowIsIsolatedByBisection(t *testing.T) {
	t.Parallel()
	const rowCount = 16
	for cause, fail := range map[string]func(client.ReadWriter) error{
		"row is malformed":          func(client.ReadWriter) error { return errors.New("row is malformed") },
		"observer panicked: defect": func(client.ReadWriter) error { panic("defect") },
		"invalid key": func(transaction client.ReadWriter) error {
			transaction.Set(client.Key{}, nil)
			return nil
		},
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t)
			var isRepaired atomic.Bool
			failing := newRunCounter("failing")
			failing.Observe = func(ctx context.Context, transaction client.ReadWriter, rows []string) error {
				if err := newRunCounter("failing").Observe(ctx, transaction, rows); err != nil || isRepaired.Load() || !slices.Contains(rows, "05") {
					return err
				}
				return fail(transaction)
			}
			require.NoError(t, observer.Register(f.ctx, f.client, failing))
			committed := f.setRows(rowCount, "x")
			f.startWorker(failing)
			_, err := observer.Wait(f.ctx, f.client, failing, committed)
			var blocked *observer.BlockedError
			require.ErrorAs(t, err, &blocked)
			require.Len(t, blocked.Rows, 1)
			require.Equal(t, "05", blocked.Rows[0].Row)
			require.Contains(t, blocked.Rows[0].Cause, cause)
			require.Eventually(t, func() bool { return f.getTotal(failing) == rowCount-1 }, testTimeout, pollInterval)

			isRepaired.Store(true)
			require.Eventually(t, func() bool {
				_, err := observer.Wait(f.ctx, f.client, failing, committed)
				return err == nil
			}, testTimeout, pollInterval)
			require.EqualValues(t, rowCount, f.getTotal(failing))
		})
	}
}

// The rows "03" and "12" are in different shards, and conflict in every run that has other rows too.
func TestBatchIsRerunWithoutConflictingRows(t *testing.T) {
	t.Parallel()
	const rowCount = 16
	f := startFixture(t)
	require.NoError(t, f.client.Split(f.ctx, "source", "08"))
	conflictingRows := []string{"03", "12"}
	batchSizes := make(chan int, 100)
	marker := newRunCounter("marker")
	marker.Observe = func(ctx context.Context, transaction client.ReadWriter, rows []string) error {
		batchSizes <- len(rows)
		for _, row := range rows {
			key := client.Key{Table: "source", Row: row, Column: "mark"}
			if transaction.Set(key, nil); slices.Contains(conflictingRows, row) && len(rows) > len(conflictingRows) {
				if _, err := f.client.Update(ctx, func(other client.ReadWriter) error { other.Set(key, nil); return nil }); err != nil {
					return err
				}
			}
		}
		return newRunCounter("marker").Observe(ctx, transaction, rows)
	}
	require.NoError(t, observer.Register(f.ctx, f.client, marker))
	committed := f.setRows(rowCount, "x")
	require.Eventually(t, func() bool {
		watermark, err := observer.GetWatermark(f.ctx, f.client, marker)
		return err == nil && watermark.Backlog == rowCount
	}, testTimeout, pollInterval)
	f.startWorker(marker)
	f.waitForObserver(marker, committed)
	require.EqualValues(t, rowCount, f.getTotal(marker))
	// The stores' claims can arrive in separate rounds, so the sizes of the batches vary.
	observedCount := 0
	for len(batchSizes) > 0 {
		observedCount += <-batchSizes
	}
	require.Equal(t, 2*rowCount, observedCount, "each row is expected in one aborted and one committed run")
}

func TestOversizedBatchIsHalvedWithoutBlockingRows(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	bulky := newRunCounter("bulky")
	oversized := make([]byte, client.MaxTransactionBytes)
	bulky.Observe = func(ctx context.Context, transaction client.ReadWriter, rows []string) error {
		if len(rows) > 2 {
			transaction.Set(newKey("output", ""), oversized)
		}
		return newRunCounter("bulky").Observe(ctx, transaction, rows)
	}
	require.NoError(t, observer.Register(f.ctx, f.client, bulky))
	committed := f.setRows(16, "x")
	f.startWorker(bulky)
	f.waitForObserver(bulky, committed)
	require.EqualValues(t, 16, f.getTotal(bulky))
}

func TestInvalidObserversAreRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	require.NoError(t, observer.Register(f.ctx, f.client, newRunCounter("taken")))
	for message, change := range map[string]func(*observer.Observer){
		`observer name "" must have 1 to 32 bytes`:              func(o *observer.Observer) { o.Name = "" },
		`table "Source" is not`:                                 func(o *observer.Observer) { o.Table = "Source" },
		"has 0 bytes":                                           func(o *observer.Observer) { o.Column = "" },
		`observer "taken" has no Observe function`:              func(o *observer.Observer) { o.Observe = nil },
		`observer "taken" is already registered for column "c"`: func(o *observer.Observer) { o.Column = "other" },
	} {
		invalid := newRunCounter("taken")
		change(&invalid)
		require.ErrorContains(t, observer.Run(f.ctx, f.client, observer.Options{}, invalid), message)
	}
	_, err := observer.Wait(f.ctx, f.client, newRunCounter("unknown"), 1)
	require.EqualError(t, err, `observer "unknown" is not registered`)
}
