package coordinator

import (
	"bytes"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	planInterval = 500 * time.Millisecond
	// A move copies a shard; the other operations only exchange messages.
	moveTimeout      = 10 * time.Minute
	operationTimeout = 10 * time.Second
	// reportDelay keeps a finished operation on the books until its effect has
	// been reported, so that it is not planned twice.
	reportDelay = 500 * time.Millisecond
	// loadDecay halves the remembered total load in about 35 seconds of planning rounds.
	loadDecay = 0.99
	// loadWeight averages a shard's load over about 10 seconds of planning rounds.
	loadWeight = 0.05
)

// balancer carries out what package placement plans. Operations are soft state:
// a new leader plans again from the shards' memberships.
type balancer struct {
	*leader
	running map[placement.Operation]*runningOperation
	// loads has the average load of each shard that has any, across changes of its leader.
	loads map[shardEpoch]loadAverage
	// totalLoad is the recent peak of their sum.
	totalLoad  float64
	slowStores slowStoreDetector
}

// shardEpoch identifies a range of rows: a split leaves a shard less load than it had.
type shardEpoch struct{ id, epoch uint64 }

type loadAverage struct {
	load        float64
	sampleCount int
}

// addSample is a plain mean at first, so that a new shard is not taken for an idle one.
func (a loadAverage) addSample(load float64) loadAverage {
	a.sampleCount++
	a.load += (load - a.load) * max(loadWeight, 1/float64(a.sampleCount))
	return a
}

type runningOperation struct {
	ctx    context.Context
	cancel context.CancelFunc
	// shardIDs has both sides of a merge.
	shardIDs []uint64
}

func newBalancer(l *leader) *balancer {
	return &balancer{leader: l, running: map[placement.Operation]*runningOperation{}}
}

func (b *balancer) run() {
	// Until every live store has reported, the picture is incomplete.
	if rpc.Sleep(b.ctx, suspectTimeout) == nil {
		rpc.Repeat(b.ctx, planInterval, b.plan)
	}
}

func (b *balancer) plan() {
	stores := b.listPlacementStores()
	b.markSlowStores(stores)
	states := map[uint64]placement.StoreState{}
	for _, store := range stores {
		states[store.ID] = store.State
	}
	isBusy := map[uint64]bool{}
	for operation, running := range b.running {
		if operation.To != 0 && states[operation.To] != placement.StoreLive {
			running.cancel()
		}
		if running.ctx.Err() != nil {
			delete(b.running, operation)
		}
		for _, shardID := range running.shardIDs {
			isBusy[shardID] = true
		}
	}
	statuses := b.listShardStatuses(nil, math.MaxInt)
	shards := make([]placement.Shard, len(statuses))
	indexes := make(map[uint64]int, len(statuses))
	loads, totalLoad := map[shardEpoch]loadAverage{}, 0.0
	for index, status := range statuses {
		shard := newPlacementShard(status, statuses[max(index-1, 0)].Report)
		key := shardEpoch{shard.ID, status.Report.Shard.Epoch}
		average, isKnown := b.loads[key]
		if status.LeaderNodeId != 0 && !status.Report.IsLoadUnknown {
			average, isKnown = average.addSample(status.Report.Load), true
		}
		if average.load >= 1 {
			loads[key] = average
		}
		shard.Busy, shard.Load, shard.IsLoadUnknown = isBusy[shard.ID], average.load, !isKnown
		totalLoad += shard.Load
		if state := states[shard.Leader]; state == placement.StoreSuspect || state == placement.StoreDead {
			shard.Leader = 0
		}
		shards[index], indexes[shard.ID] = shard, index
	}
	b.loads, b.totalLoad = loads, max(totalLoad, loadDecay*b.totalLoad)
	b.splitLoad.Store(int64(placement.ComputeSplitLoad(stores, shards, b.totalLoad, b.config.ReplicaCount)))
	b.forgetMergedReports(indexes)
	b.weighDisks(stores, shards)
	for _, operation := range placement.Plan(stores, shards, slices.Collect(maps.Keys(b.running)), b.config.ReplicaCount) {
		b.start(operation, statuses[indexes[operation.Shard]:])
	}
}

// forgetMergedReports takes the index of each shard in an earlier listing. A shard that
// entered the map since then keeps its report, which an idle leader never repeats.
func (l *leader) forgetMergedReports(indexes map[uint64]int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.reports, func(shardID uint64, status *pb.ShardStatus) bool {
		_, isListed := indexes[shardID]
		return !isListed && l.replica.isReplaced(status.Report.Shard)
	})
}

func newPlacementShard(status *pb.ShardStatus, previous *pb.ShardReport) placement.Shard {
	report := status.Report
	shard := placement.Shard{
		ID: report.Shard.Id, Leader: status.LeaderNodeId, SizeBytes: report.ByteCount, DiskBytes: report.DiskBytes,
		MergeableWithPrevious: report.IsUnderused && previous.IsUnderused && !report.Shard.IsStartPinned && bytes.Equal(previous.Shard.End, report.Shard.Start),
	}
	for _, member := range report.Shard.Membership.Members {
		shard.Replicas = append(shard.Replicas, placement.Replica{Store: member.NodeId, Learner: member.IsLearner})
	}
	return shard
}

// start runs an operation on the first of the shards.
func (b *balancer) start(operation placement.Operation, shards []*pb.ShardStatus) {
	shard := shards[0].Report.Shard
	running := &runningOperation{shardIDs: []uint64{shard.Id}}
	request, timeout := &pb.Request{}, operationTimeout
	switch operation.Kind {
	case placement.MoveReplica:
		move := &pb.MoveRequest{ShardId: shard.Id, FromNodeId: operation.From, ToNodeId: operation.To, MinVoterCount: uint32(b.config.ReplicaCount)}
		request.Body, timeout = &pb.Request_Move{Move: move}, moveTimeout
	case placement.TransferLeader:
		request.Body = &pb.Request_TransferLeader{TransferLeader: &pb.TransferLeaderRequest{ToNodeId: operation.To}}
	case placement.MergeWithNext:
		right := shards[1].Report.Shard
		request.Body, running.shardIDs = &pb.Request_Merge{Merge: &pb.MergeRequest{Right: right}}, append(running.shardIDs, right.Id)
	}
	running.ctx, running.cancel = context.WithTimeout(b.ctx, timeout)
	b.running[operation] = running
	b.tasks.Go(func() {
		defer running.cancel()
		_, err := b.router.CallRow(running.ctx, shard.Start, request)
		b.Logger.Debug("shard operation ended", "operation", operation, "error", err)
		_ = rpc.Sleep(running.ctx, reportDelay)
	})
}
