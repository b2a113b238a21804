package ranking

import (
	"bytes"
	"context"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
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

// queueRecorder keeps the cells of updates that pass through it.
type queueRecorder struct {
	client.ReadWriter
	cells []client.Cell
}

// Copy is how Updates writes a cell.
func (r *queueRecorder) Copy(source client.Cell, column string) {
	if r.ReadWriter.Copy(source, column); source.Table == updateTable {
		r.cells = append(r.cells, client.Cell{Key: source.Key, Value: bytes.Clone(source.Value)})
	}
}

// ForecastWrites passes to writer what runFirstStage writes, and then what the second stage would
// write for its updates. The reads of that stage go to forecast. It changes nothing in the cluster.
func (v *Views) ForecastWrites(ctx context.Context, forecast *admin.Forecast, writer client.ReadWriter, runFirstStage func(client.ReadWriter) error) error {
	recorder := &queueRecorder{ReadWriter: writer}
	if err := runFirstStage(recorder); err != nil || len(recorder.cells) == 0 {
		return err
	}
	snapshot, err := v.cluster.NewSnapshot(ctx)
	if err != nil {
		return err
	}
	changes := newBatch(forecast.NewReader(snapshot), v.metadata.GetDomains())
	for _, cell := range recorder.cells {
		if err := decodeUpdates(cell, changes); err != nil {
			return err
		}
	}
	if err := changes.computeWrites(ctx); err != nil {
		return err
	}
	changes.writeTo(writer)
	// A sample has no overflow rows. In a large index, each change of a link to a popular target reads one.
	for _, target := range changes.targets.changes {
		if linkCount := int(target.fields[linkField]); linkCount > 1 {
			forecast.AddReads(buildKey(anchorTable, joinParts(target.row, "")), linkCount)
		}
	}
	return nil
}
