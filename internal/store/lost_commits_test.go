package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: an old copy has the tombstone of an earlier release, which hides that it lacks a later replica.
func TestTombstoneOfEarlierReleaseCoversNoHolderOfCompleteRecord(t *testing.T) {
	t.Parallel()
	complete, upgraded := &pb.ShardCommit{IsComplete: true}, &pb.ShardCommit{}
	require.False(t, mayCoverHolder(&pb.Tombstone{ReplicaId: 2}, complete, 5))
	require.True(t, mayCoverHolder(&pb.Tombstone{ReplicaId: 2}, upgraded, 5))
	require.True(t, mayCoverHolder(&pb.Tombstone{DeletedReplicaId: 5}, complete, 5))
}

// Failure: a replica that lacks rows or entries of the shard counts as a holder, so the store accepts a real loss.
func TestPeerContainsCommitOnlyInItsLogOrInLaterShardsWithAllRows(t *testing.T) {
	t.Parallel()
	describeReplica := func(shardID uint64, start, end string, epoch, lastIndex uint64) *pb.ReplicaDescription {
		shard := &pb.ShardDescriptor{Id: shardID, Start: []byte(start), End: []byte(end), Epoch: epoch}
		return &pb.ReplicaDescription{State: &pb.ShardState{Shard: shard}, LastTerm: 3, LastIndex: lastIndex}
	}
	commit := lostCommit{describeReplica(2, "m", "t", 6, 0).State.Shard, raftlog.Position{Term: 3, Index: 10}}
	type replicas = []*pb.ReplicaDescription
	for name, testCase := range map[string]struct {
		replicas   replicas
		isExpected bool
	}{
		"no replica":                      {nil, false},
		"log with the entry":              {replicas{describeReplica(2, "m", "t", 6, 10)}, true},
		"shorter log at a later epoch":    {replicas{describeReplica(2, "m", "t", 7, 9)}, false},
		"left shard before the split":     {replicas{describeReplica(1, "a", "t", 5, 99)}, false},
		"left shard before the merge":     {replicas{describeReplica(1, "a", "m", 9, 99)}, false},
		"shorter log and split-off shard": {replicas{describeReplica(2, "m", "p", 7, 9), describeReplica(3, "p", "t", 7, 99)}, false},
		"merged shard":                    {replicas{describeReplica(1, "a", "t", 8, 1)}, true},
		"both halves of a later split":    {replicas{describeReplica(3, "p", "t", 9, 1), describeReplica(1, "a", "p", 9, 1)}, true},
		"left half of a later split":      {replicas{describeReplica(1, "a", "p", 9, 99)}, false},
	} {
		require.Equal(t, testCase.isExpected, containsCommit(testCase.replicas, commit), name)
	}
}
