package linkindex

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// The referring domains of a domain are a field of its row, and so are in the partition of its counters.
// v0.4.0 selects them by the hash of their own table. The consumers of all partitions must change from that
// rule at one timestamp, or an event would be in none: the commit of schema.ReferrerPartitionKey. An
// interval that contains this commit has the event in both partitions.

// referrerPartitionClusterVersion is the first cluster version at which no gateway of v0.4.0 serves a feed.
const referrerPartitionClusterVersion = 8

// enableReferrerPartitions writes schema.ReferrerPartitionKey, if the cluster version allows it.
func (x *Index) enableReferrerPartitions(ctx context.Context) error {
	_, err := x.cluster.UpdateWithOptions(ctx, client.WriteOptions{UsesDiskReserve: true}, func(transaction client.ReadWriter) error {
		cell, err := transaction.Get(ctx, schema.ReferrerPartitionKey)
		if err == nil && !cell.Exists && x.cluster.GetClusterVersion() >= referrerPartitionClusterVersion {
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
	return func(yield func(ChangePart, error) bool) {
		tables, err := s.listReferrerPartitionTables(ctx)
		if err != nil {
			yield(nil, err)
			return
		}
		rows := s.getRange(ranking.ReferrerCountTable)
		rows.ChangePartition = client.Partition{}
		referrerCountView.splitRows(ctx, s, rows, func(row []byte) bool {
			return slices.ContainsFunc(tables, func(table string) bool { return s.query.Partition.HasChangesOfRow(table, string(row)) })
		})(yield)
	}
}

// listReferrerPartitionTables returns the tables by whose hashes the two ends of the interval select a domain.
func (s *changeScan) listReferrerPartitionTables(ctx context.Context) (tables []string, _ error) {
	for _, snapshot := range []*client.Snapshot{s.earlier, s.snapshot} {
		cell, err := snapshot.Get(ctx, schema.ReferrerPartitionKey)
		if err != nil {
			return nil, err
		}
		table := ranking.ReferrerCountTable
		if cell.Exists {
			table = schema.DomainTable
		}
		tables = append(tables, table)
	}
	return slices.Compact(tables), nil
}
