package registration

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// Every shard has every registration and the last removal of each observer, also outside
// the observer's table. They arrive in any order, and their timestamps decide:
//
//   - A removal ends the registrations with an earlier timestamp.
//   - Those that remain are one registration, with the earliest of their timestamps.
//   - A shard ignores the request of a removal that a later registration has overtaken.
//     That call has seen each shard that the removal had reached, and told the others.
//
// So a merge, a recovery, a backup and a client all derive the same from the same shards.
// A column without a registration timestamp is from data directory version 4. Commands
// with only such columns have that version's effect, since replicas may replay them.
//
// No function of this file modifies its arguments.

// Registrations is what one shard knows of the observers, or several shards together.
type Registrations struct {
	// Columns has none that Removals has ended.
	Columns []*pb.ObservedColumn
	// Removals is sorted by observer.
	Removals []*pb.RemoveObserverCommand
}

// GetRegistrations returns those of a shard.
func GetRegistrations(state *pb.ShardState) Registrations {
	return Registrations{state.ObservedColumns, state.ObserverRemovals}
}

func (r Registrations) findRemoval(observer string) (index int, exists bool) {
	return slices.BinarySearchFunc(r.Removals, observer, func(removal *pb.RemoveObserverCommand, name string) int { return cmp.Compare(removal.Observer, name) })
}

// GetRemovalTimestamp returns the timestamp of the last removal of observer, or zero.
func (r Registrations) GetRemovalTimestamp(observer string) uint64 {
	if index, exists := r.findRemoval(observer); exists {
		return r.Removals[index].Timestamp
	}
	return 0
}

// IsRemoved reports whether a removal has ended the registration of column.
func (r Registrations) IsRemoved(column *pb.ObservedColumn) bool {
	timestamp := r.GetRemovalTimestamp(column.Observer)
	return timestamp != 0 && migration.GetRegistrationTimestamp(column) <= timestamp
}

// IsSuperseded reports whether a call that is later than removal has registered its observer.
func (r Registrations) IsSuperseded(removal *pb.RemoveObserverCommand) bool {
	return removal.Timestamp != 0 && slices.ContainsFunc(r.Columns, func(column *pb.ObservedColumn) bool {
		return column.Observer == removal.Observer && column.LastCallTimestamp > removal.Timestamp
	})
}

// Remove returns r after removals.
func (r Registrations) Remove(removals ...*pb.RemoveObserverCommand) Registrations {
	r.Columns, r.Removals = slices.Clone(r.Columns), slices.Clone(r.Removals)
	for _, removal := range removals {
		switch index, exists := r.findRemoval(removal.Observer); {
		case removal.Timestamp == 0:
			r.Columns = slices.DeleteFunc(r.Columns, func(column *pb.ObservedColumn) bool { return column.Observer == removal.Observer })
		case !exists:
			r.Removals = slices.Insert(r.Removals, index, removal)
		case removal.Timestamp > r.Removals[index].Timestamp:
			r.Removals[index] = removal
		}
	}
	r.Columns = slices.DeleteFunc(r.Columns, r.IsRemoved)
	return r
}

// Register returns r after the registration of requested. That starts a backfill only if
// there has been none.
func (r Registrations) Register(requested *pb.ObservedColumn) Registrations {
	if requested.RemovalTimestamp != 0 {
		r = r.Remove(&pb.RemoveObserverCommand{Observer: requested.Observer, Timestamp: requested.RemovalTimestamp})
	}
	if r.IsRemoved(requested) {
		return r
	}
	r = r.RemoveConflicts(requested)
	existing, column := FindSubscription(r.Columns, requested), requested.CloneVT()
	if existing != nil && (existing.BackfillTimestamp != 0 || requested.BackfillTimestamp == 0) {
		column = existing.CloneVT()
	}
	column.RegistrationTimestamp = migration.JoinRegistrationTimestamps(existing, requested)
	column.ThrottlesWrites, column.LastCallTimestamp = requested.ThrottlesWrites, requested.LastCallTimestamp
	if existing.GetLastCallTimestamp() > requested.LastCallTimestamp {
		column.ThrottlesWrites, column.LastCallTimestamp = existing.ThrottlesWrites, existing.LastCallTimestamp
	}
	column.RemovalTimestamp, column.ReplacesConflicts = 0, false
	r.Columns = PutColumn(r.Columns, column)
	return r
}

// CheckRegistration reports whether Register would change r. It fails if the observer
// follows another column.
func (r Registrations) CheckRegistration(requested *pb.ObservedColumn) (isChange bool, err error) {
	next := r.Register(requested)
	if conflict := next.FindConflict(requested); conflict != nil {
		return false, newConflictFailure(conflict)
	}
	return len(next.Columns) != len(r.Columns) || !FindSubscription(next.Columns, requested).EqualVT(FindSubscription(r.Columns, requested)) ||
		next.GetRemovalTimestamp(requested.Observer) != r.GetRemovalTimestamp(requested.Observer), nil
}

// Join returns what r and other know together. The columns have no BackfillRow, which
// holds only for one shard.
func (r Registrations) Join(other Registrations) Registrations {
	r, other = r.Remove(other.Removals...), other.Remove(r.Removals...)
	joined := Registrations{Removals: r.Removals}
	for _, column := range slices.Concat(r.Columns, other.Columns) {
		first, second := FindSubscription(r.Columns, column), FindSubscription(other.Columns, column)
		combined := &pb.ObservedColumn{
			Observer: column.Observer, TablePrefix: column.TablePrefix, Column: column.Column,
			RegistrationTimestamp: migration.JoinRegistrationTimestamps(first, second), ThrottlesWrites: first.GetThrottlesWrites() || second.GetThrottlesWrites(),
			LastCallTimestamp: max(first.GetLastCallTimestamp(), second.GetLastCallTimestamp()),
		}
		for _, own := range [...]*pb.ObservedColumn{first, second} {
			if own.GetBackfillTimestamp() > combined.BackfillTimestamp {
				combined.BackfillTimestamp, combined.BackfillColumn = own.BackfillTimestamp, own.BackfillColumn
			}
		}
		joined.Columns = PutColumn(joined.Columns, combined)
	}
	return joined
}

// ListRemoved returns the observers that have a column in one of previous, and none in r.
func (r Registrations) ListRemoved(previous ...[]*pb.ObservedColumn) (observers []string) {
	for _, column := range slices.Concat(previous...) {
		if FindColumn(r.Columns, column.Observer) == nil && !slices.Contains(observers, column.Observer) {
			observers = append(observers, column.Observer)
		}
	}
	return observers
}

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

// FindSubscription returns the element of columns for the same subscription, or nil.
func FindSubscription(columns []*pb.ObservedColumn, column *pb.ObservedColumn) *pb.ObservedColumn {
	if index := slices.IndexFunc(columns, func(other *pb.ObservedColumn) bool { return isSameSubscription(column, other) }); index >= 0 {
		return columns[index]
	}
	return nil
}

// PutColumn returns a copy of columns in which column replaces its subscription.
func PutColumn(columns []*pb.ObservedColumn, column *pb.ObservedColumn) []*pb.ObservedColumn {
	return append(slices.DeleteFunc(slices.Clone(columns), func(other *pb.ObservedColumn) bool { return isSameSubscription(column, other) }), column)
}

// MergeRegistrations returns those of two shards that merge. A backfill continues
// from the first row that either has not notified. upgradesColumns is that of pb.MergeCommand.
func MergeRegistrations(left, right *pb.ShardState, upgradesColumns bool) Registrations {
	merged := GetRegistrations(left).Join(GetRegistrations(right))
	for _, column := range merged.Columns {
		column.ThrottlesWrites = false
		for _, side := range [...]*pb.ShardState{right, left} {
			own := FindSubscription(slices.DeleteFunc(slices.Clone(side.ObservedColumns), merged.IsRemoved), column)
			if upgradesColumns && own != nil && own.BackfillTimestamp != column.BackfillTimestamp {
				column.RegistrationTimestamp = migration.GetEarliestRegistration(column, own)
			}
			// Without a registration timestamp, the setting of a side outside the table may be stale.
			column.ThrottlesWrites = column.ThrottlesWrites || (own.GetThrottlesWrites() && (own.RegistrationTimestamp != 0 || HasTableRows(side.Shard, column)))
			// The registration has not reached a side that has no backfill timestamp.
			if column.BackfillTimestamp != 0 && (own.GetBackfillTimestamp() == 0 || len(own.BackfillRow) > 0) {
				if start, end := GetBackfillSpan(side.Shard, column.TablePrefix, own.GetBackfillRow()); bytes.Compare(start, end) < 0 {
					column.BackfillRow = start
				}
			}
		}
	}
	return merged
}

// RestoreRegistrations returns those after a restore at timestamp of a backup that has the
// columns restored. Any other observer has not seen the imported cells, and so gets a backfill.
func RestoreRegistrations(state *pb.ShardState, restored []*pb.ObservedColumn, timestamp uint64) (r Registrations) {
	for _, column := range state.ObservedColumns {
		if FindColumn(restored, column.Observer) == nil {
			column = column.CloneVT()
			column.BackfillTimestamp, column.BackfillRow = timestamp, column.TablePrefix
			if column.RegistrationTimestamp != 0 {
				column.RegistrationTimestamp = timestamp
			}
			r.Columns = append(r.Columns, column)
		}
	}
	for _, column := range restored {
		// A backup lacks this setting, which each worker registers as it starts.
		column = column.CloneVT()
		column.ThrottlesWrites = FindSubscription(state.ObservedColumns, column).GetThrottlesWrites()
		r.Columns = append(r.Columns, column)
	}
	r.Columns = slices.DeleteFunc(r.Columns, func(column *pb.ObservedColumn) bool {
		return column.RegistrationTimestamp == 0 && !HasTableRows(state.Shard, column)
	})
	// The timestamps of this cluster's removals do not compare with those of the backup.
	r.Removals = slices.DeleteFunc(slices.Clone(state.ObserverRemovals), func(removal *pb.RemoveObserverCommand) bool { return FindColumn(restored, removal.Observer) != nil })
	return r
}

// Adopt returns r after the registrations and removals of others, a result of Join. Each
// backfill that r has missed starts.
func (r Registrations) Adopt(others Registrations) Registrations {
	r = r.Remove(others.Removals...)
	for _, column := range others.Columns {
		if column = column.CloneVT(); column.BackfillTimestamp != 0 {
			column.BackfillRow = column.TablePrefix
		}
		if _, err := r.CheckRegistration(column); err == nil {
			r = r.Register(column)
		}
	}
	return r
}

// GetNotificationTimestamp returns the timestamp with which the backfill of column notifies
// each row. It returns zero if column is nil or has no backfill.
func GetNotificationTimestamp(column *pb.ObservedColumn) uint64 {
	if column.GetBackfillTimestamp() == 0 {
		return 0
	}
	return migration.GetRegistrationTimestamp(column)
}

// HasTableRows reports whether the range of shard has a row of the table of column.
func HasTableRows(shard *pb.ShardDescriptor, column *pb.ObservedColumn) bool {
	start, end := GetBackfillSpan(shard, column.TablePrefix, nil)
	return bytes.Compare(start, end) < 0
}

// GetBackfillSpan returns the shard's rows of a table from firstRow on. start may be above end.
func GetBackfillSpan(shard *pb.ShardDescriptor, tablePrefix, firstRow []byte) (start, end []byte) {
	return rowcodec.GetGreatestRow(shard.Start, tablePrefix, firstRow), rowcodec.GetLesserRow(shard.End, GetTableEnd(tablePrefix))
}

// GetTableEnd returns the least row key above those with tablePrefix.
func GetTableEnd(tablePrefix []byte) []byte {
	if len(tablePrefix) == 0 {
		return rowcodec.MaxRow
	}
	end := bytes.Clone(tablePrefix)
	end[len(end)-1]++
	return end
}
