package directory

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/coordinator/leadership"
	"github.com/cutwater/cutwater/internal/coordinator/metadata"
	"github.com/cutwater/cutwater/proto/pb"
)

func TestOnlyReportsOfMergedShardsAreRemoved(t *testing.T) {
	term := &leadership.Term{}
	tracker := NewTracker(term, 0)
	reportShard := func(id, epoch uint64, start, end string) *pb.ShardDescriptor {
		shard := &pb.ShardDescriptor{Id: id, Epoch: epoch, Start: []byte(start), End: []byte(end), Membership: pb.NewMembership([]uint64{1})}
		tracker.reports[id] = &pb.ShardStatus{Report: &pb.ShardReport{Shard: shard}, LeaderNodeId: 1}
		return shard
	}
	// Shard 1 has absorbed shard 2. Shard 3 entered the map after the listing, and
	// shard 4, which was split off it, has not entered it yet.
	reportShard(2, 1, "b", "c")
	term.State = metadata.Load(&pb.CoordinatorState{Shards: []*pb.ShardDescriptor{reportShard(1, 2, "a", "c"), reportShard(3, 1, "c", "e")}}, 1)
	reportShard(4, 2, "d", "e")
	tracker.RemoveMergedReports(map[uint64]int{1: 0})
	require.ElementsMatch(t, []uint64{1, 3, 4}, slices.Collect(maps.Keys(tracker.reports)))
}
