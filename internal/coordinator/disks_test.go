package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/proto/pb"
)

func TestLimitingDiskIsTheFullestOfAQuorum(t *testing.T) {
	const ok, low, full, exhausted = pb.DiskStatus_OK, pb.DiskStatus_LOW, pb.DiskStatus_FULL, pb.DiskStatus_EXHAUSTED
	shards := []placement.Shard{{Replicas: []placement.Replica{{Store: 1}, {Store: 2}, {Store: 3}, {Store: 4, Learner: true}}}}
	for name, test := range map[string]struct {
		levels   []pb.DiskStatus_Level
		expected pb.DiskStatus_Level
	}{
		"all are low":                   {[]pb.DiskStatus_Level{low, low, low}, ok},
		"a minority is exhausted":       {[]pb.DiskStatus_Level{exhausted, ok, ok, exhausted}, ok},
		"a majority is full":            {[]pb.DiskStatus_Level{exhausted, ok, full, ok}, full},
		"one is exhausted and one down": {[]pb.DiskStatus_Level{exhausted, ok}, exhausted},
	} {
		disks := map[uint64]*pb.DiskStatus{}
		for index, level := range test.levels {
			disks[uint64(index+1)] = &pb.DiskStatus{Level: level}
		}
		require.Equal(t, test.expected, findLimitingDisk(disks, shards).GetLevel(), name)
	}
}

func TestPinYieldsOnlyToADiskThatIsLowAndFilling(t *testing.T) {
	const retained = 100
	table, now := newPinTable(), time.Time{}
	older, newer := &pb.PinRequest{PinId: 1, Timestamp: 5, Holder: "export"}, &pb.PinRequest{PinId: 2, Timestamp: 45, Holder: "backup"}
	require.NoError(t, table.update(older, now))
	require.NoError(t, table.update(newer, now))
	for index, step := range []struct {
		level          pb.DiskStatus_Level
		availableBytes int64
		expected       *pb.PinRequest
	}{
		{pb.DiskStatus_OK, 9000, older}, {pb.DiskStatus_OK, 2000, older}, {pb.DiskStatus_LOW, 1100, older}, {pb.DiskStatus_LOW, 1050, older},
		{pb.DiskStatus_LOW, 1000, newer}, {pb.DiskStatus_LOW, 1000, newer},
	} {
		table.recordDisk(1, &pb.DiskStatus{Level: step.level, AvailableBytes: step.availableBytes, ReserveBytes: 100 * pinCostDivisor}, uint64(10*(index+1)))
		fence, _ := table.raiseFence(retained, now)
		require.Equal(t, step.expected.Timestamp, fence, "step %d", index)
		require.Equal(t, step.expected.Holder, table.listHolding()[0].Holder, "step %d", index)
	}
	require.ErrorContains(t, table.update(older, now), "below the garbage collection fence")
}

func TestMoveIsCancelledOnceItsTargetRunsLowOnSpace(t *testing.T) {
	t.Parallel()
	b := &balancer{}
	for _, planned := range []placement.Operation{{Kind: placement.MoveReplica, To: 1}, {Kind: placement.MoveReplica, From: 1, To: 2}, {Kind: placement.TransferLeader, To: 1}} {
		operation := &runningOperation{Operation: planned}
		operation.ctx, operation.cancel = context.WithCancel(t.Context())
		b.running = append(b.running, operation)
	}
	b.cancelMovesWithoutSpace([]placement.Store{{ID: 1, SpareBytes: new(int64(-1))}, {ID: 2, SpareBytes: new(int64(0))}, {ID: 3}})
	require.Error(t, b.running[0].ctx.Err())
	require.NoError(t, b.running[1].ctx.Err())
	require.NoError(t, b.running[2].ctx.Err())
}

func TestLimitingDiskRefusesDeletionsOnlyIfAQuorumNeedsSuchADisk(t *testing.T) {
	shards := []placement.Shard{{Replicas: []placement.Replica{{Store: 1}, {Store: 2}, {Store: 3}}}}
	disks := map[uint64]*pb.DiskStatus{1: {Level: pb.DiskStatus_EXHAUSTED, RefusesDeletions: true}, 2: {Level: pb.DiskStatus_EXHAUSTED}, 3: {Level: pb.DiskStatus_EXHAUSTED}}
	require.False(t, findLimitingDisk(disks, shards).RefusesDeletions)
	disks[3].RefusesDeletions = true
	require.True(t, findLimitingDisk(disks, shards).RefusesDeletions)
}

func TestStoreThatAloneRefusesDeletionsLosesItsLeaders(t *testing.T) {
	b := &balancer{leader: &leader{heartbeats: map[uint64]heartbeat{}}}
	var stores []placement.Store
	var replicas []placement.Replica
	for nodeID := range uint64(3) {
		b.heartbeats[nodeID] = heartbeat{disk: &pb.DiskStatus{Level: pb.DiskStatus_EXHAUSTED, RefusesDeletions: nodeID == 2}}
		stores, replicas = append(stores, placement.Store{ID: nodeID, State: placement.StoreLive}), append(replicas, placement.Replica{Store: nodeID})
	}
	b.limitingDisk.Store(b.heartbeats[0].disk)
	b.weighDisks(stores, []placement.Shard{{Replicas: replicas}})
	require.Equal(t, []bool{false, false, true}, []bool{stores[0].IsSlow, stores[1].IsSlow, stores[2].IsSlow})
}
