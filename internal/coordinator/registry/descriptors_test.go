package registry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: the first half of a split erases all that was known of the other half, and a replica
// of a shard that was merged away earlier recovers as if it were current.
func TestShardRegistryKeepsRowsThatNewerDescriptorLacks(t *testing.T) {
	t.Parallel()
	newShard := func(id, epoch uint64, start, end string) *pb.ShardDescriptor {
		return &pb.ShardDescriptor{Id: id, Epoch: epoch, Start: []byte(start), End: []byte(end), Membership: pb.NewMembership([]uint64{1})}
	}
	var registry Descriptors
	registry.AddShards(newShard(1, 5, "a", "z"), newShard(3, 7, "h", "p"), newShard(2, 4, "s", "z"))
	for row, expected := range map[string]*pb.ShardDescriptor{"a": newShard(1, 5, "a", "h"), "h": newShard(3, 7, "h", "p"), "s": newShard(1, 5, "p", "z")} {
		actual, _ := registry.Find([]byte(row))
		require.True(t, expected.EqualVT(actual), "row %s has the descriptor %v", row, actual)
	}
}
