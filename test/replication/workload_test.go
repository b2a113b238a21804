package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	tableName      = "items"
	observedColumn = "observed"
	runCountColumn = "run_count"
	// plainColumn has no observer.
	plainColumn = "plain"

	// Tests split at boundaryRow, which lies between leftRow and rightRow.
	leftRow     = "2"
	boundaryRow = "5"
	rightRow    = "8"
)

var (
	errViolation = errors.New("invariant violated")
	rowCountKey  = client.Key{Table: tableName, Row: "7", Column: "row_count"}
	runCounter   = observer.Observer{Name: "run_counter", Table: tableName, Column: observedColumn, Observe: countRuns}
)

func countRuns(_ context.Context, transaction client.ReadWriter, rows []string) error {
	for _, row := range rows {
		transaction.Add(client.Key{Table: tableName, Row: row, Column: runCountColumn}, 1)
	}
	return nil
}

// workload commits transactions that each create one row on either side of
// boundaryRow and add two to a counter. An observer counts its runs in each row.
type workload struct {
	f                *fixture
	valueBytes       int
	transactionCount atomic.Uint64

	mutex sync.Mutex
	// commitTimestamps has the rows of the acknowledged transactions.
	commitTimestamps map[string]client.Timestamp
}

func newWorkload(f *fixture) *workload {
	f.retryUntilSuccess("register the observer", func() error { return observer.Register(f.ctx, f.client, runCounter) })
	return &workload{f: f, valueBytes: 100, commitTimestamps: map[string]client.Timestamp{}}
}

func (w *workload) commitTransaction(ctx context.Context) error {
	id := w.transactionCount.Add(1)
	random := rand.New(rand.NewPCG(id, 0))
	rows := []string{fmt.Sprintf("%02d-%d", random.IntN(50), id), fmt.Sprintf("%02d-%d", 50+random.IntN(50), id)}
	value := make([]byte, w.valueBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(id), byte(id >> 8)}).Read(value)
	timestamp, err := w.f.client.Update(ctx, func(transaction client.ReadWriter) error {
		for _, row := range rows {
			transaction.Set(client.Key{Table: tableName, Row: row, Column: observedColumn}, value)
		}
		transaction.Add(rowCountKey, 2)
		return nil
	})
	if err == nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.commitTimestamps[rows[0]], w.commitTimestamps[rows[1]] = timestamp, timestamp
	}
	return err
}

func (w *workload) commitTransactions(count int) {
	w.f.t.Helper()
	for range count {
		w.f.retryUntilSuccess("commit a transaction", func() error { return w.commitTransaction(w.f.ctx) })
	}
}

func (w *workload) getAcknowledgedRows() map[string]client.Timestamp {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return maps.Clone(w.commitTimestamps)
}

func (w *workload) runObserver(ctx context.Context) {
	_ = observer.Run(ctx, w.f.client, observer.Options{Logger: slog.New(slog.DiscardHandler)}, runCounter)
}

// startLoad runs writers, the observer and a checker of snapshots in the background.
func (w *workload) startLoad() (stopLoad func()) {
	return w.f.startTask(func(ctx context.Context) {
		var group sync.WaitGroup
		defer group.Wait()
		for range 2 {
			group.Go(func() { rpc.Repeat(ctx, 20*time.Millisecond, func() { _ = w.commitTransaction(ctx) }) })
		}
		group.Go(func() { w.runObserver(ctx) })
		rpc.Repeat(ctx, 100*time.Millisecond, func() {
			if err := w.checkSnapshot(ctx); errors.Is(err, errViolation) {
				w.f.t.Error(err)
			}
		})
	})
}

// checkSnapshot wraps errViolation if a new snapshot lacks an acknowledged row,
// has a counter that differs from its rows, or contradicts the watermark.
func (w *workload) checkSnapshot(ctx context.Context) error {
	missingRows := w.getAcknowledgedRows()
	watermark, err := observer.GetWatermark(ctx, w.f.client, runCounter)
	if err != nil {
		return err
	}
	snapshot, err := w.f.client.NewSnapshotAt(ctx, watermark.Visible)
	if err != nil {
		return err
	}
	runCounts := map[string]int64{}
	for counter, err := range snapshot.ScanCounters(ctx, client.Range{Table: tableName, Column: runCountColumn}) {
		if err != nil {
			return err
		}
		runCounts[counter.Row] = counter.GetValue(0)
	}
	rowCount := int64(0)
	for cell, err := range snapshot.Scan(ctx, client.Range{Table: tableName, Column: observedColumn}) {
		if err != nil {
			return err
		}
		if runCount := runCounts[cell.Row]; runCount > 1 || (runCount == 0 && cell.Timestamp <= watermark.Processed) {
			return fmt.Errorf("%w: row %s, committed at %d, has %d observer runs at watermark %d", errViolation, cell.Row, cell.Timestamp, runCount, watermark.Processed)
		}
		if missingRows[cell.Row] == cell.Timestamp {
			delete(missingRows, cell.Row)
		}
		rowCount++
	}
	if len(missingRows) > 0 {
		return fmt.Errorf("%w: snapshot %d lacks the acknowledged rows %v", errViolation, watermark.Visible, missingRows)
	}
	counter, err := snapshot.Sum(ctx, rowCountKey)
	if err == nil && counter.GetValue(0) != rowCount {
		return fmt.Errorf("%w: snapshot %d has %d rows, but the counter is %d", errViolation, watermark.Visible, rowCount, counter.GetValue(0))
	}
	return err
}

// verifyData commits once more, waits for the observer, and checks a snapshot.
func (w *workload) verifyData() {
	f := w.f
	f.t.Helper()
	w.commitTransactions(1)
	defer f.startTask(w.runObserver)()
	_, err := observer.Wait(f.ctx, f.client, runCounter, client.Timestamp(f.allocateTimestamp()))
	require.NoError(f.t, err)
	f.retryUntilSuccess("check a snapshot", func() error {
		err := w.checkSnapshot(f.ctx)
		require.NotErrorIs(f.t, err, errViolation)
		return err
	})
}

// verifyReplicas is verifyData, and requires every replica to be up and identical.
func (w *workload) verifyReplicas() {
	f := w.f
	f.t.Helper()
	w.verifyData()
	// A replica that installs a snapshot skips the checksum command, and the
	// comparison then waits for long. Short attempts repeat it sooner.
	f.retryUntilSuccess("compare the replicas", func() error {
		ctx, cancel := context.WithTimeout(f.ctx, 3*time.Second)
		defer cancel()
		mismatches, err := f.client.CompareReplicas(ctx)
		require.Empty(f.t, mismatches)
		return err
	})
}

// createPendingState leaves, on both sides of boundaryRow, the state that a shard
// operation must carry over: locks, notifications, counter deltas and recent
// commits. The returned function checks that all of it still takes effect.
func (f *fixture) createPendingState() (verifyPendingState func()) {
	t := f.t
	t.Helper()
	const committedRow = rightRow + "-committed"
	olderTimestamp := f.allocateTimestamp()
	f.workload.commitTransactions(3)
	f.setCell(committedRow, "committed")

	startTimestamp := f.allocateTimestamp()
	// The resolvers' checks become renewals, so the locks outlast any operation.
	f.addFilter(func(m message) bool {
		if decide := m.request.GetDecide(); decide.GetStartTimestamp() == startTimestamp && decide.Action != pb.DecideRequest_COMMIT {
			decide.Action = pb.DecideRequest_KEEP_ALIVE
		}
		return false
	})
	for _, row := range []string{leftRow, rightRow} {
		require.NoError(t, f.callRow(row, newPrewrite(row, leftRow, startTimestamp)))
	}
	commitTimestamp := f.allocateTimestamp()

	return func() {
		t.Helper()
		var progress client.Progress
		f.retryUntilSuccess("get the observer's progress", func() (err error) {
			progress, err = f.client.GetProgress(f.ctx, client.Subscription{Observer: runCounter.Name, Table: tableName, Column: observedColumn})
			return err
		})
		for row, timestamp := range f.workload.getAcknowledgedRows() {
			require.Less(t, progress.Processed, timestamp, "the watermark passed the unprocessed row %s", row)
		}
		for _, row := range []string{leftRow, rightRow} {
			response, err := f.fetchResponse(row, &pb.Request{Body: &pb.Request_Progress{Progress: &pb.ProgressRequest{}}})
			require.NoError(t, err)
			require.Less(t, response.Progress.StableTimestamp, commitTimestamp, "the stable timestamp passed the lock on row %s", row)
			requireFailure(t, pb.Failure_CONFLICT, f.callRow(row, newPrewrite(row, row, f.allocateTimestamp())))
		}
		requireFailure(t, pb.Failure_CONFLICT, f.callRow(committedRow, newPrewrite(committedRow, committedRow, olderTimestamp)))

		commit := &pb.DecideRequest{Action: pb.DecideRequest_COMMIT, StartTimestamp: startTimestamp, CommitTimestamp: commitTimestamp}
		response, err := f.fetchResponse(leftRow, &pb.Request{Body: &pb.Request_Decide{Decide: commit}})
		require.NoError(t, err)
		require.Equal(t, pb.DecideResponse_COMMITTED, response.Decide.Outcome)
		require.Equal(t, "prewritten", f.getCell(leftRow))
		require.Equal(t, "prewritten", f.getCell(rightRow))
		f.workload.verifyReplicas()
	}
}
