package ranking

import (
	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// An initial load imports the queue and the markers of a fill whose first stage has ended. Views.Fill
// then notifies the buckets, and waits until they are empty.

// NewImportedUpdates returns the Updates of one batch of an import, whose number is the start
// timestamp of writer. A repeated batch gets the same rows. Consecutive batches are firstLookback
// apart, so that a run steps over the deleted cells of only one.
func NewImportedUpdates(writer client.ReadWriter) *Updates {
	updates := NewUpdates(writer)
	updates.rowInfix = formatQueuePosition(writer.StartTimestamp() * firstLookback)
	return updates
}

// MarkPageCounted records that the queue has the indexed version of the page in row.
func MarkPageCounted(writer client.ReadWriter, row string) {
	writer.Set(client.Key{Table: schema.PageTable, Row: row, Column: CountedColumn}, nil)
}
