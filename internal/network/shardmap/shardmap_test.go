package shardmap

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/proto/pb"
)

var boundaries = [][]byte{{}, {0}, []byte("a"), []byte("a\x00"), []byte("ab"), []byte("b"), {0xff}}

func drawShard(t *rapid.T) *pb.ShardDescriptor {
	low := rapid.IntRange(0, len(boundaries)-2).Draw(t, "start index")
	high := rapid.IntRange(low+1, len(boundaries)-1).Draw(t, "end index")
	return &pb.ShardDescriptor{
		Id: uint64(low), Start: boundaries[low], End: boundaries[high],
		Epoch: rapid.Uint64Range(1, 3).Draw(t, "epoch"), Membership: &pb.Membership{Version: rapid.Uint64Range(1, 3).Draw(t, "version")},
	}
}

func TestMapMatchesListOfShards(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var m Map[*pb.ShardDescriptor]
		var model []*pb.ShardDescriptor
		for range rapid.IntRange(1, 20).Draw(t, "step count") {
			shard := drawShard(t)
			var overlapping, others []*pb.ShardDescriptor
			isNewer := true
			for _, other := range model {
				if bytes.Compare(other.Start, shard.End) >= 0 || bytes.Compare(shard.Start, other.End) >= 0 {
					others = append(others, other)
					continue
				}
				overlapping = append(overlapping, other)
				hasNewerMembership := shard.Id == other.Id && shard.Epoch == other.Epoch && shard.Membership.Version > other.Membership.Version
				isNewer = isNewer && (shard.Epoch > other.Epoch || hasNewerMembership)
			}
			require.True(t, slices.Equal(overlapping, m.ListOverlapping(shard)))
			require.Equal(t, isNewer, m.IsNewer(shard))

			if model = others; rapid.IntRange(0, 3).Draw(t, "operation") == 3 {
				m.Delete(shard)
			} else {
				m.Put(shard, shard)
				model = append(model, shard)
				slices.SortFunc(model, func(a, b *pb.ShardDescriptor) int { return bytes.Compare(a.Start, b.Start) })
			}
			for _, row := range boundaries {
				requireLookups(t, &m, model, row)
			}
		}
	})
}

func requireLookups(t *rapid.T, m *Map[*pb.ShardDescriptor], model []*pb.ShardDescriptor, row []byte) {
	following := slices.DeleteFunc(slices.Clone(model), func(shard *pb.ShardDescriptor) bool { return bytes.Compare(shard.End, row) <= 0 })
	var listed []*pb.ShardDescriptor
	for shard := range m.ListFrom(row) {
		listed = append(listed, shard)
	}
	require.True(t, slices.Equal(following, listed), "shards from row %q", row)

	var expected *pb.ShardDescriptor
	if len(following) > 0 && bytes.Compare(following[0].Start, row) <= 0 {
		expected = following[0]
	}
	shard, value := m.Find(row)
	require.Same(t, expected, shard, "shard of row %q", row)
	require.Same(t, expected, value, "value of row %q", row)
}
