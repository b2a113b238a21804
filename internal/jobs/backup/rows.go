package backup

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// row is the content of one row in one backup.
type row struct {
	key             []byte
	cells, counters rowcodec.Mutations
}

// batchCursor is at a row of a valid batch, or at its end if mutations is nil.
type batchCursor struct {
	rest      rowcodec.Batch
	key       []byte
	mutations rowcodec.Mutations
}

func (c *batchCursor) advance() {
	if c.mutations = nil; len(c.rest) > 0 {
		sharedLength, suffixStart, suffixEnd, mutationsStart, end := c.rest.LocateRow(0)
		c.key = append(c.key[:sharedLength], c.rest[suffixStart:suffixEnd]...)
		c.mutations, c.rest = rowcodec.Mutations(c.rest[mutationsStart:end]), c.rest[end:]
	}
}

// takeRow appends the mutations of the row key, if the cursor is there, and then advances.
func (c *batchCursor) takeRow(mutations rowcodec.Mutations, key []byte) rowcodec.Mutations {
	if c.mutations == nil || !bytes.Equal(c.key, key) {
		return mutations
	}
	if mutations == nil {
		mutations = slices.Clip(c.mutations)
	} else {
		mutations = append(mutations, c.mutations...)
	}
	c.advance()
	return mutations
}

// rowCursor reads whole rows from the consecutive chunks of one backup.
type rowCursor struct {
	row
	// memberIndex is that of the backup in its chain.
	memberIndex               int
	nextChunk                 func() (*pb.BackupChunk, error, bool)
	cellCursor, counterCursor batchCursor
	err                       error
}

// loadChunk reports whether any row is left.
func (c *rowCursor) loadChunk() bool {
	for c.cellCursor.mutations == nil && c.counterCursor.mutations == nil && c.err == nil {
		chunk, err, exists := c.nextChunk()
		if c.err = err; !exists {
			return false
		}
		c.cellCursor.rest, c.counterCursor.rest = chunk.GetCells(), chunk.GetCounters()
		c.cellCursor.advance()
		c.counterCursor.advance()
	}
	return c.err == nil
}

// advance returns false at the end, and after an error, which it leaves in c.err.
func (c *rowCursor) advance() bool {
	if !c.loadChunk() {
		return false
	}
	first := &c.cellCursor
	if first.mutations == nil || (c.counterCursor.mutations != nil && bytes.Compare(c.counterCursor.key, first.key) < 0) {
		first = &c.counterCursor
	}
	c.row = row{key: append(c.key[:0], first.key...)}
	for {
		c.cells, c.counters = c.cellCursor.takeRow(c.cells, c.key), c.counterCursor.takeRow(c.counters, c.key)
		// The last row of a chunk may continue in the next.
		if c.cellCursor.mutations != nil || c.counterCursor.mutations != nil || !c.loadChunk() {
			return c.err == nil
		}
	}
}

// appendMergedMutations appends the cells or the counters of a row after an increment.
func appendMergedMutations(merged, earlier, changes rowcodec.Mutations) rowcodec.Mutations {
	for len(earlier) > 0 || len(changes) > 0 {
		kept, laterKept := earlier.CutFirst()
		change, laterChanges := changes.CutFirst()
		order := bytes.Compare(kept.Column, change.Column)
		if len(changes) == 0 || (len(earlier) > 0 && order < 0) {
			// A copy stands for the value that its column, a later one, had in its own backup.
			if kept.Operation == rowcodec.OperationCopy && hasColumn(changes, rowcodec.Reference(kept.Value).GetColumn()) {
				kept.Operation, kept.Value = rowcodec.OperationSet, laterKept.FindCopiedValue(kept)
			}
			merged, earlier = merged.Append(kept), laterKept
			continue
		}
		if changes = laterChanges; order == 0 {
			earlier = laterKept
		}
		if change.Operation != rowcodec.OperationDelete {
			merged = merged.Append(change)
		}
	}
	return merged
}

func hasColumn(mutations rowcodec.Mutations, column []byte) bool {
	for mutation := range mutations.All() {
		if bytes.Equal(mutation.Column, column) {
			return true
		}
	}
	return false
}
