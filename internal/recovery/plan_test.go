package recovery

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

var coordinatorAddresses = []string{"a:1", "b:1", "c:1"}

// newShard has voters on the stores 1 to 3. It takes an empty end for the end of all rows.
func newShard(id, epoch uint64, start, end string) *pb.ShardDescriptor {
	shard := &pb.ShardDescriptor{
		Id: id, Epoch: epoch, Start: []byte(start), End: []byte(end), Membership: pb.NewMembership([]uint64{1, 2, 3}),
	}
	if end == "" {
		shard.End = rowcodec.MaxRow
	}
	return shard
}

// newReplica returns one whose log turns stored into results or, without those, leaves it unchanged.
func newReplica(
	stored *pb.ShardDescriptor, lastTerm, lastIndex uint64, results ...*pb.ShardDescriptor,
) *pb.ReplicaReport {
	replica := &pb.ReplicaReport{StoredShard: stored, LastTerm: lastTerm, LastIndex: lastIndex}
	if len(results) == 0 {
		results = append(results, stored)
	}
	for _, shard := range results {
		replica.Results = append(replica.Results, &pb.ShardState{Shard: shard})
	}
	return replica
}

// newReports numbers the stores from 1.
func newReports(replicasByStore ...[]*pb.ReplicaReport) (reports []*pb.StoreReport) {
	for index, replicas := range replicasByStore {
		reports = append(reports, &pb.StoreReport{
			ClusterId: 9, NodeId: uint64(index + 1), Replicas: replicas, Barriers: &pb.Barriers{TimestampLimit: 100},
		})
	}
	return reports
}

// describeSources returns the start, the former store and the former shard of each new shard.
func describeSources(plan *pb.RecoveryPlan) (descriptions []string) {
	for _, planned := range plan.Shards {
		index := slices.IndexFunc(plan.Stores, func(store *pb.PlannedStore) bool {
			return store.Store.NodeId == planned.Shard.Membership.Members[0].NodeId
		})
		description := fmt.Sprintf("%s: store %d shard %d",
			planned.Shard.Start, plan.Stores[index].FormerNodeId, planned.SourceShardId)
		if planned.SourceShardId == 0 {
			description = fmt.Sprintf("%s: empty", planned.Shard.Start)
		}
		descriptions = append(descriptions, description)
	}
	return descriptions
}

func TestPlanSelectsNewestReplicaOfEachRow(t *testing.T) {
	type store = []*pb.ReplicaReport
	whole, left, right := newShard(1, 1, "", ""), newShard(1, 2, "", "m"), newShard(2, 2, "m", "")
	// The left side of the merge has had many more epochs than the right one.
	target, frozen, unfrozen := newShard(1, 20, "", "m"), newShard(2, 3, "m", ""), newShard(2, 4, "m", "")
	merged := newShard(1, 21, "", "")
	for name, test := range map[string]struct {
		stores   []store
		expected []string
	}{
		"the later term wins over the longer log": {
			[]store{{newReplica(whole, 2, 90)}, {newReplica(whole, 3, 10)}}, []string{": store 2 shard 1"},
		},
		"a child is newer than its parent": {
			[]store{{newReplica(whole, 5, 90)}, {newReplica(right, 2, 2)}}, []string{": store 1 shard 1", "m: store 2 shard 2"},
		},
		"rows without a replica start empty": {
			[]store{{newReplica(left, 2, 2)}}, []string{": store 1 shard 1", "m: empty"},
		},
		"an older replica has the rows that the newest has split off": {
			[]store{{newReplica(whole, 2, 5)}, {newReplica(left, 2, 9)}}, []string{": store 2 shard 1", "m: store 1 shard 1"},
		},
		"a split in the newest log counts": {
			[]store{{newReplica(whole, 2, 5)}, {newReplica(whole, 2, 9, left, right)}},
			[]string{": store 2 shard 1", "m: store 2 shard 1"},
		},
		"a stored child is newer than the split in a log": {
			[]store{{newReplica(whole, 2, 9, left, right)}, {newReplica(left, 2, 8), newReplica(right, 2, 5)}},
			[]string{": store 1 shard 1", "m: store 2 shard 2"},
		},
		"the split of a deposed leader does not count": {
			[]store{{newReplica(whole, 2, 9, left, right)}, {newReplica(whole, 3, 9)}}, []string{": store 2 shard 1"},
		},
		"the split of a deposed leader loses to the child of a committed one": {
			[]store{{newReplica(whole, 2, 9, left, right)}, {newReplica(newShard(3, 2, "k", ""), 2, 2)}},
			[]string{": store 1 shard 1", "k: store 2 shard 3"},
		},
		"both sides of a missed merge are sources": {
			[]store{{newReplica(frozen, 2, 2), newReplica(target, 2, 2)}}, []string{": store 1 shard 1", "m: store 1 shard 2"},
		},
		"a merge in the newest log has later commits than the frozen shard": {
			[]store{
				{newReplica(frozen, 2, 7), newReplica(target, 2, 5)}, {newReplica(frozen, 2, 6), newReplica(target, 2, 9, merged)},
			},
			[]string{": store 2 shard 1"},
		},
		"the merge of a deposed leader does not count": {
			[]store{
				{newReplica(frozen, 2, 7), newReplica(target, 2, 9, merged)},
				{newReplica(frozen, 2, 8), newReplica(target, 3, 9)},
			},
			[]string{": store 2 shard 1", "m: store 2 shard 2"},
		},
		"a merge in the newest log loses to the shard that its abort has unfrozen": {
			[]store{{newReplica(frozen, 2, 7), newReplica(target, 2, 9, merged)}, {newReplica(unfrozen, 3, 20)}},
			[]string{": store 1 shard 1", "m: store 2 shard 2"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			reports := newReports(test.stores...)
			plan, err := NewPlan(reports, coordinatorAddresses, 1)
			require.NoError(t, err)
			require.Equal(t, test.expected, describeSources(plan))

			slices.Reverse(reports)
			reversed, err := NewPlan(reports, coordinatorAddresses, 1)
			require.NoError(t, err)
			require.Equal(t, plan.Digest, reversed.Digest)
		})
	}
}

func newEqualReports(storeCount int) []*pb.StoreReport {
	var stores [][]*pb.ReplicaReport
	for range storeCount {
		stores = append(stores, []*pb.ReplicaReport{newReplica(newShard(1, 1, "", ""), 2, 2)})
	}
	return newReports(stores...)
}

func TestPlanCountsOnlyWholeReplicasForQuorum(t *testing.T) {
	for name, changeReport := range map[string]func(*pb.StoreReport){
		"damaged replica": func(report *pb.StoreReport) { report.Replicas = nil },
		"damaged log":     func(report *pb.StoreReport) { report.Replicas[0].IsLogIncomplete = true },
		"lost writes":     func(report *pb.StoreReport) { report.HasLostWrites = true },
	} {
		reports := newEqualReports(2)
		plan, err := NewPlan(reports, coordinatorAddresses, 1)
		require.NoError(t, err)
		require.True(t, plan.Shards[0].HasQuorum)
		require.Equal(t, []string{"0000000000000003"}, plan.AbsentStores)

		changeReport(reports[1])
		plan, err = NewPlan(reports, coordinatorAddresses, 1)
		require.NoError(t, err)
		require.False(t, plan.Shards[0].HasQuorum, name)
	}
}

func TestPlanRefusesReportsOfDifferentHistories(t *testing.T) {
	finishRebuild := func(current *pb.StoreReport, cutoff *pb.HistoryCutoff) {
		current.Generation, cutoff.Generation = 5, 5
		current.Barriers.FinishedRebuild = &pb.FinishedRebuild{Generation: 5, Cutoffs: []*pb.HistoryCutoff{cutoff}}
	}
	join := &pb.RebuildJoin{Generation: 5, Id: 7}
	newCutoff := func(limit uint64) *pb.HistoryCutoff {
		joins := map[uint64]*pb.RebuildJoinList{2: {Joins: []*pb.RebuildJoin{join}}}
		return &pb.HistoryCutoff{TimestampLimits: map[uint64]uint64{2: limit}, Joins: joins}
	}
	for name, test := range map[string]struct {
		changeReports func(current, other *pb.StoreReport)
		expectedError string
	}{
		"two clusters": {func(_, other *pb.StoreReport) { other.ClusterId++ }, "clusters 9 and a"},
		"a copy and an original": {func(current, other *pb.StoreReport) {
			other.NodeId = current.NodeId
		}, "two reports are of store"},
		"no replica": {func(current, other *pb.StoreReport) {
			current.Replicas, other.Replicas = nil, nil
		}, "restore a backup"},
		"an empty store of an accidental cluster": {func(_, other *pb.StoreReport) {
			other.ClusterId, other.Replicas = 3, nil
		}, ""},
		"a fenced store": {
			func(current, _ *pb.StoreReport) { current.Barriers.FencedNodeIds = []uint64{2} }, "recovered without this store",
		},
		"a directory from before an accepted loss": {func(current, _ *pb.StoreReport) {
			current.Barriers.Stores = []*pb.StoreRecord{{NodeId: 2, MinTimestampLimit: 101}}
		}, "precedes an accepted loss"},
		"a directory from before a rebuild": {
			func(current, _ *pb.StoreReport) { finishRebuild(current, newCutoff(100)) }, "precedes a rebuild",
		},
		"an original that has reported to a rebuild": {func(current, other *pb.StoreReport) {
			finishRebuild(current, newCutoff(100))
			other.Generation = 5
		}, "precedes a rebuild"},
		"an original with a greater limit than its copy": {func(current, other *pb.StoreReport) {
			finishRebuild(current, newCutoff(99))
			other.Generation, other.Barriers.RebuildJoins = 5, []*pb.RebuildJoin{join}
		}, "precedes a rebuild"},
		"a store that has missed the end of a rebuild": {func(current, other *pb.StoreReport) {
			finishRebuild(current, newCutoff(100))
			other.Generation, other.Barriers.RebuildJoins = 5, []*pb.RebuildJoin{join}
		}, ""},
		"a store that has missed an unfinished rebuild": {func(current, _ *pb.StoreReport) { current.Generation = 5 }, ""},
	} {
		reports := newEqualReports(2)
		test.changeReports(reports[0], reports[1])
		if _, err := NewPlan(reports, coordinatorAddresses, 1); test.expectedError == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expectedError, name)
		}
	}
}

func TestPlansOfOneInputShareNoID(t *testing.T) {
	var ids []uint64
	for seed := range uint64(50) {
		plan, err := NewPlan(newEqualReports(3), coordinatorAddresses, seed)
		require.NoError(t, err)
		require.Greater(t, plan.StartTimestamp, timestampMargin)
		ids = append(append(ids, plan.ClusterId, plan.StartTimestamp), listFounders(plan)...)
		for _, planned := range plan.Stores {
			ids = append(ids, planned.Store.NodeId)
		}
	}
	slices.Sort(ids)
	require.Len(t, slices.Compact(slices.Clone(ids)), len(ids))
}

func TestDecodeRefusesChangedPlan(t *testing.T) {
	plan, err := NewPlan(newEqualReports(3), coordinatorAddresses, 1)
	require.NoError(t, err)
	encoded, err := Encode(plan)
	require.NoError(t, err)
	require.NoError(t, Decode(encoded, &pb.RecoveryPlan{}))
	require.ErrorContains(t, Decode(bytes.Replace(encoded, []byte("a:1"), []byte("a:2"), 1), &pb.RecoveryPlan{}), "edited")
	require.Error(t, Decode(encoded[:len(encoded)/2], &pb.RecoveryPlan{}))
	require.Error(t, Decode([]byte("{}"), &pb.StoreReport{}))
}

// The reports are those of the design size: 400 stores that all know each other, and 12,000 shards.
func BenchmarkNewPlan(b *testing.B) {
	const storeCount, shardCount = 400, 12_000
	reports := newReports(make([][]*pb.ReplicaReport, storeCount)...)
	var records []*pb.StoreRecord
	for _, report := range reports {
		records = append(records, &pb.StoreRecord{NodeId: report.NodeId, Name: fmt.Sprint("store-", report.NodeId)})
	}
	for index := range uint64(shardCount) {
		shard := newShard(index+1, 2, fmt.Sprintf("%05d", index), fmt.Sprintf("%05d", index+1))
		shard.Membership = pb.NewMembership(
			[]uint64{index%storeCount + 1, (index+1)%storeCount + 1, (index+2)%storeCount + 1})
		for _, member := range shard.Membership.Members {
			report := reports[member.NodeId-1]
			report.Replicas, report.Barriers.Stores = append(report.Replicas, newReplica(shard, 2, 2)), records
		}
	}
	for b.Loop() {
		_, err := NewPlan(reports, coordinatorAddresses, 1)
		require.NoError(b, err)
	}
}
