package client

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"strings"
	"sync"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// changeScanWindow is the number of shards that one scan of changes reads ahead.
const changeScanWindow = 8

// Write is one committed version of a cell.
type Write struct {
	Value    []byte
	IsDelete bool
}

// Change is what the transactions of an interval did to one cell or counter.
type Change struct {
	Key
	// First and Last are the cell's oldest and newest versions in the interval, which
	// may be the same one. They are zero for a counter.
	First, Last Write
	// Delta is nil for a cell. For a counter it is the sum of the interval's deltas,
	// without trailing zeros, and never empty.
	Delta []int64
}

// ScanChanges yields the cells and counters of a range that were written after since
// and no later than the snapshot: by row, then cells before counters, then by column.
// Applied to the snapshot at since, they give this snapshot. rows.Limit is ignored.
//
// It fails with ErrSnapshotTooOld once garbage collection has passed since, and ends
// after yielding an error. Its memory does not depend on the number of changes, which
// share blocks of memory: clone what is kept for long.
func (s *Snapshot) ScanChanges(ctx context.Context, rows Range, since Timestamp) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		start, end, err := rows.getSpan()
		switch {
		case err != nil:
		case since == 0:
			err = fmt.Errorf("%w: timestamp 0 precedes the cluster", ErrSnapshotTooOld)
		case since > s.Timestamp():
			err = fmt.Errorf("%w: since %s is above the snapshot %s", ErrFutureTimestamp, since, s.Timestamp())
		default:
			request := &pb.ReadRequest{SinceTimestamp: uint64(since), Timestamp: uint64(s.Timestamp()), Column: []byte(rows.Column)}
			decoder := changeDecoder{table: rows.Table}
			err = visitChangePages(ctx, s.router, start, end, request, func(page mvcc.Batch) bool { return decoder.yieldChanges(page, yield) })
		}
		if err != nil {
			yield(Change{}, convertError(err))
		}
	}
}

type changePage struct {
	changes mvcc.Batch
	err     error
}

// visitChangePages passes the pages of [start, end) to visit, in order, until it
// returns false. Each shard in the window has at most two pages in memory.
func visitChangePages(ctx context.Context, router *routing.Router, start, end []byte, request *pb.ReadRequest, visit func(mvcc.Batch) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	var window []chan changePage
	for {
		for len(window) < changeScanWindow && bytes.Compare(start, end) < 0 {
			shardEnd, err := router.FindShardEnd(ctx, start)
			if err != nil {
				return err
			}
			pieceStart, pieceEnd, pages := start, routing.MinRow(shardEnd, end), make(chan changePage, 1)
			start, window = pieceEnd, append(window, pages)
			readers.Go(func() { readChangePages(ctx, router, pieceStart, pieceEnd, request, pages) })
		}
		if len(window) == 0 {
			return nil
		}
		for page := range window[0] {
			if page.err != nil || !visit(page.changes) {
				return page.err
			}
		}
		// A reader that was canceled closes its channel early.
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		window = window[1:]
	}
}

// readChangePages sends the pages of [start, end), whichever shards hold them by now,
// and closes pages.
func readChangePages(ctx context.Context, router *routing.Router, start, end []byte, request *pb.ReadRequest, pages chan<- changePage) {
	defer close(pages)
	for bytes.Compare(start, end) < 0 {
		var next []byte
		response, err := router.Call(ctx, start, func(shardEnd []byte) *pb.Request {
			next = routing.MinRow(shardEnd, end)
			return &pb.Request{Start: start, End: next, Body: &pb.Request_Read{Read: request}}
		})
		if start = response.GetRead().GetResumeRow(); len(start) == 0 {
			start = next
		}
		if err == nil && len(response.Read.Changes) == 0 {
			continue
		}
		select {
		case pages <- changePage{response.GetRead().GetChanges(), err}:
			if err != nil {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

// changeDecoder turns the pages of one table into changes.
type changeDecoder struct {
	table string
	// column is the last column's name, which the next change usually shares.
	column string
	// rows and deltas are the blocks that the next changes are allocated from.
	rows   strings.Builder
	deltas mvcc.Vector
}

// The lengths of those blocks.
const rowBlockLength, deltaBlockLength = 8 << 10, 1 << 10

func (d *changeDecoder) copyRow(row []byte) string {
	if d.rows.Cap()-d.rows.Len() < len(row) {
		d.rows.Reset()
		d.rows.Grow(max(len(row), rowBlockLength))
	}
	d.rows.Write(row)
	return d.rows.String()[d.rows.Len()-len(row):]
}

// yieldChanges reports whether yield accepted all the changes of page.
func (d *changeDecoder) yieldChanges(page mvcc.Batch, yield func(Change, error) bool) bool {
	for rowKey, mutations := range page.All() {
		row := d.copyRow(rowKey[len(d.table)+1:])
		var change Change
		for mutation := range mutations.All() {
			write := Write{Value: mutation.Value, IsDelete: mutation.Operation == mvcc.OperationDelete}
			if change.Column == string(mutation.Column) && mutation.WritesCell() {
				change.Last = write
				continue
			}
			if change.Column != "" && !yield(change, nil) {
				return false
			}
			if d.column != string(mutation.Column) {
				d.column = string(mutation.Column)
			}
			if change = (Change{Key: Key{Table: d.table, Row: row, Column: d.column}}); mutation.WritesCell() {
				change.First, change.Last = write, write
			} else {
				change.Delta = d.decodeDelta(mutation.Value)
			}
		}
		if !yield(change, nil) {
			return false
		}
	}
	return true
}

func (d *changeDecoder) decodeDelta(encoded []byte) []int64 {
	// An element takes at least one byte.
	if cap(d.deltas) < len(encoded) {
		d.deltas = make(mvcc.Vector, 0, max(len(encoded), deltaBlockLength))
	}
	delta := d.deltas.AddEncoded(encoded)
	d.deltas = delta[len(delta):]
	return delta[:len(delta):len(delta)]
}
