package coordinator

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/internal/health"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/internal/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// busyStoreLoad is the rows per second of replicas that take about two cores, by estimate.
	busyStoreLoad = 200_000
	// A survey holds up the planning of repairs, and so has a short timeout.
	surveyTimeout          = 3 * time.Second
	maxConcurrentSamplings = 512
)

// balancer carries out what package placement plans. Operations are soft state:
// a new leader plans again from the shards as they are.
type balancer struct {
	*leader
	planner       *placement.Planner
	running       []*runningOperation
	healthMonitor *health.ClusterMonitor
}

func newBalancer(l *leader) *balancer {
	config := placement.Config{ReplicaCount: l.config.ReplicaCount, SplitLoad: l.config.SplitLoad, BusyLoad: busyStoreLoad, MergeDelay: l.config.MergeDelay}
	return &balancer{leader: l, planner: placement.NewPlanner(config), healthMonitor: health.NewClusterMonitor()}
}

func (b *balancer) run() {
	// Until every live store has reported, the picture is incomplete.
	if rpc.Sleep(b.ctx, timing.StoreSuspectTimeout) == nil {
		rpc.Repeat(b.ctx, timing.PlacementInterval, b.plan)
	}
}

func (b *balancer) plan() {
	stores := b.listPlacementStores()
	b.removeEndedOperations()
	b.updateStoreHealth(stores)
	states := map[uint64]placement.StoreState{}
	for _, store := range stores {
		states[store.ID] = store.State
	}
	var running []placement.Operation
	isBusy := map[uint64]bool{}
	for _, operation := range b.running {
		if slices.ContainsFunc(operation.ListTargets(), func(nodeID uint64) bool { return states[nodeID] != placement.StoreLive }) {
			operation.cancel()
		}
		running = append(running, operation.Operation)
		for _, shard := range operation.shards {
			isBusy[shard.Id] = true
		}
	}
	statuses := b.listShardStatuses(nil, math.MaxInt)
	shards := make([]placement.Shard, len(statuses))
	indexes := make(map[uint64]int, len(statuses))
	for index, status := range statuses {
		shard := newPlacementShard(status)
		shard.Busy = isBusy[shard.ID]
		if state := states[shard.Leader]; state == placement.StoreSuspect || state == placement.StoreDead {
			shard.Leader = 0
		}
		shards[index], indexes[shard.ID] = shard, index
	}
	b.markSplitPieces(shards, indexes)
	b.forgetMergedReports(indexes)
	b.weighDisks(stores, shards)
	b.cancelMovesWithoutSpace(stores)
	operations, survey := b.planner.Plan(time.Now(), stores, shards, running)
	for _, operation := range operations {
		b.startOperation(operation, statuses[indexes[operation.Shard]:])
	}
	if survey != nil {
		b.runSurvey(survey, shards)
	}
}

// markSplitPieces sets Busy on the shards that a running split has made, and may cut further.
func (b *balancer) markSplitPieces(shards []placement.Shard, indexes map[uint64]int) {
	for _, operation := range b.running {
		if index, isListed := indexes[operation.Shard]; isListed && operation.Kind == placement.Split {
			for ; index < len(shards) && operation.shards[0].ContainsRow(shards[index].Start); index++ {
				shards[index].Busy = true
			}
		}
	}
}

// runSurvey samples all shards for the planner. After a failure the planner asks again.
func (b *balancer) runSurvey(survey *placement.Survey, shards []placement.Shard) {
	ctx, cancel := context.WithTimeout(b.ctx, surveyTimeout)
	defer cancel()
	samples := make([]placement.Sample, len(shards))
	var group errgroup.Group
	group.SetLimit(maxConcurrentSamplings)
	for index, shard := range shards {
		// A single quantile would say no more than the shard's report.
		if count := survey.GetQuantileCount(index); count > 1 {
			group.Go(func() error {
				response, err := b.router.CallRow(ctx, shard.Start, &pb.Request{Body: &pb.Request_Sample{Sample: &pb.SampleRequest{Epoch: shard.Epoch, QuantileCount: uint32(count)}}})
				sample := response.GetSample()
				samples[index] = placement.Sample{LoadRows: sample.GetLoadRows(), ByteRows: sample.GetByteRows(), FileBytes: sample.GetFileBytes()}
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		b.Logger.Debug("shards were not sampled", "error", err)
		return
	}
	b.Logger.Info("rebalancing shards", "cause", survey.Cause, "shard_count", len(shards), "target_shard_count", b.planner.SetLayout(survey, samples))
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

func newPlacementShard(status *pb.ShardStatus) placement.Shard {
	report := status.Report
	shard := placement.Shard{
		ID: report.Shard.Id, Epoch: report.Shard.Epoch, Start: report.Shard.Start, End: report.Shard.End, Leader: status.LeaderNodeId,
		SizeBytes: report.ByteCount, DiskBytes: report.DiskBytes, Load: report.Load, IsLoadUnknown: report.IsLoadUnknown,
		// A restore splits its shards before it fills them, and none can merge until it ends.
		IsStartPinned: report.Shard.IsStartPinned || report.IsRestoring,
	}
	for _, member := range report.Shard.Membership.Members {
		shard.Replicas = append(shard.Replicas, placement.Replica{Store: member.NodeId, Learner: member.IsLearner})
	}
	return shard
}
