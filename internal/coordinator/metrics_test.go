package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestUnhealthyShardsAreCounted(t *testing.T) {
	for name, testCase := range map[string]struct {
		// storeStates has the stores 1 to 3, which vote. Store 4 is a live learner.
		storeStates                                 [3]string
		leaderNodeID                                uint64
		expectedUnderReplicated, expectedLeaderless int
	}{
		"healthy":              {[3]string{"live", "live", "draining"}, 1, 0, 0},
		"follower is silent":   {[3]string{"live", "live", "suspect"}, 1, 1, 0},
		"leader is silent":     {[3]string{"suspect", "live", "live"}, 1, 1, 1},
		"no leader is known":   {[3]string{"live", "live", "live"}, 0, 0, 1},
		"leader has no quorum": {[3]string{"live", "dead", "lost"}, 1, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			membership := pb.NewMembership([]uint64{1, 2, 3, 4})
			membership.FindNode(4).IsLearner = true
			cluster := &pb.ClusterStatus{Shards: []*pb.ShardStatus{
				{LeaderNodeId: testCase.leaderNodeID, Report: &pb.ShardReport{Shard: &pb.ShardDescriptor{Membership: membership}}},
			}}
			for index, state := range append(testCase.storeStates[:], "live") {
				cluster.Stores = append(cluster.Stores, &pb.StoreStatus{Store: &pb.StoreRecord{NodeId: uint64(index + 1)}, State: state})
			}
			underReplicatedCount, leaderlessCount := countUnhealthyShards(cluster, 3)
			require.Equal(t, testCase.expectedUnderReplicated, underReplicatedCount)
			require.Equal(t, testCase.expectedLeaderless, leaderlessCount)
		})
	}
}
