package salvage

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// newShard takes an empty end for the end of all rows.
func newShard(id, epoch uint64, start, end string, nodeIDs ...uint64) *pb.ShardDescriptor {
	shard := &pb.ShardDescriptor{Id: id, Epoch: epoch, Start: []byte(start), End: []byte(end), Membership: pb.NewMembership(nodeIDs)}
	if end == "" {
		shard.End = rowcodec.MaxRow
	}
	return shard
}

func newReplica(nodeID uint64, shard *pb.ShardDescriptor, lastTerm, lastIndex uint64) *replica {
	return &replica{&pb.ReplicaDescription{State: &pb.ShardState{Shard: shard}, LastTerm: lastTerm, LastIndex: lastIndex}, nodeID}
}

func TestPlanPieces(t *testing.T) {
	// The stores from 7 on are lost.
	isLost := func(_ *pb.ShardDescriptor, nodeID uint64) bool { return nodeID >= 7 }
	whole, five := newShard(1, 1, "", "", 1, 7, 8), newShard(1, 1, "", "", 1, 2, 7, 8, 9)
	left, right := newShard(1, 2, "", "m", 1, 7, 8), newShard(2, 2, "m", "", 2, 7, 8)
	healthyLeft, healthyRight := newShard(1, 2, "", "m", 1, 2, 7), newShard(2, 2, "m", "", 2, 3, 7)
	cases := map[string]struct {
		shardMap []*pb.ShardDescriptor
		replicas []*replica
		// expected has the start and the source store of each piece.
		expected []string
	}{
		"a minority is lost": {[]*pb.ShardDescriptor{healthyLeft, healthyRight}, []*replica{newReplica(1, healthyLeft, 1, 1)}, nil},
		"the later term wins over the longer log": {
			[]*pb.ShardDescriptor{five}, []*replica{newReplica(1, five, 2, 90), newReplica(2, five, 3, 10)}, []string{":2"},
		},
		"a child is newer than its parent": {
			[]*pb.ShardDescriptor{left, right}, []*replica{newReplica(1, whole, 5, 90), newReplica(2, right, 2, 2)}, []string{":1", "m:2"},
		},
		"a healthy child is left alone": {
			[]*pb.ShardDescriptor{left, healthyRight}, []*replica{newReplica(1, whole, 5, 90)}, []string{":1"},
		},
		"a replica fills a gap of the shard map": {
			[]*pb.ShardDescriptor{healthyLeft}, []*replica{newReplica(2, healthyRight, 2, 2)}, nil,
		},
		"a gap that no replica fills is lost": {[]*pb.ShardDescriptor{healthyLeft}, nil, []string{"m:0"}},
		"both sides of a missed merge are sources": {
			[]*pb.ShardDescriptor{newShard(1, 4, "", "", 1, 7, 8)}, []*replica{newReplica(1, left, 2, 2), newReplica(1, right, 2, 2)}, []string{":1", "m:1"},
		},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			var actual []string
			for _, p := range planPieces(test.shardMap, test.replicas, isLost) {
				source := cmp.Or(p.source, &replica{})
				actual = append(actual, fmt.Sprintf("%s:%d", p.start, source.nodeID))
			}
			require.Equal(t, test.expected, actual)
		})
	}
}

// Failure: the right half counts as healthy, and is deleted with the replicas from before the split.
func TestPlanPiecesKeepsUnreportedHalfOfSplit(t *testing.T) {
	whole := newShard(1, 1, "", "", 1, 2, 3)
	copies := []*replica{newReplica(1, whole, 2, 9), newReplica(2, whole, 2, 8), newReplica(3, whole, 2, 8)}
	for name, test := range map[string]struct {
		left              *pb.ShardDescriptor
		rolledBackNodeIDs []uint64
		expectedStarts    []string
	}{
		"all stores are rolled back":      {newShard(1, 2, "", "m", 1, 2, 3), []uint64{1, 2, 3}, []string{"", "m"}},
		"the left half has moved":         {newShard(1, 2, "", "m", 4, 5, 6), []uint64{1, 2, 3}, []string{"m"}},
		"the left half is on lost stores": {newShard(1, 2, "", "m", 1, 7, 8), nil, []string{"", "m"}},
		"the stores will apply the split": {newShard(1, 2, "", "m", 1, 2, 3), nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			var starts []string
			for _, p := range planPieces([]*pb.ShardDescriptor{test.left}, copies, func(_ *pb.ShardDescriptor, nodeID uint64) bool { return nodeID >= 7 }, test.rolledBackNodeIDs...) {
				require.Same(t, copies[0], p.source)
				starts = append(starts, string(p.start))
			}
			require.Equal(t, test.expectedStarts, starts)
		})
	}
}
