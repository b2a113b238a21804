package salvage

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/registration"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// replica is a copy of some rows on a store that is not lost.
type replica struct {
	*pb.ReplicaDescription
	nodeID uint64
}

// piece is a range of rows that has no quorum, and becomes one new shard.
type piece struct {
	start, end []byte
	// shard is the newest descriptor of the rows, and source their newest copy. Either may be nil.
	shard  *pb.ShardDescriptor
	source *replica
}

// isNewerThan compares two replicas that overlap. Within a shard the log decides, as in
// an election: the longest has every committed entry that any of them has.
func (r *replica) isNewerThan(other *replica) bool {
	if r.State.Shard.Id != other.State.Shard.Id {
		return r.State.Shard.Epoch > other.State.Shard.Epoch
	}
	return cmp.Or(cmp.Compare(r.LastTerm, other.LastTerm), cmp.Compare(r.LastIndex, other.LastIndex), cmp.Compare(r.State.AppliedIndex, other.State.AppliedIndex)) > 0
}

// hasCurrentReplica reports whether a store has the first row of p in one of replicas that has
// missed none of registrations.
func (p *piece) hasCurrentReplica(replicas []*replica, nodeID uint64, registrations registration.Registrations) bool {
	return slices.ContainsFunc(replicas, func(r *replica) bool {
		return r.nodeID == nodeID && r.State.Shard.ContainsRow(p.start) && !r.hasMissedRegistration(registrations)
	})
}

// hasMissedRegistration reports whether r notifies other observers than it would with all, a join.
func (r *replica) hasMissedRegistration(all registration.Registrations) bool {
	return slices.ContainsFunc(r.State.ObservedColumns, all.IsRemoved) || slices.ContainsFunc(all.Columns, func(column *pb.ObservedColumn) bool {
		return registration.HasTableRows(r.State.Shard, column) && registration.FindColumn(r.State.ObservedColumns, column.Observer) == nil
	})
}

func joinRegistrations(replicas []*replica) (registrations registration.Registrations) {
	for _, r := range replicas {
		registrations = registrations.Join(registration.GetRegistrations(r.State))
	}
	return registrations
}

// planPieces returns the ranges without a quorum, in order. The shard map and the replicas
// may each have missed splits, merges and moves, so the rows are cut at every boundary
// that any of them has. A store of rolledBackNodeIDs counts as a voter only where its replica is current.
func planPieces(shardMap []*pb.ShardDescriptor, replicas []*replica, isLost func(shard *pb.ShardDescriptor, nodeID uint64) bool, rolledBackNodeIDs ...uint64) (pieces []*piece) {
	shards := slices.Clone(shardMap)
	for _, r := range replicas {
		shards = append(shards, r.State.Shard)
	}
	boundaries := [][]byte{nil, rowcodec.MaxRow}
	for _, shard := range shards {
		boundaries = append(boundaries, shard.Start, shard.End)
	}
	slices.SortFunc(boundaries, bytes.Compare)
	boundaries = slices.CompactFunc(boundaries, bytes.Equal)
	intervals := make([]*piece, len(boundaries)-1)
	for index := range intervals {
		intervals[index] = &piece{start: boundaries[index], end: boundaries[index+1]}
	}
	listIntervals := func(shard *pb.ShardDescriptor) []*piece {
		low, _ := slices.BinarySearchFunc(boundaries, shard.Start, bytes.Compare)
		high, _ := slices.BinarySearchFunc(boundaries, shard.End, bytes.Compare)
		return intervals[low:high]
	}
	for _, shard := range shards {
		for _, interval := range listIntervals(shard) {
			if interval.shard == nil || shard.Supersedes(interval.shard) {
				interval.shard = shard
			}
		}
	}
	isOutdated := map[*replica]bool{}
	for _, r := range replicas {
		for _, interval := range listIntervals(r.State.Shard) {
			if interval.source == nil || r.isNewerThan(interval.source) {
				interval.source = r
			}
			isOutdated[r] = isOutdated[r] || interval.shard.Supersedes(r.State.Shard)
		}
	}
	// A replica with a newer descriptor for any of its rows will be replaced as a whole.
	registrations := joinRegistrations(replicas)
	current := slices.DeleteFunc(slices.Clone(replicas), func(r *replica) bool { return isOutdated[r] })
	hasQuorum, isSource := map[*piece]bool{}, map[*replica]bool{}
	for _, interval := range intervals {
		hasQuorum[interval] = interval.shard.GetMembership().HasQuorum(func(nodeID uint64) bool {
			return !isLost(interval.shard, nodeID) && (!slices.Contains(rolledBackNodeIDs, nodeID) || interval.hasCurrentReplica(current, nodeID, registrations))
		})
		if !hasQuorum[interval] && interval.source != nil {
			isSource[interval.source] = true
		}
	}
	last := &piece{}
	for _, interval := range intervals {
		// The recovery deletes a source, so its rows need a new shard unless a newer one has them.
		losesSource := isSource[interval.source] && !interval.shard.Supersedes(interval.source.State.Shard)
		switch {
		case hasQuorum[interval] && !losesSource:
		case len(pieces) > 0 && bytes.Equal(last.end, interval.start) && last.shard == interval.shard && last.source == interval.source:
			last.end = interval.end
		default:
			last, pieces = interval, append(pieces, interval)
		}
	}
	return pieces
}
