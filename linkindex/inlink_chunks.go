package linkindex

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// Every cell of a head row starts with a varint, its contribution to the count.
// A chunk then lists link changes:
//
//	byte     linkOperation << relBitCount | crawl.Rel
//	uvarint  length of the prefix shared with the previous relative source key
//	string   rest of the relative source key
//	string   anchor
const (
	unpackedCountColumn = "a"
	baseColumnPrefix    = "b"
	deltaColumnPrefix   = "d"

	// maxChunkBytes keeps chunks in the stores' write buffers and out of blob files.
	maxChunkBytes = 496
)

type linkOperation byte

const (
	operationRemove linkOperation = iota
	operationUpdate
	operationAdd
)

type linkChange struct {
	relativeSource string
	anchor         []byte
	operation      linkOperation
	rel            crawl.Rel
}

// chunkWriter writes link changes to the chunks of one head row at a time.
type chunkWriter struct {
	transaction                    client.ReadWriter
	row, columnPrefix              string
	chunkCount                     int
	countDelta                     int64
	content, previousSource, value []byte
}

func (w *chunkWriter) startRow(row, columnPrefix string) {
	w.row, w.columnPrefix, w.chunkCount = row, columnPrefix, 0
}

func (w *chunkWriter) appendChange(operation linkOperation, relativeSource []byte, rel crawl.Rel, anchor []byte) {
	const maxFramingBytes = 7
	if len(w.content)+len(relativeSource)+len(anchor)+maxFramingBytes > maxChunkBytes {
		w.flushChunk()
	}
	sharedLength := 0
	for sharedLength < min(len(w.previousSource), len(relativeSource)) && w.previousSource[sharedLength] == relativeSource[sharedLength] {
		sharedLength++
	}
	w.content = binary.AppendUvarint(append(w.content, byte(operation)<<relBitCount|byte(rel)), uint64(sharedLength))
	w.content = append(binary.AppendUvarint(w.content, uint64(len(relativeSource)-sharedLength)), relativeSource[sharedLength:]...)
	w.content = append(binary.AppendUvarint(w.content, uint64(len(anchor))), anchor...)
	w.previousSource = append(w.previousSource[:0], relativeSource...)
	w.countDelta += int64(operation) - int64(operationUpdate)
}

func (w *chunkWriter) flushChunk() {
	if len(w.content) == 0 {
		return
	}
	column := w.columnPrefix
	if w.chunkCount > 0 {
		column += string(binary.AppendUvarint(nil, uint64(w.chunkCount)))
	}
	w.value = append(binary.AppendVarint(w.value[:0], w.countDelta), w.content...)
	w.transaction.Set(client.Key{Table: inlinkTable, Row: w.row, Column: column}, w.value)
	w.content, w.previousSource, w.countDelta = w.content[:0], w.previousSource[:0], 0
	w.chunkCount++
}

func isUnpacked(head []client.Cell) bool {
	return len(head) > 0 && head[0].Column == unpackedCountColumn
}

func sumCounts(head []client.Cell) (count int64) {
	for _, cell := range head {
		delta, _ := binary.Varint(cell.Value)
		count += delta
	}
	return count
}

// countChanges returns the number of link changes that head stores.
func countChanges(head []client.Cell) (changeCount int) {
	for _, cell := range head {
		decoder := pageDecoder{unread: cell.Value}
		for decoder.readUvarint(); len(decoder.unread) > 0 && decoder.err == nil; changeCount++ {
			decoder.readBytes(1)
			decoder.readUvarint()
			decoder.readBytes(decoder.readUvarint())
			decoder.readBytes(decoder.readUvarint())
		}
	}
	return changeCount
}

// isHalfSuperseded reports whether head stores at least two changes for each link.
func isHalfSuperseded(head []client.Cell) bool { return int64(countChanges(head)) >= 2*sumCounts(head) }

// mergeChanges returns the last change of each source in head, sorted by source.
// It omits a source that head adds and removes.
func mergeChanges(head []client.Cell) (merged []linkChange, err error) {
	changes := make([]linkChange, 0, countChanges(head))
	for _, cell := range head {
		decoder, previous := pageDecoder{unread: cell.Value}, ""
		for decoder.readUvarint(); len(decoder.unread) > 0 && decoder.err == nil; {
			header, sharedLength := decoder.readBytes(1)[0], decoder.readUvarint()
			if sharedLength > uint64(len(previous)) {
				return nil, &MalformedRowError{Key: cell.Key}
			}
			previous = previous[:sharedLength] + string(decoder.readBytes(decoder.readUvarint()))
			changes = append(changes, linkChange{previous, decoder.readBytes(decoder.readUvarint()), linkOperation(header >> relBitCount), crawl.Rel(header & relMask)})
		}
		if decoder.err != nil {
			return nil, &MalformedRowError{Key: cell.Key, Cause: decoder.err}
		}
	}
	order := make([]int32, len(changes))
	for index := range order {
		order[index] = int32(index)
	}
	slices.SortFunc(order, func(a, b int32) int {
		return cmp.Or(cmp.Compare(changes[a].relativeSource, changes[b].relativeSource), cmp.Compare(a, b))
	})
	merged = make([]linkChange, 0, len(changes))
	for low, high := 0, 0; low < len(order); low = high {
		first := changes[order[low]]
		for high++; high < len(order) && changes[order[high]].relativeSource == first.relativeSource; {
			high++
		}
		if last := changes[order[high-1]]; first.operation != operationAdd || last.operation != operationRemove {
			merged = append(merged, last)
		}
	}
	return merged, nil
}
