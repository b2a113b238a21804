package client

import (
	"bytes"
	"context"
	"errors"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
)

// ReadWriter is a transaction without the means to commit it. Its reads see its
// own writes. Writes are copied into a buffer; an invalid one fails the commit.
// It is not safe for concurrent use.
type ReadWriter interface {
	Reader
	// StartTimestamp returns the timestamp of the snapshot that is read.
	StartTimestamp() Timestamp
	// Set writes a cell.
	Set(key Key, value []byte)
	// Copy writes the value of source, or its absence, to a column of the same row.
	// A large value is neither sent nor stored again if source came from this
	// transaction's Get or BatchGet, and column sorts before source's. The bytes
	// of source must not have been modified.
	Copy(source Cell, column string)
	// Delete removes a cell.
	Delete(key Key)
	// Add adds deltas to a counter, element by element. It never conflicts.
	Add(key Key, deltas ...int64)
	// Notify makes the observers of a column run for a row, without writing to it.
	Notify(key Key)
	// LockForRead makes this transaction conflict with every overlapping one that sets
	// or deletes the cell, which need not exist. That prevents write skew. Any number
	// of transactions can hold the read lock of a cell, and it delays no read. It is
	// taken at the commit, and only if the transaction writes something.
	LockForRead(key Key)
}

// Transaction is a ReadWriter that can commit. Until then it holds nothing in
// the cluster, so dropping it is a rollback.
type Transaction struct {
	reader
	client      *Client
	timeline    Timeline
	isFinished  bool
	hasSetValue bool
	// firstStartTimestamp is that of the first attempt, if this is a retry of Update.
	firstStartTimestamp Timestamp
}

// Begin starts a transaction on a snapshot with everything committed before the call.
func (c *Client) Begin(ctx context.Context) (*Transaction, error) {
	timestamp, err := c.router.AllocateTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	return c.newTransaction(timestamp), nil
}

func (c *Client) newTransaction(timestamp uint64) *Transaction {
	return &Transaction{client: c, timeline: c.GetTimeline(), reader: reader{router: c.router, clock: newFixedClock(timestamp), writes: writeBufferPool.Get().(*writeBuffer)}}
}

// StartTimestamp returns the timestamp of the snapshot that is read.
func (t *Transaction) StartTimestamp() Timestamp { return Timestamp(t.clock.timestamp.Load()) }

// Set writes a cell.
func (t *Transaction) Set(key Key, value []byte) {
	t.hasSetValue = true
	t.writes.appendWrite(rowcodec.OperationSet, key, value)
}

// Copy writes the value of source, or its absence, to a column of the same row.
func (t *Transaction) Copy(source Cell, column string) {
	key := Key{Table: source.Table, Row: source.Row, Column: column}
	switch {
	case !source.Exists:
		t.Delete(key)
	case column < source.Column && t.writes.hasRead(source):
		t.writes.appendCopy(key, rowcodec.NewReference(source.Column, uint64(source.Timestamp)), source.Value)
	case column == source.Column:
		// The value replaces that of its own cell, so it adds no lasting data.
		t.writes.appendWrite(rowcodec.OperationSet, key, source.Value)
	default:
		t.Set(key, source.Value)
	}
}

// HasSetValue reports whether Set was called, or a Copy stores its value again in another column.
// Without those, a full disk admits the transaction as a deletion.
func (t *Transaction) HasSetValue() bool { return t.hasSetValue }

// Delete removes a cell.
func (t *Transaction) Delete(key Key) { t.writes.appendWrite(rowcodec.OperationDelete, key, nil) }

// Add adds deltas to a counter, element by element. It never conflicts.
func (t *Transaction) Add(key Key, deltas ...int64) {
	var buffer [64]byte
	t.writes.appendWrite(rowcodec.OperationAdd, key, rowcodec.Vector(deltas).AppendEncoded(buffer[:0]))
}

// Notify makes the observers of a column run for a row, without writing to it.
func (t *Transaction) Notify(key Key) { t.writes.appendWrite(rowcodec.OperationNotify, key, nil) }

// LockForRead makes this transaction conflict with overlapping writers of a cell.
func (t *Transaction) LockForRead(key Key) {
	t.writes.appendWrite(rowcodec.OperationReadLock, key, nil)
}

// Commit makes all the writes durable and visible at the timestamp that it
// returns, or none of them. A transaction without writes returns its start
// timestamp. Only after an *UndeterminedError is the outcome unknown.
func (t *Transaction) Commit(ctx context.Context) (Timestamp, error) {
	return t.CommitWithOptions(ctx, WriteOptions{})
}

// CommitWithOptions is Commit with options.
func (t *Transaction) CommitWithOptions(ctx context.Context, options WriteOptions) (Timestamp, error) {
	if t.isFinished {
		return 0, errors.New("transaction has already finished")
	}
	t.isFinished = true
	buffer := t.writes
	t.writes = &writeBuffer{}
	encoded, err := buffer.encode()
	if err != nil {
		return 0, err
	}
	if encoded.primaryIndex < 0 {
		buffer.release()
		return t.StartTimestamp(), nil
	}
	c := &commit{client: t.client, encodedRows: encoded, primaryRow: bytes.Clone(encoded.GetRow(encoded.primaryIndex)), startTimestamp: uint64(t.StartTimestamp())}
	c.timeline, c.firstStartTimestamp = t.timeline, uint64(t.firstStartTimestamp)
	c.options = options.addContextOptions(ctx)
	// An observer uses the reserve for any run, but frees space only with one that sets no value.
	c.freesSpace = !t.hasSetValue || (c.options.UsesDiskReserve && len(options.DrainedObservers) == 0)
	c.ownsBuffer.Store(true)
	timestamp, err := c.run(ctx)
	// Settle needs the rows of an undetermined commit, at any later time.
	if c.ownsBuffer.Swap(false) && !errors.Is(err, ErrUndetermined) {
		buffer.release()
	}
	return timestamp, err
}
