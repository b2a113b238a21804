package mvcc

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// Chunks double up to these sizes, so a read of one cell allocates no more than that needs.
	maxArenaCellCount  = 64
	maxArenaChunkBytes = 8 << 10
	// A longer value has its own allocation, which is not cleared first.
	maxArenaValueBytes = 256
)

// resultArena allocates the cells of a read and their bytes from a few chunks.
type resultArena struct {
	cells []pb.Cell
	chunk []byte
}

func (a *resultArena) newCell(value []byte, timestamp uint64) *pb.Cell {
	if len(a.cells) == cap(a.cells) {
		a.cells = make([]pb.Cell, 0, min(2*cap(a.cells)+1, maxArenaCellCount))
	}
	a.cells = a.cells[:len(a.cells)+1]
	cell := &a.cells[len(a.cells)-1]
	cell.Value, cell.Timestamp = value, timestamp
	return cell
}

// reserveBytes returns an empty slice with the capacity byteCount.
func (a *resultArena) reserveBytes(byteCount int) []byte {
	if a.chunk == nil || cap(a.chunk)-len(a.chunk) < byteCount {
		a.chunk = make([]byte, 0, byteCount+min(2*cap(a.chunk), maxArenaChunkBytes))
	}
	start := len(a.chunk)
	a.chunk = a.chunk[:start+byteCount]
	return a.chunk[start : start : start+byteCount]
}

func (a *resultArena) copyBytes(value []byte) []byte {
	if len(value) > maxArenaValueBytes {
		return bytes.Clone(value)
	}
	return append(a.reserveBytes(len(value)), value...)
}

// decodeText inverts appendEscaped.
func (a *resultArena) decodeText(terminated []byte) []byte {
	escaped := terminated[:len(terminated)-1]
	return slices.Clip(appendUnescaped(a.reserveBytes(len(escaped)), escaped))
}
