package ranking

import (
	"fmt"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// maxBatchBytes bounds each read of a batch, and its writes.
const maxBatchBytes = client.MaxTransactionBytes * 2 / 5

// writeSet holds writes apart from their transaction, which cannot take any back.
type writeSet struct {
	writes []write
	// maxByteCount also bounds each read.
	byteCount, maxByteCount int
	// addsData is false if the writes only follow removals, and so must be admitted by a full disk.
	addsData bool
}

// write sets or deletes the cell of a row.
type write struct {
	table, row string
	value      []byte
	// cache, unless it is nil, gets the value once the batch has read all that it needs.
	cache  *cellCache
	exists bool
}

func (w *writeSet) addWrite(cell client.Cell, cache *cellCache) {
	w.writes, w.byteCount = append(w.writes, write{cell.Table, cell.Row, cell.Value, cache, cell.Exists}), w.byteCount+len(cell.Row)+len(cell.Value)
}

// moveIndexRow moves an empty cell. The row "" stands for none.
func (w *writeSet) moveIndexRow(table, oldRow, newRow string) {
	if oldRow != newRow && oldRow != "" {
		w.addWrite(client.Cell{Key: buildKey(table, oldRow)}, nil)
	}
	if oldRow != newRow && newRow != "" {
		w.addWrite(client.Cell{Key: buildKey(table, newRow), Exists: true}, nil)
	}
}

func (w *writeSet) checkSize() error {
	if w.byteCount > w.maxByteCount {
		return fmt.Errorf("%w: the ranking updates write %d bytes; the limit is %d", client.ErrTooLarge, w.byteCount, w.maxByteCount)
	}
	return nil
}

func (w *writeSet) writeTo(transaction client.ReadWriter) {
	if !w.addsData {
		transaction = schema.ReplacementWriter{ReadWriter: transaction}
	}
	for index := range w.writes {
		current := &w.writes[index]
		key := buildKey(current.table, current.row)
		if current.cache.storeCell(key, current.value); current.exists {
			transaction.Set(key, current.value)
		} else {
			transaction.Delete(key)
		}
	}
}
