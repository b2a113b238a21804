package mvcc

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/memtable"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxSummaryColumnCount bounds the size of a summary, and the search for each mutation's column.
const maxSummaryColumnCount = 8

// SummarizeVersions lets other replicas commit the lock without decoding its rows, if those are
// compressed and have few columns. It must precede any concurrent use of the lock.
func (l *Lock) SummarizeVersions() {
	if len(l.CompressedRows) == 0 {
		return
	}
	summary := &pb.VersionSummary{FirstRow: l.FirstRow, LastRow: l.LastRow, BatchBytes: int64(len(l.Rows))}
	var digest kv.PartialDigest
	var lastColumn []byte
	for c := new(versionCursor).startBatch(l.Rows, 0); c.advance(); {
		key, column, value := c.getKey(), c.getColumn(), c.getValue()
		digest.AddEntry(key, value)
		summary.KeyCount++
		summary.ByteCount += int64(len(key) + len(value))
		if key.getKind() == kindTombstone {
			summary.DeletionCount++
		}
		if c.operation == rowcodec.OperationReadLock {
			summary.HasReadLocks = true
		}
		if lastColumn != nil && bytes.Equal(column, lastColumn) {
			continue
		}
		if lastColumn = column; len(summary.Columns) <= maxSummaryColumnCount && !hasColumn(summary, column) {
			summary.Columns = append(summary.Columns, column)
		}
	}
	if summary.PartialDigest = uint64(digest); len(summary.Columns) <= maxSummaryColumnCount {
		l.summary = summary
	}
}

func hasColumn(summary *pb.VersionSummary, column []byte) bool {
	return slices.ContainsFunc(summary.Columns, func(other []byte) bool { return bytes.Equal(other, column) })
}

// mayNotify reports whether IsObserved can hold for column and a mutation of the summary.
func mayNotify(summary *pb.VersionSummary, column *pb.ObservedColumn) bool {
	firstPrefix := summary.FirstRow[:min(len(summary.FirstRow), len(column.TablePrefix))]
	return hasColumn(summary, column.Column) && bytes.Compare(firstPrefix, column.TablePrefix) <= 0 && bytes.Compare(summary.LastRow, column.TablePrefix) >= 0
}

// getTotals returns what the versions add to a memtable if they commit at timestamp.
func getTotals(summary *pb.VersionSummary, timestamp uint64) memtable.Totals {
	usage := kv.Usage{KeyCount: summary.KeyCount, ByteCount: summary.ByteCount}
	return memtable.Totals{
		Summary: kv.Summary{Total: usage, Uncollected: usage.Add(kv.Usage{KeyCount: summary.DeletionCount})},
		Digest:  kv.PartialDigest(summary.PartialDigest).ApplyTimestamp(^timestamp),
	}
}
