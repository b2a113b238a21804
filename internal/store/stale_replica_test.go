package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: a store drops the last copy of rows, because a peer has an old replica or only some of them.
func TestGapOfShardMapNeedsLaterReplicasOfAllItsRows(t *testing.T) {
	t.Parallel()
	const ownNodeID, otherNodeID = 1, 2
	newShard := func(shardID uint64, start, end string, epoch, nodeID uint64) *pb.ShardDescriptor {
		return &pb.ShardDescriptor{Id: shardID, Start: []byte(start), End: []byte(end), Epoch: epoch, Membership: &pb.Membership{Members: []*pb.Member{{NodeId: nodeID}}}}
	}
	stale := newShard(1, "a", "t", 5, ownNodeID)
	filled := fillGaps([]*pb.ShardDescriptor{newShard(1, "a", "m", 6, ownNodeID)}, stale)
	require.Len(t, filled, 2)
	type shards = []*pb.ShardDescriptor
	for name, testCase := range map[string]struct {
		peerShards shards
		isExpected bool
	}{
		"equally stale replica":        {shards{stale}, false},
		"left half":                    {shards{filled[0]}, false},
		"right half":                   {shards{newShard(2, "m", "t", 6, ownNodeID)}, true},
		"right half on other stores":   {shards{newShard(2, "m", "t", 6, otherNodeID)}, false},
		"one half of a later split":    {shards{newShard(2, "m", "p", 7, ownNodeID)}, false},
		"both halves of a later split": {shards{newShard(3, "p", "t", 7, ownNodeID), newShard(2, "m", "p", 7, ownNodeID)}, true},
	} {
		var replicas []*pb.ReplicaDescription
		for _, shard := range testCase.peerShards {
			replicas = append(replicas, &pb.ReplicaDescription{State: &pb.ShardState{Shard: shard}})
		}
		require.Equal(t, testCase.isExpected, holdsSuccessors(replicas, filled[1], stale, ownNodeID), name)
	}
}
