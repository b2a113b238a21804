package client

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cockroachdb/crlib/crbytes"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
)

// encodedRows is the sorted writes of a buffer as one batch. It aliases the buffer,
// so a request must have copies of its rows: the request can outlive the buffer.
type encodedRows struct {
	buffer *writeBuffer
	batch  rowcodec.Batch
	// bounds locates each row in batch.
	bounds []rowBound
	// primaryIndex is a row that sets or deletes a cell, or else the first that has more
	// than read locks. It is negative if there is no such row.
	primaryIndex int
	err          error
}

type rowBound struct {
	// The row's entry in the batch ends with its mutations.
	mutationsStart, end uint32
	// writeIndex is that of the row's first write in the sorted buffer.
	writeIndex uint32
	rowLength  uint16
	writesCell bool
}

// These bound the bytes of a batch that are not keys or values.
const (
	maxMutationFramingBytes = 7
	maxRowFramingBytes      = 10
)

func (b *writeBuffer) encode() (*encodedRows, error) {
	if b.err != nil {
		return nil, b.err
	}
	e := &encodedRows{buffer: b, primaryIndex: -1, batch: b.encoded.batch[:0], bounds: slices.Grow(b.encoded.bounds[:0], cap(b.writes))}
	if cap(e.batch) < len(b.arena)/2 {
		e.batch = slices.Grow(e.batch, len(b.arena)+maxRowFramingBytes*len(b.writes))
	}
	var previousPrefix []byte
	writeIndex := 0
	b.sortWrites(func(group []write) {
		if len(group) > 0 {
			prefix := b.getPrefix(group[0].prefixOffset)
			e.appendGroup(prefix, crbytes.CommonPrefix(previousPrefix, prefix), group, writeIndex)
			previousPrefix, writeIndex = prefix, writeIndex+len(group)
		}
	})
	e.choosePrimary()
	// The commit does not need the values that were read.
	b.readVersions, b.copiedValues = nil, nil
	b.encoded = *e
	return e, e.err
}

// appendGroup appends the sorted writes of one prefix, of which the previous row has sharedLength bytes.
func (e *encodedRows) appendGroup(prefix []byte, sharedLength int, group []write, writeIndex int) {
	b, batch, head := e.buffer, []byte(e.batch), prefix[sharedLength:]
	var previousSuffix []byte
	for low, high := 0, 0; low < len(group); low = high {
		suffix, mutationBytes := b.getSuffix(group[low]), int(group[low].mutationLength)
		for high++; high < len(group) && bytes.Equal(b.getSuffix(group[high]), suffix); high++ {
			mutationBytes += int(group[high].mutationLength)
		}
		tail := suffix
		if len(previousSuffix) > 0 {
			tail = suffix[crbytes.CommonPrefix(previousSuffix, suffix):]
		}
		rowLength, unsharedLength := len(prefix)+len(suffix), len(head)+len(tail)
		batch = binary.AppendUvarint(binary.AppendUvarint(batch, uint64(rowLength-unsharedLength)), uint64(unsharedLength))
		batch = binary.AppendUvarint(append(append(batch, head...), tail...), uint64(mutationBytes))
		bound := rowBound{mutationsStart: uint32(len(batch)), end: uint32(len(batch) + mutationBytes), writeIndex: uint32(writeIndex + low), rowLength: uint16(rowLength)}
		for _, w := range group[low:high] {
			batch = append(batch, b.getEncodedMutation(w)...)
			bound.writesCell = bound.writesCell || rowcodec.Mutation{Operation: w.operation}.WritesCell()
			if e.primaryIndex < 0 && w.operation != rowcodec.OperationReadLock {
				e.primaryIndex = len(e.bounds)
			}
		}
		if mutationBytes > MaxRowWriteBytes {
			last := group[high-1]
			e.err = fmt.Errorf("%w: it writes %d bytes to the row of %s; the limit is %d", ErrTooLarge, mutationBytes, decodeKey(b.getRow(last), b.getMutation(last).Column), MaxRowWriteBytes)
		}
		e.bounds, head, previousSuffix = append(e.bounds, bound), nil, suffix
	}
	e.batch = batch
}

// CountRows implements routing.RowList.
func (e *encodedRows) CountRows() int { return len(e.bounds) }

// GetRow implements routing.RowList.
func (e *encodedRows) GetRow(index int) []byte {
	return e.buffer.getRow(e.buffer.writes[e.bounds[index].writeIndex])
}

// choosePrimary changes nothing unless a row writes a cell.
func (e *encodedRows) choosePrimary() {
	// Large transactions all begin in the same shard, which would decide every one of
	// them and answer every check of their locks.
	const minRandomPrimaryWrites = 64
	start := 0
	if len(e.buffer.writes) >= minRandomPrimaryWrites {
		start = rand.N(len(e.bounds))
	}
	for offset := range e.bounds {
		if index := (start + offset) % len(e.bounds); e.bounds[index].writesCell {
			e.primaryIndex = index
			return
		}
	}
}

// countBytes returns at least the size of the batch of rows[low:high].
func (e *encodedRows) countBytes(low, high int) int {
	return maxRowFramingBytes + int(e.bounds[low].rowLength) + int(e.bounds[high-1].end-e.bounds[low].mutationsStart)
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
	batch = batch.Append(nil, e.GetRow(low), rowcodec.Mutations(e.batch[first.mutationsStart:first.end]))
	return append(batch, e.batch[first.end:e.bounds[high-1].end]...)
}
