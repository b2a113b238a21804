package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newStores returns one store per letter of states: live, suspect, x for dead, or draining.
func newStores(states string) []Store {
	byLetter := map[rune]StoreState{'l': StoreLive, 's': StoreSuspect, 'x': StoreDead, 'd': StoreDraining}
	var stores []Store
	for i, letter := range states {
		stores = append(stores, Store{ID: uint64(i + 1), State: byLetter[letter]})
	}
	return stores
}

func planOnce(stores []Store, shards []Shard, running []Operation) []Operation {
	operations, _ := newTestPlanner(3).Plan(time.Unix(0, 0), stores, shards, running)
	return operations
}

func addLearner(shard Shard, store uint64) Shard {
	shard.Replicas = append(slices.Clip(shard.Replicas), Replica{Store: store, Learner: true})
	return shard
}

func TestPlanForOneShard(t *testing.T) {
	newMove := func(from, to uint64) []Operation {
		return []Operation{{Kind: MoveReplica, Shard: 1, From: from, To: to}}
	}
	full := newShard(1, 1, 2, 3)
	busy := full
	busy.Busy = true
	for name, test := range map[string]struct {
		states   string
		shard    Shard
		expected []Operation
	}{
		"healthy":                      {"llll", full, nil},
		"dead voter":                   {"llxl", full, newMove(3, 4)},
		"dead voter, no replacement":   {"llx", full, nil},
		"dead voter, suspect target":   {"llxs", full, nil},
		"dead voter, busy":             {"llxl", busy, nil},
		"dead voter, live learner":     {"llxll", addLearner(full, 5), newMove(3, 5)},
		"dead before draining":         {"ldxl", full, newMove(3, 4)},
		"unknown store":                {"lll", newShard(1, 1, 2, 9), newMove(9, 3)},
		"no quorum":                    {"lxxll", full, nil},
		"suspect voter":                {"llsl", full, nil},
		"draining voter":               {"lldl", full, newMove(3, 4)},
		"draining leader, no target":   {"dll", full, []Operation{{Kind: TransferLeader, Shard: 1, From: 1, To: 2}}},
		"too few voters":               {"lll", newShard(1, 1, 2), newMove(0, 3)},
		"surplus dead voter":           {"llxl", newShard(1, 1, 2, 3, 4), newMove(3, 0)},
		"surplus draining voter":       {"ldll", newShard(1, 1, 2, 3, 4), newMove(2, 0)},
		"surplus with a suspect voter": {"llsl", newShard(1, 1, 2, 3, 4), nil},
		"leftover learner":             {"llll", addLearner(full, 4), newMove(4, 0)},
		"suspect learner":              {"llls", addLearner(full, 4), nil},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expected, planOnce(newStores(test.states), []Shard{test.shard}, nil))
		})
	}
}

func TestRepairPrecedesDrainWithinMoveLimit(t *testing.T) {
	var shards []Shard
	for id := uint64(1); id <= 20; id++ {
		shards = append(shards, newShard(id, 1, 2, 3+id/11))
		shards[id-1].SizeBytes = 512 << 20
	}
	stores := newStores("lldxl")
	var moves []Operation
	for _, operation := range planOnce(stores, shards, nil) {
		if operation.Kind == MoveReplica {
			require.Equal(t, uint64(4), operation.From)
			moves = append(moves, operation)
		}
	}
	require.Len(t, moves, maxUrgentMoveCost/fullMoveCost)
	for _, operation := range planOnce(stores, shards, moves) {
		require.Equal(t, TransferLeader, operation.Kind)
	}
}

func TestChooseInitialStores(t *testing.T) {
	stores := newStores("lllsl")
	for index, domain := range []string{"a", "a", "b", "c", "d"} {
		stores[index].FailureDomain = domain
	}
	require.Equal(t, []uint64{1, 3, 5}, ChooseInitialStores(stores, 3))
	require.Equal(t, []uint64{1, 2, 3}, ChooseInitialStores(stores[:4], 3))
	require.Nil(t, ChooseInitialStores(stores, 5))
}

func TestLayoutOutlastsReorderingOfStores(t *testing.T) {
	planner, stores, shards := newTestPlanner(3), newStores("llll"), []Shard{newShard(1, 1, 2, 3)}
	planner.Plan(time.Unix(0, 0), stores, shards, nil)
	planner.target = layout{{stores: []uint64{1, 2, 4}, leader: 1}}
	slices.Reverse(stores)
	operations, _ := planner.Plan(time.Unix(1, 0), stores, shards, nil)
	require.Equal(t, []Operation{{Kind: Relocate, Shard: 1, Moves: []Move{{From: 3, To: 4}}}}, operations)
}

// Failure: the drain waits for space in its zone, and its shard meanwhile stays on the full disk of another zone.
func TestDrainDoesNotWaitForSpaceInItsZone(t *testing.T) {
	t.Parallel()
	stores := newStores("dllll")
	for index, domain := range []string{"a", "b", "c", "a", "b"} {
		stores[index].FailureDomain = domain
	}
	stores[1].SpareBytes, stores[3].SpareBytes = new(int64(-1)), new(int64(-1))
	p := newRound(stores, []Shard{newShard(1, 1, 2, 3)}, nil, 3)
	p.planRepairs()
	require.Len(t, p.operations, 1)
	require.EqualValues(t, 5, p.operations[0].To)
}
