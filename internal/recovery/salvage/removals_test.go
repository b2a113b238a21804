package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestListRemovalsWithoutQuorum(t *testing.T) {
	newTombstones := func(replicaID, version uint64, nodeIDs ...uint64) map[uint64]*pb.Tombstone {
		removal := pb.NewMembership(nodeIDs)
		removal.Version = version
		return map[uint64]*pb.Tombstone{1: {ReplicaId: replicaID, Removal: removal}}
	}
	type tombstonesByNodeID = map[uint64]map[uint64]*pb.Tombstone
	// The replica IDs equal the node IDs. Stores 7 and 8 are lost, and store 9 is unknown.
	shard := newShard(1, 1, "", "", 1, 2, 3)
	laterShard := newShard(1, 1, "", "", 1, 3, 4)
	laterShard.Membership.Version = 2
	shardWithLearner := newShard(1, 1, "", "", 1, 2, 3, 4)
	shardWithLearner.Membership.Version, shardWithLearner.Membership.FindNode(4).IsLearner = 2, true
	for name, test := range map[string]struct {
		tombstones        tombstonesByNodeID
		shardMap          []*pb.ShardDescriptor
		rolledBackNodeIDs []uint64
		expectedVersions  []uint64
	}{
		"a majority of the removal is lost":      {tombstones: tombstonesByNodeID{2: newTombstones(2, 5, 1, 7, 8)}, expectedVersions: []uint64{5}},
		"the quorum needs an unknown store":      {tombstones: tombstonesByNodeID{2: newTombstones(2, 5, 1, 7, 9)}, expectedVersions: []uint64{5}},
		"the quorum needs no unknown store":      {tombstones: tombstonesByNodeID{2: newTombstones(2, 5, 1, 3, 9)}},
		"the removal has a quorum":               {tombstones: tombstonesByNodeID{2: newTombstones(2, 5, 1, 3, 7)}},
		"the tombstone has no removal":           {tombstones: tombstonesByNodeID{2: {1: {ReplicaId: 2}}}},
		"the tombstone is of an earlier replica": {tombstones: tombstonesByNodeID{2: newTombstones(1, 5, 1, 7, 8)}},
		"the tombstone is not of a member":       {tombstones: tombstonesByNodeID{4: newTombstones(4, 5, 1, 7, 8)}},
		"the tombstone is of a learner":          {tombstones: tombstonesByNodeID{4: newTombstones(4, 5, 1, 7, 8)}, shardMap: []*pb.ShardDescriptor{shardWithLearner}},
		"the shard has removed the store again":  {tombstones: tombstonesByNodeID{2: newTombstones(2, 5, 1, 7, 8)}, shardMap: []*pb.ShardDescriptor{laterShard}},
		"a member of the removal was removed": {
			tombstones: tombstonesByNodeID{2: newTombstones(2, 5, 1, 4, 7), 4: newTombstones(4, 9, 1, 7, 8)}, expectedVersions: []uint64{9},
		},
		"the rolled-back voters have replicas": {tombstones: tombstonesByNodeID{2: newTombstones(2, 5, 1, 3, 7)}, rolledBackNodeIDs: []uint64{1, 3}},
		"a rolled-back voter has no replica": {
			tombstones: tombstonesByNodeID{2: newTombstones(2, 5, 1, 4, 7)}, rolledBackNodeIDs: []uint64{4}, expectedVersions: []uint64{5},
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := &survey{
				stores:            map[uint64]*pb.StoreRecord{1: {}, 2: {}, 3: {}, 4: {}, 7: {IsLost: true}, 8: {IsLost: true}},
				replicas:          []*replica{newReplica(1, shard, 1, 1), newReplica(3, shard.CloneVT(), 1, 1)},
				rolledBackNodeIDs: test.rolledBackNodeIDs, tombstonesByNodeID: test.tombstones,
			}
			var versions []uint64
			for _, removal := range s.listRemovalsWithoutQuorum(test.shardMap) {
				versions = append(versions, removal.Membership.Version)
			}
			require.Equal(t, test.expectedVersions, versions)
		})
	}
}

func TestRebuildWaitsOnlyForShardWithoutLeader(t *testing.T) {
	const leaderlessShardID, servingShardID, unreportedShardID = 1, 2, 3
	cluster := &pb.ClusterStatus{IsRebuilding: true, Shards: []*pb.ShardStatus{
		{Report: &pb.ShardReport{Shard: &pb.ShardDescriptor{Id: leaderlessShardID}}},
		{Report: &pb.ShardReport{Shard: &pb.ShardDescriptor{Id: servingShardID}}, LeaderNodeId: 1},
	}}
	require.True(t, isRebuildWaitingForShard(cluster, leaderlessShardID))
	require.True(t, isRebuildWaitingForShard(cluster, unreportedShardID))
	require.False(t, isRebuildWaitingForShard(cluster, servingShardID))
	cluster.IsRebuilding = false
	require.False(t, isRebuildWaitingForShard(cluster, leaderlessShardID))
}
