package ranking

import (
	"fmt"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// maxBatchBytes bounds each read of a batch, and its writes.
const maxBatchBytes = client.MaxTransactionBytes / 2

// writeSet holds writes apart from their transaction, which cannot take any back.
type writeSet struct {
	writes    []client.Cell
	byteCount int
	// addsData is false if the writes only follow removals, and so must be admitted by a full disk.
	addsData bool
}

func (w *writeSet) addWrite(cell client.Cell) {
	w.writes, w.byteCount = append(w.writes, cell), w.byteCount+len(cell.Row)+len(cell.Value)
}

// moveIndexRow moves an empty cell. The row "" stands for none.
func (w *writeSet) moveIndexRow(table, oldRow, newRow string) {
	if oldRow != newRow && oldRow != "" {
		w.addWrite(client.Cell{Key: buildKey(table, oldRow)})
	}
	if oldRow != newRow && newRow != "" {
		w.addWrite(client.Cell{Key: buildKey(table, newRow), Exists: true})
	}
}

func (w *writeSet) checkSize() error {
	if w.byteCount > maxBatchBytes {
		return fmt.Errorf("%w: the ranking updates write %d bytes; the limit is %d", client.ErrTooLarge, w.byteCount, maxBatchBytes)
	}
	return nil
}

func (w *writeSet) writeTo(transaction client.ReadWriter) {
	if !w.addsData {
		transaction = schema.ReplacementWriter{ReadWriter: transaction}
	}
	for _, cell := range w.writes {
		if cell.Exists {
			transaction.Set(cell.Key, cell.Value)
		} else {
			transaction.Delete(cell.Key)
		}
	}
}
