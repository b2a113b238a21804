package notification

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/proto/pb"
)

// The functions of this file compute the observed columns of a shard's next state. None
// modifies its arguments.

// FindColumn returns the column of observer, or nil.
func FindColumn(columns []*pb.ObservedColumn, observer string) *pb.ObservedColumn {
	for _, column := range columns {
		if column.Observer == observer {
			return column
		}
	}
	return nil
}

func isSameSubscription(first, second *pb.ObservedColumn) bool {
	return first.Observer == second.Observer && bytes.Equal(first.TablePrefix, second.TablePrefix) && bytes.Equal(first.Column, second.Column)
}

// findSubscription returns the element of columns for the same subscription, or nil.
func findSubscription(columns []*pb.ObservedColumn, column *pb.ObservedColumn) *pb.ObservedColumn {
	if index := slices.IndexFunc(columns, func(other *pb.ObservedColumn) bool { return isSameSubscription(column, other) }); index >= 0 {
		return columns[index]
	}
	return nil
}

// putColumn returns a copy of columns in which column replaces its subscription.
func putColumn(columns []*pb.ObservedColumn, column *pb.ObservedColumn) []*pb.ObservedColumn {
	return append(slices.DeleteFunc(slices.Clone(columns), func(other *pb.ObservedColumn) bool { return isSameSubscription(column, other) }), column)
}

// updateColumn returns existing, which may be nil, after a registration of requested. That
// starts a backfill only if there has been none.
func updateColumn(existing, requested *pb.ObservedColumn) *pb.ObservedColumn {
	if existing == nil || (existing.BackfillTimestamp == 0 && requested.BackfillTimestamp != 0) {
		return requested
	}
	updated := existing.CloneVT()
	updated.ThrottlesWrites = requested.ThrottlesWrites
	return updated
}

// CheckRegistration reports whether AddColumn would change columns. It fails if the
// observer follows another column.
func CheckRegistration(columns []*pb.ObservedColumn, requested *pb.ObservedColumn) (isChange bool, err error) {
	existing := FindColumn(columns, requested.Observer)
	if existing != nil && !isSameSubscription(existing, requested) {
		return false, pb.NewFailure(pb.Failure_INVALID, "observer %q is already registered for column %q of %q", requested.Observer, existing.Column, existing.TablePrefix)
	}
	return !updateColumn(existing, requested).EqualVT(existing), nil
}

// AddColumn returns the columns after a registration.
func AddColumn(columns []*pb.ObservedColumn, requested *pb.ObservedColumn) []*pb.ObservedColumn {
	return putColumn(columns, updateColumn(findSubscription(columns, requested), requested))
}

// RemoveColumn returns the columns without those of observer.
func RemoveColumn(columns []*pb.ObservedColumn, observer string) []*pb.ObservedColumn {
	return slices.DeleteFunc(slices.Clone(columns), func(column *pb.ObservedColumn) bool { return column.Observer == observer })
}

// MergeColumns returns the columns of two shards that merge. A backfill continues
// from the first row that either has not notified.
func MergeColumns(left, right *pb.ShardState) (merged []*pb.ObservedColumn) {
	for _, column := range slices.Concat(left.ObservedColumns, right.ObservedColumns) {
		combined := &pb.ObservedColumn{Observer: column.Observer, TablePrefix: column.TablePrefix, Column: column.Column}
		var pendingRows [][]byte
		for _, side := range [...]*pb.ShardState{left, right} {
			own := findSubscription(side.ObservedColumns, column)
			if own.GetBackfillTimestamp() > combined.BackfillTimestamp {
				combined.BackfillTimestamp, combined.BackfillColumn = own.BackfillTimestamp, own.BackfillColumn
			}
			// Registrations do not reach a side outside the table, so its setting may be stale.
			combined.ThrottlesWrites = combined.ThrottlesWrites || (own.GetThrottlesWrites() && hasTableRows(side.Shard, column))
			// The registration has not reached a side that has no backfill timestamp.
			if own.GetBackfillTimestamp() == 0 || len(own.BackfillRow) > 0 {
				if start, end := GetBackfillSpan(side.Shard, column.TablePrefix, own.GetBackfillRow()); bytes.Compare(start, end) < 0 {
					pendingRows = append(pendingRows, start)
				}
			}
		}
		if combined.BackfillTimestamp != 0 && len(pendingRows) > 0 {
			combined.BackfillRow = pendingRows[0]
		}
		merged = putColumn(merged, combined)
	}
	return merged
}

// RestoreColumns returns the columns after a restore at timestamp of a backup that has the
// columns restored. Any other observer has not seen the imported cells, and so gets a backfill.
func RestoreColumns(state *pb.ShardState, restored []*pb.ObservedColumn, timestamp uint64) (columns []*pb.ObservedColumn) {
	for _, column := range state.ObservedColumns {
		if FindColumn(restored, column.Observer) == nil {
			column = column.CloneVT()
			column.BackfillTimestamp, column.BackfillRow = timestamp, column.TablePrefix
			columns = append(columns, column)
		}
	}
	for _, column := range restored {
		// A backup lacks this setting, which each worker registers as it starts.
		column = column.CloneVT()
		column.ThrottlesWrites = findSubscription(state.ObservedColumns, column).GetThrottlesWrites()
		columns = append(columns, column)
	}
	return slices.DeleteFunc(columns, func(column *pb.ObservedColumn) bool { return !hasTableRows(state.Shard, column) })
}

// AdoptColumns adds to columns those of other shards that it lacks. Their unfinished
// backfills start again, since a cursor holds only for its own shard.
func AdoptColumns(columns, others []*pb.ObservedColumn) []*pb.ObservedColumn {
	for _, column := range others {
		if FindColumn(columns, column.Observer) == nil {
			if column = column.CloneVT(); len(column.BackfillRow) > 0 {
				column.BackfillRow = column.TablePrefix
			}
			columns = putColumn(columns, column)
		}
	}
	return columns
}
