package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// defaultShardsPerStore gives 20,000 shards on 400 stores.
	defaultShardsPerStore = 50
	// Placement has converged once no shard has changed for placementQuietTime.
	placementQuietTime = 3 * time.Second
	// shardPollInterval keeps the stores' stable rounds at their full rate.
	shardPollInterval = 2 * time.Second
)

// idleShardsRun measures the control plane of a cluster with many shards and no load.
type idleShardsRun struct {
	*session
	storage *client.Client
	router  *routing.Router
	table   string
}

// placementSummary condenses the coordinator's shard map.
type placementSummary struct {
	shardCount, leaderlessCount int
	// termSum grows by one with each election, and versionSum with each membership change.
	termSum, versionSum uint64
	// peerPairCount counts the ordered pairs of stores that share a shard.
	peerPairCount, maxReplicaCount int
}

func runIdleShards(ctx context.Context, s *session) error {
	clients, closeClients, err := s.openClients(ctx, 1)
	if err != nil {
		return err
	}
	defer closeClients()
	status, err := s.getClusterStatus(ctx)
	if err != nil {
		return err
	}
	run := &idleShardsRun{session: s, storage: clients[0], table: newTableName()}
	if run.router, err = s.openRouter(status); err != nil {
		return err
	}
	defer run.router.Close()
	storeCount := max(len(status.Stores), s.Cluster.StoreCount)
	shardCount := cmp.Or(s.ShardCount, defaultShardsPerStore*storeCount)

	s.Logf("Splitting a table into %d shards", shardCount)
	startTime := time.Now()
	// The first step spreads a few shards to every store, as a growing index would.
	var before placementSummary
	for _, stride := range []int{max(shardCount/(2*storeCount), 1), 1} {
		if err := run.splitRows(ctx, 0, shardCount/stride, stride); err != nil {
			return err
		}
		if before, err = waitForPlacement(ctx, run.router); err != nil {
			return err
		}
	}
	s.report.addMetric("shards", "Shards", float64(before.shardCount), "")
	s.report.addMetric("placement_s", "Time to split and place them", time.Since(startTime).Seconds(), "s")
	s.report.addMetric("max_replicas_per_store", "Replicas on the fullest store", float64(before.maxReplicaCount), "")
	s.report.addMetric("peers_per_store", "Peers per store, mean", float64(before.peerPairCount)/float64(storeCount), "")

	s.Logf("Measuring for %s", s.Duration)
	if err := run.measureUsage(ctx, "idle", "Idle", s.Duration); err != nil {
		return err
	}
	if err := run.measureUsage(ctx, "polled", "Every shard polled", shardPollInterval); err != nil {
		return err
	}
	after, err := waitForPlacement(ctx, run.router)
	if err != nil {
		return err
	}
	s.report.addCheck("no election while idle", after.termSum == before.termSum, fmt.Sprintf("%d elections", after.termSum-before.termSum))
	s.checkNoRestart(ctx)
	s.report.setHeadline(fmt.Sprintf("%d idle shards on %d stores cost %s%% of a core per store and %s%% on the coordinators' leader", before.shardCount, storeCount,
		formatNumber(s.report.Metrics["idle_store_cpu_percent"]), formatNumber(s.report.Metrics["idle_coordinator_cpu_percent"])))
	if s.cluster == nil {
		return nil
	}
	storeNames := s.listNodeNames(func(process launcher.Process) bool { return process.Role == launcher.RoleStore })
	if err := run.measureRestart(ctx, "store_restart", "Restart of one store", storeNames[len(storeNames)-1:]); err != nil {
		return err
	}
	return run.measureRestart(ctx, "cold_start", "Restart of all stores and coordinators",
		s.listNodeNames(func(process launcher.Process) bool { return process.DataDirectory != "" }))
}

// splitRows starts a shard at row index*stride for each index in [low, high), by bisection.
func (r *idleShardsRun) splitRows(ctx context.Context, low, high, stride int) error {
	if low == high {
		return nil
	}
	middle := (low + high) / 2
	for {
		if err := r.storage.Split(ctx, r.table, fmt.Sprintf("%08d", middle*stride)); err == nil {
			break
		} else if !client.IsTransient(err) {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.splitRows(ctx, low, middle, stride) })
	group.Go(func() error { return r.splitRows(ctx, middle+1, high, stride) })
	return group.Wait()
}

func summarizePlacement(shards []*pb.ShardStatus) placementSummary {
	summary := placementSummary{shardCount: len(shards)}
	pairs, replicaCounts := map[[2]uint64]struct{}{}, map[uint64]int{}
	for _, shard := range shards {
		membership := shard.Report.Shard.Membership
		summary.termSum, summary.versionSum = summary.termSum+shard.Report.Term, summary.versionSum+membership.Version
		if shard.LeaderNodeId == 0 {
			summary.leaderlessCount++
		}
		for index, member := range membership.Members {
			replicaCounts[member.NodeId]++
			summary.maxReplicaCount = max(summary.maxReplicaCount, replicaCounts[member.NodeId])
			for _, peer := range slices.Concat(membership.Members[:index], membership.Members[index+1:]) {
				pairs[[2]uint64{member.NodeId, peer.NodeId}] = struct{}{}
			}
		}
	}
	summary.peerPairCount = len(pairs)
	return summary
}

// waitForPlacement returns once every shard has a leader and nothing moves.
func waitForPlacement(ctx context.Context, router *routing.Router) (placementSummary, error) {
	for previous := (placementSummary{}); ; {
		status, err := routing.CallCoordinator(ctx, router, pb.CoordinatorClient.GetStatus, &pb.Empty{})
		if err != nil {
			return previous, err
		}
		current := summarizePlacement(status.Shards)
		if current == previous && current.leaderlessCount == 0 {
			return current, nil
		}
		previous = current
		if err := rpc.Sleep(ctx, placementQuietTime); err != nil {
			return previous, err
		}
	}
}

// measureUsage waits for half the duration, and reads every shard's stable timestamp
// after each pollInterval.
func (r *idleShardsRun) measureUsage(ctx context.Context, prefix, label string, pollInterval time.Duration) error {
	// Stores count as idle a few seconds after their last request.
	if err := rpc.Sleep(ctx, min(r.Duration, placementQuietTime)); err != nil {
		return err
	}
	meter := r.newUsageMeter()
	result := &operationResult{firstUsage: meter.takeSnapshot()}
	startTime := time.Now()
	for remaining := r.Duration / 2; remaining > 0; remaining = r.Duration/2 - time.Since(startTime) {
		err := rpc.Sleep(ctx, min(pollInterval, remaining))
		if err == nil && pollInterval < remaining {
			_, err = r.storage.GetStableTimestamp(ctx)
		}
		if err != nil {
			return err
		}
	}
	result.elapsed, result.lastUsage = time.Since(startTime), meter.takeSnapshot()
	var storeTime time.Duration
	storeCount := 0
	for pid, usage := range result.lastUsage.processes {
		if usage.role == launcher.RoleStore {
			storeTime, storeCount = storeTime+usage.cpuTime-result.firstUsage.processes[pid].cpuTime, storeCount+1
		}
	}
	const unit = "% of a core"
	r.report.addMetric(prefix+"_store_cpu_percent", label+": CPU per store, mean", 100*storeTime.Seconds()/result.elapsed.Seconds()/float64(max(storeCount, 1)), unit)
	r.report.addMetric(prefix+"_max_store_cpu_percent", label+": CPU of the busiest store", 100*result.getBusiestCoreCount(launcher.RoleStore), unit)
	r.report.addMetric(prefix+"_coordinator_cpu_percent", label+": CPU of the coordinators' leader", 100*result.getBusiestCoreCount(launcher.RoleCoordinator), unit)
	return nil
}

// measureRestart kills nodes, which the launcher restarts, and waits until the stable
// timestamp of every shard has passed the kill.
func (r *idleShardsRun) measureRestart(ctx context.Context, prefix, label string, names []string) error {
	before, err := waitForPlacement(ctx, r.router)
	if err != nil {
		return err
	}
	r.Logf("%s", label)
	killTime := time.Now()
	for _, name := range names {
		if err := r.cluster.KillProcess(name); err != nil {
			return err
		}
	}
	if err := waitUntilStable(ctx, r.storage); err != nil {
		return err
	}
	r.report.addMetric(prefix+"_s", label+": time until every shard serves", time.Since(killTime).Seconds(), "s")
	after, err := waitForPlacement(ctx, r.router)
	if err != nil {
		return err
	}
	r.report.addMetric(prefix+"_elections", label+": elections and leader transfers", float64(after.termSum-before.termSum), "")
	r.report.addCheck(prefix+" moves no replica", after.versionSum == before.versionSum, fmt.Sprintf("%d membership changes", after.versionSum-before.versionSum))
	return nil
}
