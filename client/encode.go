package client

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cutwater/cutwater/internal/rowcodec"
	"github.com/cutwater/cutwater/internal/rpc"
)

// encodedRows is the sorted writes of a buffer as one batch. It aliases the buffer,
// so a request must have copies of its rows: the request can outlive the buffer.
type encodedRows struct {
	buffer *writeBuffer
	rows   [][]byte
	batch  rowcodec.Batch
	// bounds[i] locates rows[i] in batch.
	bounds []rowBound
	// primaryIndex is a row that sets or deletes a cell, or else the first that has more
	// than read locks. It is negative if there is no such row.
	primaryIndex int
	// mutations are those of the row that is being encoded.
	mutations rowcodec.Mutations
}

type rowBound struct {
	// The row's entry in the batch ends with its mutations.
	mutationsStart, end uint32
	writesCell          bool
}

func (b *writeBuffer) encode() (_ *encodedRows, err error) {
	if b.err != nil {
		return nil, b.err
	}
	const maxMutationFramingBytes = 7
	e := &encodedRows{
		buffer: b, primaryIndex: -1, batch: b.encoded.batch[:0], mutations: b.encoded.mutations[:0],
		rows: slices.Grow(b.encoded.rows[:0], cap(b.writes)), bounds: slices.Grow(b.encoded.bounds[:0], cap(b.writes)),
	}
	if cap(e.batch) < len(b.arena)/2 {
		e.batch = slices.Grow(e.batch, len(b.arena))
	}
	var row []byte
	mutationBytes, writesCell := 0, false
	b.sortWrites(func(w write) {
		if nextRow := b.getRow(w); !bytes.Equal(nextRow, row) {
			e.appendRow(row, writesCell)
			row, mutationBytes, writesCell = nextRow, 0, false
		}
		if e.primaryIndex < 0 && w.operation != rowcodec.OperationReadLock {
			e.primaryIndex = len(e.rows)
		}
		mutation := b.getMutation(w)
		e.mutations, writesCell = e.mutations.Append(mutation), writesCell || mutation.WritesCell()
		if mutationBytes += len(mutation.Column) + len(mutation.Value) + maxMutationFramingBytes; mutationBytes > MaxRowWriteBytes {
			err = fmt.Errorf("%w: it writes %d bytes to the row of %s; the limit is %d", ErrTooLarge, mutationBytes, decodeKey(row, mutation.Column), MaxRowWriteBytes)
		}
	})
	e.appendRow(row, writesCell)
	e.choosePrimary()
	// The commit needs neither the values that were read nor a second copy of its largest row.
	b.readVersions, b.copiedValues = nil, nil
	if cap(e.mutations) >= minLargeArenaBytes {
		e.mutations = nil
	}
	b.encoded = *e
	return e, err
}

// appendRow moves e.mutations, if there are any, to the batch.
func (e *encodedRows) appendRow(row []byte, writesCell bool) {
	if len(e.mutations) == 0 {
		return
	}
	var previousRow []byte
	if len(e.rows) > 0 {
		previousRow = e.rows[len(e.rows)-1]
	}
	e.batch, e.rows = e.batch.Append(previousRow, row, e.mutations), append(e.rows, slices.Clip(row))
	e.bounds = append(e.bounds, rowBound{uint32(len(e.batch) - len(e.mutations)), uint32(len(e.batch)), writesCell})
	e.mutations = e.mutations[:0]
}

// choosePrimary changes nothing unless a row writes a cell.
func (e *encodedRows) choosePrimary() {
	// Large transactions all begin in the same shard, which would decide every one of
	// them and answer every check of their locks.
	const minRandomPrimaryWrites = 64
	start := 0
	if len(e.buffer.writes) >= minRandomPrimaryWrites {
		start = rand.N(len(e.rows))
	}
	for offset := range e.rows {
		if index := (start + offset) % len(e.rows); e.bounds[index].writesCell {
			e.primaryIndex = index
			return
		}
	}
}

// countBytes returns at least the size of the batch of rows[low:high].
func (e *encodedRows) countBytes(low, high int) int {
	const maxRowFramingBytes = 10
	return maxRowFramingBytes + len(e.rows[low]) + int(e.bounds[high-1].end-e.bounds[low].mutationsStart)
}

var batchPool = sync.Pool{New: func() any { return new(rowcodec.Batch) }}

// buildBatch returns the batch of rows[low:high] in one of two forms. Neither aliases the buffer.
func (e *encodedRows) buildBatch(low, high int) (rowcodec.Batch, rowcodec.CompressedBatch) {
	if byteCount := e.countBytes(low, high); byteCount > rpc.MaxBatchBytes {
		return e.appendRows(make(rowcodec.Batch, 0, byteCount), low, high), nil
	}
	batch := batchPool.Get().(*rowcodec.Batch)
	defer batchPool.Put(batch)
	*batch = e.appendRows((*batch)[:0], low, high)
	if compressed := batch.Compress(); compressed != nil {
		return nil, compressed
	}
	return bytes.Clone(*batch), nil
}

// appendRows appends rows[low:high] to an empty batch.
func (e *encodedRows) appendRows(batch rowcodec.Batch, low, high int) rowcodec.Batch {
	first := e.bounds[low]
	batch = batch.Append(nil, e.rows[low], rowcodec.Mutations(e.batch[first.mutationsStart:first.end]))
	return append(batch, e.batch[first.end:e.bounds[high-1].end]...)
}
