package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMovesFollowSpareBytes(t *testing.T) {
	for name, test := range map[string]struct {
		states     string
		spareBytes []int64
		expected   []Operation
	}{
		"a low store sheds only its deficit":        {"llll", []int64{50, -5, 50, 25}, []Operation{{Kind: MoveReplica, Shard: 1, From: 2, To: 4}}},
		"a target takes only what fits":             {"llll", []int64{-90, -99, -90, 15}, []Operation{{Kind: MoveReplica, Shard: 1, From: 2, To: 4}}},
		"balancing leaves a margin":                 {"llll", []int64{50, 50, 50, 15}, nil},
		"a repair skips the store that has no room": {"llxll", []int64{50, 50, 50, 5, 15}, []Operation{{Kind: MoveReplica, Shard: 1, From: 3, To: 5}}},
	} {
		stores := newStores(test.states)
		for index := range stores {
			stores[index].SpareBytes = &test.spareBytes[index]
		}
		var shards []Shard
		for id := range uint64(4) {
			shard := newShard(id+1, 1, 2, 3)
			shard.DiskBytes = 10
			shards = append(shards, shard)
		}
		moves := slices.DeleteFunc(planOnce(stores, shards, nil), func(operation Operation) bool { return operation.Kind != MoveReplica })
		require.ElementsMatch(t, test.expected, moves, name)
	}
}

// planMoves plans for one shard of 10 bytes, on stores with the given spare bytes.
func planMoves(stores []Store, spareBytes []int64, shard Shard) []Operation {
	for index := range stores {
		stores[index].SpareBytes = &spareBytes[index]
	}
	shard.DiskBytes = 10
	return slices.DeleteFunc(planOnce(stores, []Shard{shard}, nil), func(operation Operation) bool { return operation.Kind != MoveReplica })
}

func TestLearnerWithoutSpaceIsRemovedIfAnotherStoreHasSpace(t *testing.T) {
	shard := addLearner(newShard(1, 1, 2, 3), 4)
	require.Equal(t, []Operation{{Kind: MoveReplica, Shard: 1, From: 4}}, planMoves(newStores("llxll"), []int64{50, 50, 50, -5, 50}, shard))
	require.Equal(t, []Operation{{Kind: MoveReplica, Shard: 1, From: 3, To: 4}}, planMoves(newStores("llxll"), []int64{50, 50, 50, -5, 5}, shard))
}

func TestLowDiskNeitherCostsFailureDomainNorCausesEndlessMoves(t *testing.T) {
	stores, spareBytes := newStores("lllll"), []int64{50, 50, 50, 50, -5}
	for index, domain := range "aabbc" {
		stores[index].FailureDomain = string(domain)
	}
	require.Empty(t, planMoves(stores, spareBytes, newShard(1, 1, 2, 3)), "no store with space improves the diversity")
	require.Empty(t, planMoves(stores, spareBytes, newShard(1, 1, 3, 5)), "the low store is the only one in its domain")
}

// Failure: the exhausted store has no replica of the new shard, which then serves no read while another store is down.
func TestShardIsNotSplitWhileDiskOfVoterIsExhausted(t *testing.T) {
	for isExhausted, expectedSplitCount := range map[bool]int{false: 1, true: 0} {
		stores, storeIDs := newStores("lll"), []uint64{1, 2, 3}
		stores[1].IsDiskExhausted = isExhausted
		shard := newShard(1, storeIDs...)
		shard.End = []byte("z")
		r := newRound(stores, []Shard{shard}, nil, 3)
		r.planDiversity()
		r.planLayout(layout{{stores: storeIDs, leader: 1}, {start: []byte("m"), stores: storeIDs, leader: 1}})
		require.Len(t, r.operations, expectedSplitCount)
	}
}
