package registration

import (
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/proto/pb"
)

// Two columns of one observer conflict. A shard refuses the second, so shards can differ only
// if calls for both have each reached some. The column with the earliest registration
// timestamp then replaces the others, at the request of a client that has found it in a shard.

func isConflict(first, second *pb.ObservedColumn) bool {
	return first.Observer == second.Observer && !isSameSubscription(first, second)
}

func newConflictFailure(existing *pb.ObservedColumn) error {
	return pb.NewFailure(pb.Failure_INVALID, "observer %q is already registered for column %q of %q", existing.Observer, existing.Column, existing.TablePrefix)
}

// FindConflict returns the earliest column that conflicts with requested, or nil.
func (r Registrations) FindConflict(requested *pb.ObservedColumn) (earliest *pb.ObservedColumn) {
	for _, column := range r.Columns {
		if isConflict(column, requested) && (earliest == nil || migration.GetEarliestRegistration(column) < migration.GetEarliestRegistration(earliest)) {
			earliest = column
		}
	}
	return earliest
}

// ResolveConflicts returns the request that registers requested in the shards that r joins.
// It fails if another column takes precedence.
func (r Registrations) ResolveConflicts(requested *pb.ObservedColumn) (*pb.ObservedColumn, error) {
	resolved := requested.CloneVT()
	resolved.RemovalTimestamp = r.GetRemovalTimestamp(requested.Observer)
	if conflict := r.FindConflict(requested); conflict != nil {
		timestamp := migration.GetEarliestRegistration(FindSubscription(r.Columns, requested))
		if timestamp == 0 || timestamp >= conflict.RegistrationTimestamp {
			return nil, newConflictFailure(conflict)
		}
		resolved.RegistrationTimestamp, resolved.ReplacesConflicts = timestamp, true
	}
	return resolved, nil
}

// RemoveConflicts returns r without the columns that requested replaces.
func (r Registrations) RemoveConflicts(requested *pb.ObservedColumn) Registrations {
	if requested.ReplacesConflicts && !r.IsRemoved(requested) {
		r.Columns = slices.DeleteFunc(slices.Clone(r.Columns), func(column *pb.ObservedColumn) bool {
			return isConflict(column, requested) && column.RegistrationTimestamp > requested.RegistrationTimestamp
		})
	}
	return r
}
