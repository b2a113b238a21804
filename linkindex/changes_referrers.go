package linkindex

import (
	"context"
	"fmt"
	"iter"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// The referring domains of a domain are a field of its row, and so are in the partition of its counters.
// v0.4.0 selected them by the hash of their own table. So a partition refuses a checkpoint from before
// schema.ReferrerPartitionKey: its consumer would keep the old values of the domains that it has lost,
// or write them over those of their new consumer.

// ErrPartitionChanged is the client.ErrSnapshotTooOld of a partitioned query of ReferrerCountChanges whose
// checkpoint precedes the upgrade from v0.4.0.
var ErrPartitionChanged = fmt.Errorf("%w: the upgrade has moved the referring_domains events to other partitions",
	client.ErrSnapshotTooOld)

// enableReferrerPartitions writes schema.ReferrerPartitionKey, unless it exists.
func (x *Index) enableReferrerPartitions(ctx context.Context) error {
	_, err := x.cluster.UpdateWithOptions(ctx, client.WriteOptions{UsesDiskReserve: true}, func(transaction client.ReadWriter) error {
		cell, err := transaction.Get(ctx, schema.ReferrerPartitionKey)
		if err == nil && !cell.Exists {
			schema.ReplacementWriter{ReadWriter: transaction}.Set(cell.Key, nil)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("configure the partitions of the change feed: %w", err)
	}
	return nil
}

// splitReferrerCounts scans the changes of all domains, and keeps those of the query's partition.
func (s *changeScan) splitReferrerCounts(ctx context.Context) iter.Seq2[ChangePart, error] {
	rows := s.getRange(ranking.ReferrerCountTable)
	rows.ChangePartition = client.Partition{}
	return referrerCountView.splitRows(ctx, s, rows, func(row []byte) bool {
		return s.query.Partition.HasChangesOfRow(schema.DomainTable, string(row))
	})
}

// checkReferrerPartitions fails with ErrPartitionChanged if the query's checkpoint is of the former partitions.
func (s *changeScan) checkReferrerPartitions(ctx context.Context) error {
	if !s.query.hasView(ReferrerCountChanges) || s.query.Partition.IsWhole() {
		return nil
	}
	isCurrent, err := s.index.isVersion8Snapshot(ctx, s.earlier)
	if err == nil && !isCurrent {
		return ErrPartitionChanged
	}
	return err
}
