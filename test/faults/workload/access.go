package workload

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/test/faults/history"
)

// maxRecordedValueBytes is the length above which a value is recorded as a hash.
const maxRecordedValueBytes = 24

func formatValue(value []byte) string {
	if len(value) <= maxRecordedValueBytes {
		return string(value)
	}
	hash := sha256.Sum256(value)
	return fmt.Sprintf("%d bytes %x", len(value), hash[:8])
}

// executeRead performs the get or scan that read describes, and returns it with
// its Results.
func executeRead(ctx context.Context, reader client.Reader, read history.Read) (history.Read, error) {
	keys := make([]client.Key, len(read.Keys))
	for index, key := range read.Keys {
		keys[index] = client.Key(key)
	}
	var cells []client.Cell
	var counters []client.Counter
	var err error
	switch {
	case read.Range != nil && read.IsCounter:
		counters, err = collectScan(reader.ScanCounters(ctx, convertRange(read.Range)))
	case read.Range != nil:
		cells, err = collectScan(reader.Scan(ctx, convertRange(read.Range)))
	case read.IsCounter:
		counters, err = reader.BatchSum(ctx, keys)
	default:
		cells, err = reader.BatchGet(ctx, keys)
	}
	read.Results = nil
	for _, cell := range cells {
		if cell.Exists || read.Range != nil {
			read.Results = append(read.Results, history.Result{Key: history.Key(cell.Key), Value: formatValue(cell.Value), Timestamp: uint64(cell.Timestamp)})
		}
	}
	for _, counter := range counters {
		if len(counter.Values) > 0 || read.Range != nil {
			read.Results = append(read.Results, history.Result{Key: history.Key(counter.Key), Sum: counter.Values})
		}
	}
	return read, err
}

func collectScan[T any](scan func(yield func(T, error) bool)) (results []T, _ error) {
	for result, err := range scan {
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	return results, nil
}

// recordRead performs and records a read by a reader whose timestamp is snapshot.
func (s *Storage) recordRead(ctx context.Context, reader client.Reader, snapshot client.Timestamp, read history.Read) ([]history.Result, error) {
	read.Snapshot = uint64(snapshot)
	read, err := executeRead(ctx, reader, read)
	if err == nil {
		s.Recorder.Record(history.Event{Read: &read})
	}
	return read.Results, err
}

func (s *Storage) allocateTimestamp(ctx context.Context) (client.Timestamp, error) {
	requestTime := history.GetTime()
	timestamp, err := s.Client.AllocateTimestamp(ctx)
	if err == nil {
		s.recordAllocation(timestamp, requestTime)
	}
	return timestamp, err
}

func (s *Storage) recordAllocation(timestamp client.Timestamp, requestTime int64) {
	s.Recorder.Record(history.Event{Allocation: &history.Allocation{Timestamp: uint64(timestamp), RequestTime: requestTime}})
}

// recordedTransaction copies the writes of a transaction into an intent.
type recordedTransaction struct {
	storage *Storage
	writer  client.ReadWriter
	intent  history.Intent
}

func (t *recordedTransaction) getCells(ctx context.Context, keys ...history.Key) ([]history.Result, error) {
	return t.storage.recordRead(ctx, t.writer, t.writer.StartTimestamp(), history.Read{Keys: keys})
}

func (t *recordedTransaction) setCell(key history.Key, value []byte) {
	t.writer.Set(client.Key(key), value)
	t.intent.Writes = append(t.intent.Writes, history.Write{Operation: history.OperationSet, Key: key, Value: formatValue(value)})
}

func (t *recordedTransaction) deleteCell(key history.Key) {
	t.writer.Delete(client.Key(key))
	t.intent.Writes = append(t.intent.Writes, history.Write{Operation: history.OperationDelete, Key: key})
}

func (t *recordedTransaction) addToCounter(key history.Key, deltas ...int64) {
	t.writer.Add(client.Key(key), deltas...)
	t.intent.Writes = append(t.intent.Writes, history.Write{Operation: history.OperationAdd, Key: key, Deltas: deltas})
}

func (t *recordedTransaction) notifyCell(key history.Key) {
	t.writer.Notify(client.Key(key))
	t.intent.Writes = append(t.intent.Writes, history.Write{Operation: history.OperationNotify, Key: key})
}

func (t *recordedTransaction) lockForRead(key history.Key) {
	t.writer.LockForRead(client.Key(key))
	t.intent.ReadLocks = append(t.intent.ReadLocks, key)
}

// recordIntent writes the receipt, in a row of a receipt table unless a row has
// been chosen, and records the intent.
func (t *recordedTransaction) recordIntent() {
	t.intent.StartTimestamp = uint64(t.writer.StartTimestamp())
	if t.intent.Receipt.Table == "" {
		t.intent.Receipt = chooseKey([]table{firstReceiptTable, lastReceiptTable}[rand.IntN(2)], "")
	}
	t.intent.Receipt.Column = "r" + strconv.FormatUint(t.intent.StartTimestamp, 36)
	t.setCell(t.intent.Receipt, nil)
	t.storage.Recorder.Record(history.Event{Intent: &t.intent})
}

// runTransaction commits the writes of update once, and returns the commit
// timestamp. If commitTimeout is not zero, it applies to the first attempt, and an
// undetermined outcome is then settled.
func (s *Storage) runTransaction(ctx context.Context, commitTimeout time.Duration, update func(*recordedTransaction) error) (client.Timestamp, error) {
	requestTime := history.GetTime()
	transaction, err := s.Client.Begin(ctx)
	if err != nil {
		return 0, err
	}
	s.recordAllocation(transaction.StartTimestamp(), requestTime)
	recorded := &recordedTransaction{storage: s, writer: transaction}
	if err := update(recorded); err != nil {
		return 0, err
	}
	recorded.recordIntent()
	commitContext := ctx
	if commitTimeout != 0 {
		var cancel context.CancelFunc
		commitContext, cancel = context.WithTimeout(ctx, commitTimeout)
		defer cancel()
	}
	timestamp, err := transaction.Commit(commitContext)
	s.recordOutcome(transaction, timestamp, err)
	if undetermined, isUndetermined := errors.AsType[*client.UndeterminedError](err); isUndetermined && ctx.Err() == nil {
		timestamp, err = undetermined.Settle(ctx)
		s.recordOutcome(transaction, timestamp, err)
	}
	return timestamp, err
}

func (s *Storage) recordOutcome(transaction *client.Transaction, timestamp client.Timestamp, err error) {
	outcome := &history.Outcome{
		StartTimestamp: uint64(transaction.StartTimestamp()), CommitTimestamp: uint64(timestamp), IsUndetermined: errors.Is(err, client.ErrUndetermined),
	}
	if err != nil {
		outcome.Error = err.Error()
	}
	s.Recorder.Record(history.Event{Outcome: outcome})
}

// recordFailure records err, unless it is nil or a conflict.
func (s *Storage) recordFailure(call string, err error) {
	if err != nil && !errors.Is(err, client.ErrConflict) {
		isExpected := client.IsTransient(err) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled)
		s.Recorder.Record(history.Event{Failure: &history.Failure{Call: call, Error: err.Error(), IsExpected: isExpected}})
	}
}

func convertRange(rows *history.Range) client.Range {
	return client.Range{Table: rows.Table, Start: rows.Start, End: rows.End, Column: rows.Column, IncludesReserved: rows.IncludesReserved, Limit: rows.Limit}
}
