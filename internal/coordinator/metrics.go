package coordinator

import (
	"time"

	"github.com/cutwater/cutwater/internal/process/monitor"
	"github.com/cutwater/cutwater/proto/pb"
)

// publishMetrics is called once the coordinator has found its cluster.
func (c *coordinator) publishMetrics() {
	c.node.Monitor.AddSource(c.readMetrics)
	c.node.Monitor.SetReadinessCheck(c.checkServing)
	c.node.PublishWaitMetrics(c.listReplicationWaits)
	// A recovery may need stores that are started only once the coordinators are ready.
	c.node.Monitor.AddWarnings(func() (warnings []string) {
		for _, wait := range c.listReplicationWaits() {
			warnings = append(warnings, wait.Describe())
		}
		return warnings
	})
	c.tasks.Go(c.publishDiskWarnings)
}

// readMetrics describes the cluster only on the leader, so that sums count it once.
func (c *coordinator) readMetrics(scrape monitor.Scrape) {
	l, err := c.getLeader()
	// A stalled replica has not yet told its state machine that the term has ended.
	isLeader := err == nil && l.term.Group.GetLeaderNodeID() == c.node.GetID()
	scrape.AddFlag("coordinator_is_leader", "Whether the coordinator leads.", isLeader)
	scrape.AddGauge("coordinator_gc_retention_seconds", "The value of --gc-retention.", c.config.Retention.Seconds())
	// Until every live store has reported to a new leader, all shards look leaderless.
	if !isLeader || l.term.IsNew() {
		return
	}
	cluster := c.buildStatus(l)
	readNodeMetrics(scrape, cluster)
	readFeedMetrics(scrape, cluster.Feeds)
	readUnreportedLag(scrape, cluster.Workers, l.recorder.GetUnreportedLag())
	underReplicatedCount, leaderlessCount := countUnhealthyShards(cluster, c.config.ReplicaCount)
	scrape.AddFlag("cluster_disks_full", "Whether new writes are rejected for lack of disk space.", l.balancer.GetDiskQuota().GetLimitingDisk() != nil)
	scrape.AddGauge("cluster_version", "The finalized cluster version.", float64(cluster.History.ClusterVersion))
	scrape.AddGauge("cluster_maintenance_windows", "Failure domains in a maintenance window.", float64(len(cluster.MaintenanceWindows)))
	scrape.AddGauge("cluster_shards", "Shards.", float64(len(cluster.Shards)))
	scrape.AddGauge("cluster_under_replicated_shards", "Shards with fewer than --replicas live voters.", float64(underReplicatedCount))
	scrape.AddGauge("cluster_leaderless_shards", "Shards without a leader, or without a quorum that can commit.", float64(leaderlessCount))
}

// readUnreportedLag completes the freshness by the shards whose replicas are all down. The watermark
// of each observer needs them.
func readUnreportedLag(scrape monitor.Scrape, workers []*pb.WorkerStatus, lag time.Duration) {
	isAdded := map[string]bool{}
	for _, worker := range workers {
		if lag > 0 && !isAdded[worker.Observer] {
			isAdded[worker.Observer] = true
			scrape.AddGauge("observer_watermark_age_seconds", "Age of the oldest watermark of a store's shards or, at the coordinators' leader, of those that no store reports. Freshness is its maximum over all nodes.", lag.Seconds(), "observer", worker.Observer)
		}
	}
}

func readFeedMetrics(scrape monitor.Scrape, feeds []*pb.FeedStatus) {
	var maxLag time.Duration
	for _, feed := range feeds {
		scrape.AddFlag("feed_expired", "Whether the named feed has expired.", feed.ExpiryCause != "", "feed", feed.Name)
		if feed.ExpiryCause == "" {
			maxLag = max(maxLag, time.Duration(feed.LagNs))
			scrape.AddGauge("feed_lag_seconds", "Age of the named feed's checkpoint.", time.Duration(feed.LagNs).Seconds(), "feed", feed.Name)
			scrape.AddGauge("feed_max_lag_seconds", "Lag at which the named feed expires.", time.Duration(feed.MaxLagNs).Seconds(), "feed", feed.Name)
			scrape.AddGauge("feed_retained_bytes", "Bytes flushed since the named feed's checkpoint.", float64(feed.RetainedBytes), "feed", feed.Name)
		}
	}
	scrape.AddGauge("cluster_feed_lag_seconds", "Greatest lag of a named feed that has not expired.", maxLag.Seconds())
}

func readNodeMetrics(scrape monitor.Scrape, cluster *pb.ClusterStatus) {
	stalledNodes := map[string]bool{}
	coordinatorCounts := map[string]int{"leader": 0, "follower": 0, "learner": 0, "down": 0}
	for _, coordinator := range cluster.Coordinators {
		coordinatorCounts[coordinator.State]++
		stalledNodes[coordinator.GetName()] = coordinator.StallCause != ""
	}
	for state, count := range coordinatorCounts {
		scrape.AddGauge("cluster_coordinators", "Coordinators by state.", float64(count), "state", state)
	}
	storeCounts := map[string]int{"live": 0, "draining": 0, "drained": 0, "suspect": 0, "dead": 0, "lost": 0}
	lowDiskCount := 0
	for _, store := range cluster.Stores {
		stalledNodes[store.Store.Name] = stalledNodes[store.Store.Name] || store.DescribeStall() != ""
		storeCounts[store.State]++
		if store.Disk.GetLevel() != pb.DiskStatus_OK {
			lowDiskCount++
		}
	}
	for name, isStalled := range stalledNodes {
		scrape.AddFlag("cluster_node_stalled", "1 while the store or coordinator runs, and has a replica that cannot commit.", isStalled, "node", name)
	}
	scrape.AddGauge("cluster_low_disks", "Stores whose disk is low or full.", float64(lowDiskCount))
	for state, count := range storeCounts {
		scrape.AddGauge("cluster_stores", "Stores by state.", float64(count), "state", state)
	}
	workerCounts, loads := map[string]int{}, map[string]float64{}
	for _, worker := range cluster.Workers {
		workerCounts[worker.Observer]++
		loads[worker.Observer] += worker.Load
	}
	for observer, count := range workerCounts {
		scrape.AddGauge("cluster_workers", "Workers that run the observer, including standbys.", float64(count), "observer", observer)
		scrape.AddGauge("cluster_worker_load", "Workers that the current load keeps busy.", loads[observer], "observer", observer)
	}
}

// countUnhealthyShards does not trust a shard's last report alone: a leader that has
// lost its quorum steps down without one.
func countUnhealthyShards(cluster *pb.ClusterStatus, replicaCount int) (underReplicatedCount, leaderlessCount int) {
	isUp, health := map[uint64]bool{}, pb.NewReplicaHealth(cluster)
	for _, store := range cluster.Stores {
		isUp[store.Store.NodeId] = store.IsRunning()
	}
	isRegistryStalled := pb.HasStalledCoordinatorQuorum(cluster.CoordinatorMembership, cluster.Coordinators)
	for _, shard := range cluster.Shards {
		membership := shard.Report.Shard.Membership
		if health.IsUnderReplicated(shard.Report.Shard, uint32(replicaCount)) {
			underReplicatedCount++
		}
		if isRegistryStalled || !isUp[shard.LeaderNodeId] || !membership.HasQuorum(func(nodeID uint64) bool { return health.CanCommit(shard.Report.Shard.Id, nodeID) }) {
			leaderlessCount++
		}
	}
	return underReplicatedCount, leaderlessCount
}
