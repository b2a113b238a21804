// Package balancer runs the splits, merges, moves and leadership transfers of shards.
package balancer

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/internal/coordinator/directory"
	"github.com/cutwater/cutwater/internal/coordinator/leadership"
	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/internal/multiraft/health"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// A survey holds up the planning of repairs, and so has a short timeout.
	surveyTimeout          = 3 * time.Second
	maxConcurrentSamplings = 512
	// One in unsampledShardDivisor shards may fail to answer, as on a slow store. Those are not split.
	unsampledShardDivisor = 10
)

// Balancer carries out what package placement plans. Operations are soft state:
// a new leader plans again from the shards as they are.
type Balancer struct {
	term         *leadership.Term
	stores       *directory.Tracker
	replicaCount int
	diskQuota    atomic.Pointer[pb.DiskQuota]
	// slowCauses has an entry for each slow store's node ID. The map is replaced, never modified.
	slowCauses atomic.Pointer[map[uint64]string]
	// silentLeaders has node IDs. The slice is replaced, never modified.
	silentLeaders atomic.Pointer[[]uint64]
	// storeLoads is keyed by node ID. The map is replaced, never modified.
	storeLoads atomic.Pointer[map[uint64]placement.StoreLoad]
	forecast   forecastState

	// Run owns the remaining fields.
	tasks         sync.WaitGroup
	planner       *placement.Planner
	running       []*runningOperation
	healthMonitor *health.ClusterMonitor
}

// New returns the balancer of a term.
func New(term *leadership.Term, stores *directory.Tracker, config placement.Config) *Balancer {
	b := &Balancer{term: term, stores: stores, replicaCount: config.ReplicaCount, planner: placement.NewPlanner(config), healthMonitor: health.NewClusterMonitor()}
	b.slowCauses.Store(&map[uint64]string{})
	b.silentLeaders.Store(new([]uint64))
	b.storeLoads.Store(new(b.planner.ListStoreLoads()))
	return b
}

// Run returns once the term and its operations have ended.
func (b *Balancer) Run() {
	defer b.tasks.Wait()
	// Until every live store has reported, the picture is incomplete.
	if rpc.Sleep(b.term.Context, timing.StoreSuspectTimeout) == nil {
		rpc.Repeat(b.term.Context, timing.PlacementInterval, b.planOperations)
	}
}

func (b *Balancer) planOperations() {
	stores := b.stores.ListPlacementStores()
	b.removeEndedOperations()
	b.updateStoreHealth(stores)
	states := map[uint64]placement.StoreState{}
	for index, store := range stores {
		usage := b.stores.GetHeartbeat(store.ID).CPU
		stores[index].CPU = placement.CPUUsage{UsedCores: usage.GetUsedCores(), AvailableCores: usage.GetAvailableCores()}
		states[store.ID] = store.State
	}
	var running []placement.Operation
	isBusy := map[uint64]bool{}
	for _, operation := range b.running {
		if slices.ContainsFunc(operation.ListTargets(), func(nodeID uint64) bool { return states[nodeID] != placement.StoreLive }) || b.isTransferToSlowStore(operation) {
			operation.cancel()
		}
		running = append(running, operation.Operation)
		for _, shard := range operation.shards {
			isBusy[shard.Id] = true
		}
	}
	statuses := b.stores.ListShardStatuses(nil, math.MaxInt)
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
	b.updateSilentLeaders(shards)
	b.markSplitPieces(shards, indexes)
	b.stores.RemoveMergedReports(indexes)
	b.stores.UpdateRebuildDelays(stores, shards)
	b.addDiskSpace(stores, shards)
	b.cancelMovesWithoutSpace(stores)
	b.planForecast()
	operations, survey := b.planner.Plan(time.Now(), stores, shards, running)
	b.storeLoads.Store(new(b.planner.ListStoreLoads()))
	for _, operation := range operations {
		b.startOperation(operation, statuses[indexes[operation.Shard]:])
	}
	if survey != nil {
		b.runSurvey(survey, shards)
	}
}

// GetStoreLoad returns zeros unless the planner has compared the store with the others.
func (b *Balancer) GetStoreLoad(nodeID uint64) *pb.PlacementLoad {
	load := (*b.storeLoads.Load())[nodeID]
	return &pb.PlacementLoad{Capacity: load.Capacity, Cost: load.Cost, PlannedCost: load.PlannedCost}
}

// markSplitPieces sets Busy on the shards that a running split has made, and may cut further.
func (b *Balancer) markSplitPieces(shards []placement.Shard, indexes map[uint64]int) {
	for _, operation := range b.running {
		if index, isListed := indexes[operation.Shard]; isListed && operation.Kind == placement.Split {
			for ; index < len(shards) && operation.shards[0].ContainsRow(shards[index].Start); index++ {
				shards[index].Busy = true
			}
		}
	}
}

// runSurvey samples all shards for the planner. After a failure the planner asks again.
func (b *Balancer) runSurvey(survey *placement.Survey, shards []placement.Shard) {
	ctx, cancel := context.WithTimeout(b.term.Context, surveyTimeout)
	defer cancel()
	samples := make([]placement.Sample, len(shards))
	var group errgroup.Group
	var failureCount atomic.Int64
	group.SetLimit(maxConcurrentSamplings)
	for index, shard := range shards {
		// A single quantile would say no more than the shard's report.
		if count := survey.GetQuantileCount(index); count > 1 {
			group.Go(func() error {
				response, err := b.term.Router.CallRow(ctx, shard.Start, &pb.Request{Body: &pb.Request_Sample{Sample: &pb.SampleRequest{Epoch: shard.Epoch, QuantileCount: uint32(count)}}})
				sample := response.GetSample()
				samples[index] = placement.Sample{LoadRows: sample.GetLoadRows(), ByteRows: sample.GetByteRows(), FileBytes: sample.GetFileBytes()}
				if err != nil {
					failureCount.Add(1)
				}
				return err
			})
		}
	}
	if err := group.Wait(); int(failureCount.Load()) > len(shards)/unsampledShardDivisor {
		b.term.Logger.Info("rebalancing is postponed, since shards were not sampled", "shard_count", failureCount.Load(), "error", err)
		return
	}
	targetShardCount := b.planner.SetLayout(survey, samples)
	b.term.Logger.Info("rebalancing shards", "cause", survey.Cause, "shard_count", len(shards),
		"target_shard_count", targetShardCount)
}

func newPlacementShard(status *pb.ShardStatus) placement.Shard {
	report := status.Report
	shard := placement.Shard{
		ID: report.Shard.Id, Epoch: report.Shard.Epoch, Start: report.Shard.Start, End: report.Shard.End, Leader: status.LeaderNodeId,
		SizeBytes: report.ByteCount, DiskBytes: report.DiskBytes, Load: report.Load, IsLoadUnknown: report.IsLoadUnknown,
		// A restore splits its shards before it fills them, and none can merge until it ends.
		IsStartPinned: report.Shard.IsStartPinned || report.IsRestoring, IsRestoring: report.IsRestoring,
	}
	for _, member := range report.Shard.Membership.Members {
		shard.Replicas = append(shard.Replicas, placement.Replica{Store: member.NodeId, Learner: member.IsLearner})
	}
	return shard
}
