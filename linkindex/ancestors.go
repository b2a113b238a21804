package linkindex

import (
	"context"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// indexIDRowPrefix and an ID that the index has had form a row of MetadataTable. Backups and
// recoveries keep those rows, so they list the ancestors of the index.
const indexIDRowPrefix = "index_id/"

// NewIDRecord returns the cell by which an index knows indexID as its own or that of an ancestor.
func NewIDRecord(indexID client.Timestamp) client.Cell {
	return client.Cell{Key: client.Key{Table: MetadataTable, Row: indexIDRowPrefix + indexID.String(), Column: schema.ValueColumn}, Value: []byte{1}, Exists: true}
}

// RecordID stores GetCreationTimestamp for the ListIDs of this index and its descendants. Every
// gateway calls it when it starts, and in each new history.
func (x *Index) RecordID(ctx context.Context) error {
	_, err := x.cluster.UpdateWithOptions(ctx, client.WriteOptions{UsesDiskReserve: true}, func(transaction client.ReadWriter) error {
		record := NewIDRecord(x.GetCreationTimestamp())
		cell, err := transaction.Get(ctx, record.Key)
		if err == nil && !cell.Exists {
			transaction.Set(record.Key, record.Value)
		}
		return err
	})
	return err
}

// ListIDs returns GetCreationTimestamp and the known IDs of the indexes from which this one
// descends by restores and recoveries. It may return an ID twice.
func (x *Index) ListIDs(ctx context.Context) ([]client.Timestamp, error) {
	snapshot, err := x.cluster.NewSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	// Earlier releases record no ID, but an index that was never restored has its first as this commit timestamp.
	suffixList, err := snapshot.Get(ctx, schema.SuffixListKey)
	if err != nil {
		return nil, err
	}
	recordedIDs, err := schema.CollectRows(schema.DecodeRows(snapshot.Scan(ctx, client.NewPrefixRange(MetadataTable, indexIDRowPrefix)), func(cell client.Cell) (client.Timestamp, error) {
		return client.ParseTimestamp(strings.TrimPrefix(cell.Row, indexIDRowPrefix))
	}))
	return append(recordedIDs, suffixList.Timestamp, x.GetCreationTimestamp()), err
}
