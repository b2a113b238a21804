package linkindex

import (
	"cmp"
	"context"
	"fmt"
	"iter"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// The referring domains of a domain are a field of its row, and so are in the partition of its counters.
// v0.4.0 selects them by the hash of their own table. The consumers of all partitions must change from that
// rule at one timestamp, or an event would be in none: the commit of schema.ReferrerPartitionKey. A
// partition refuses an interval that contains this commit: its consumer would keep the old values of the
// domains that it has lost, or write them over those of their new consumer.

// ErrPartitionChanged is the client.ErrSnapshotTooOld of a partitioned query of ReferrerCountChanges whose
// interval contains the end of an upgrade from v0.4.0.
var ErrPartitionChanged = fmt.Errorf("%w: upgrade finalize has moved the referring_domains events to other partitions", client.ErrSnapshotTooOld)

// enableReferrerPartitions writes schema.ReferrerPartitionKey, if the cluster version allows it.
func (x *Index) enableReferrerPartitions(ctx context.Context) error {
	_, err := x.cluster.UpdateWithOptions(ctx, client.WriteOptions{UsesDiskReserve: true}, func(transaction client.ReadWriter) error {
		cell, err := transaction.Get(ctx, schema.ReferrerPartitionKey)
		if err == nil && !cell.Exists && x.writesVersion8() {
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
		return s.query.Partition.HasChangesOfRow(s.referrerPartitionTable, string(row))
	})
}

// readReferrerPartitionRule sets s.referrerPartitionTable, if the query needs it.
func (s *changeScan) readReferrerPartitionRule(ctx context.Context) error {
	if !s.query.hasView(ReferrerCountChanges) || s.query.Partition.IsWhole() {
		return nil
	}
	wasVersion8, earlierErr := s.index.IsVersion8Snapshot(ctx, s.earlier)
	isVersion8, err := s.index.IsVersion8Snapshot(ctx, s.snapshot)
	switch err := cmp.Or(earlierErr, err); {
	case err != nil:
		return err
	case isVersion8 != wasVersion8:
		return ErrPartitionChanged
	case isVersion8:
		s.referrerPartitionTable = schema.DomainTable
	default:
		s.referrerPartitionTable = ranking.ReferrerCountTable
	}
	return nil
}
