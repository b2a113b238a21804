package recovery

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// The replicas of different stores may each have missed splits and merges, and their logs may end with entries
// that were never committed. This file chooses the newest replica of each row all the same.
//
// Within one shard the logs decide, as in an election: the newest has every committed entry that another has.
// Between shards, the epochs decide. A leader evaluates commands at its applied epoch, so the uncommitted
// end of a log has at most one split or merge.

// source is one result of a reported replica.
type source struct {
	report  *pb.StoreReport
	replica *pb.ReplicaReport
	state   *pb.ShardState
	// end and epoch are those of state, as far as the replica can vouch for them.
	end   []byte
	epoch uint64
}

// rowRange is the rows [start, end), with their newest source, or nil.
type rowRange struct {
	start, end []byte
	source     *source
}

func compareLogs(first, second *pb.ReplicaReport) int {
	return cmp.Or(cmp.Compare(first.LastTerm, second.LastTerm), cmp.Compare(first.LastIndex, second.LastIndex))
}

// listSources returns the sources of each shard together, those with the newest log first.
func listSources(reports []*pb.StoreReport) (sources []*source) {
	for _, report := range reports {
		for _, replica := range report.Replicas {
			for _, state := range replica.Results {
				sources = append(sources, &source{report, replica, state, state.Shard.End, state.Shard.Epoch})
			}
		}
	}
	slices.SortStableFunc(sources, func(first, second *source) int {
		return cmp.Or(cmp.Compare(first.getShardID(), second.getShardID()), compareLogs(second.replica, first.replica))
	})
	var newest *source
	for _, s := range sources {
		if newest == nil || newest.getShardID() != s.getShardID() {
			newest = s
		}
		// The newest log may have replaced the split or merge at the end of this one.
		if compareLogs(s.replica, newest.replica) < 0 || s.hasAbortedMerge(sources) {
			s.end, s.epoch = rowcodec.GetLesserRow(s.end, s.replica.StoredShard.End), s.replica.StoredShard.Epoch
		}
	}
	return sources
}

// hasAbortedMerge reports whether the log of s has merged a frozen shard that one of sources shows
// to have been unfrozen. The merge was then never committed, although its epoch may be the greatest.
func (s *source) hasAbortedMerge(sources []*source) bool {
	storedEnd := s.replica.StoredShard.End
	for _, replica := range s.report.Replicas {
		if right := replica.Results[0].Shard; bytes.Equal(right.Start, storedEnd) && s.state.Shard.ContainsRow(storedEnd) {
			return slices.ContainsFunc(sources, func(other *source) bool {
				return other.state.Shard.Id == right.Id && other.state.Shard.Epoch > right.Epoch
			})
		}
	}
	return false
}

// getShardID returns that of the log from which s results.
func (s *source) getShardID() uint64 { return s.replica.StoredShard.Id }

// isNewerThan compares sources from different logs. At one epoch, a stored shard precedes the result of a log.
func (s *source) isNewerThan(other *source) bool {
	return cmp.Or(cmp.Compare(s.epoch, other.epoch),
		cmp.Compare(s.replica.StoredShard.Epoch, other.replica.StoredShard.Epoch)) > 0
}

// selectSources divides all rows into ranges, in order, and gives each its newest source.
func selectSources(sources []*source) (ranges []rowRange) {
	boundaries := [][]byte{nil, rowcodec.MaxRow}
	for _, s := range sources {
		boundaries = append(boundaries, s.state.Shard.Start, s.end)
	}
	slices.SortFunc(boundaries, bytes.Compare)
	boundaries = slices.CompactFunc(boundaries, bytes.Equal)
	// Both have an element for the rows from each boundary to the next.
	selected, lastShardIDs := make([]*source, len(boundaries)-1), make([]uint64, len(boundaries)-1)
	for _, s := range sources {
		index, _ := slices.BinarySearchFunc(boundaries, s.state.Shard.Start, bytes.Compare)
		for ; bytes.Compare(boundaries[index], s.end) < 0; index++ {
			// Only the first source of each shard competes.
			if lastShardIDs[index] != s.getShardID() && (selected[index] == nil || s.isNewerThan(selected[index])) {
				selected[index] = s
			}
			lastShardIDs[index] = s.getShardID()
		}
	}
	for index, s := range selected {
		if index > 0 && selected[index-1] == s {
			ranges[len(ranges)-1].end = boundaries[index+1]
		} else {
			ranges = append(ranges, rowRange{boundaries[index], boundaries[index+1], s})
		}
	}
	return ranges
}
