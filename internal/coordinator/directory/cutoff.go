package directory

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/proto/pb"
)

// A rebuild from a copy leaves two directories with one node ID. The original may return, with commits
// and terms that the rebuild has discarded. An earlier copy may return too, and can catch up. Only the
// original is ahead of the directory that has joined the rebuild: by its timestamp limit or, since that rises in
// steps and only while coordinators run, by the end of its Raft log.

// isDiscarded reports whether the directory has continued a history beyond the cutoff of a rebuild whose end it has not recorded.
func (l lineage) isDiscarded(cutoffs []*pb.HistoryCutoff) bool {
	return slices.ContainsFunc(cutoffs, func(cutoff *pb.HistoryCutoff) bool {
		limit := cutoff.TimestampLimits[l.store.GetNodeId()]
		return !l.hasFollowed(cutoff.Generation) && (l.timestampLimit > limit || (l.timestampLimit == limit && l.mayExceedLogEnd(cutoff)))
	})
}

// mayExceedLogEnd is false for the directory that has joined the rebuild of cutoff. For another one, it ignores
// what the log has gained in that rebuild or a later one, where the commit registry or a fence covers it.
func (l lineage) mayExceedLogEnd(cutoff *pb.HistoryCutoff) bool {
	// The two directories have separated before the first join that this one lacks, which may be that of an abandoned rebuild.
	joins := cutoff.Joins[l.store.GetNodeId()].GetJoins()
	missingIndex := slices.IndexFunc(joins, func(join *pb.RebuildJoin) bool { return !slices.ContainsFunc(l.joins, join.EqualVT) })
	if missingIndex < 0 {
		return false
	}
	logEnd := l.logEnd
	if index := slices.IndexFunc(l.joins, func(join *pb.RebuildJoin) bool { return join.Generation >= cutoff.Generation }); index >= 0 {
		logEnd = l.joins[index].LogEnd
	}
	return logEnd == 0 || logEnd > joins[missingIndex].LogEnd
}

func newDiscardedDirectoryError(store *pb.StoreRecord) error {
	return status.Errorf(codes.FailedPrecondition, "the data directory of store %q has commits that a rebuild of the coordinators from an older copy has discarded; "+
		"put back the directory on which the store has run since, or start it with an empty data directory", store.Name)
}

// ListCutoffs returns the pb.Rebuild.Cutoffs with which the unfinished rebuild is to end.
func (m *Manager) ListCutoffs() []*pb.HistoryCutoff {
	cutoff := &pb.HistoryCutoff{
		Generation: m.term.State.GetRebuild().GetGeneration(), TimestampLimits: map[uint64]uint64{}, Joins: map[uint64]*pb.RebuildJoinList{},
	}
	for nodeID, last := range m.stores.CopyHeartbeats() {
		if m.findStore(nodeID).GetIsFenced() {
			continue
		}
		cutoff.TimestampLimits[nodeID] = last.TimestampLimit
		if joins := last.RebuildJoins; len(joins) > 0 && joins[len(joins)-1].Generation == cutoff.Generation {
			cutoff.Joins[nodeID] = &pb.RebuildJoinList{Joins: joins}
		}
	}
	m.lineages.mutex.Lock()
	defer m.lineages.mutex.Unlock()
	return append(slices.Clone(m.lineages.newestRebuild.GetCutoffs()), cutoff)
}
