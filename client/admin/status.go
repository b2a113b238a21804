package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// shardStatusTimeout is how long GetStatus waits for each shard's leader, unless the coordinators answer late.
	shardStatusTimeout     = 2 * time.Second
	shardStatusParallelism = 256
	// slowProbeThreshold is the age at which a probe stops counting toward
	// shardStatusParallelism, so that unavailable shards do not delay the others.
	slowProbeThreshold = 50 * time.Millisecond
	// delayQueryThreshold is the age of a probe at which its leader is asked for the delay of the registry.
	delayQueryThreshold = 250 * time.Millisecond
	// registryDelaysPerProbe covers the call to the registry that is in flight and the probe's own. Each
	// takes two or three round trips, and the last one may have taken two.
	registryDelaysPerProbe = 3
	maxProbeExtension      = 15 * time.Second
)

// Status describes a cluster.
type Status struct {
	Coordinators []CoordinatorStatus `json:"coordinators"`
	Stores       []StoreStatus       `json:"stores"`
	Shards       []ShardStatus       `json:"shards"`
	Workers      []WorkerStatus      `json:"workers"`
	LinkFaults   []LinkFault         `json:"link_faults"`
	// CoordinatorTolerance is what the coordinators tolerate while all their voters run.
	CoordinatorTolerance FaultTolerance `json:"coordinator_tolerance"`
	// IsLeaderNew reports that the coordinators' leader may not have received a heartbeat from every
	// running store and worker yet.
	IsLeaderNew bool `json:"leader_is_new"`
	// TimestampDelay is how far new timestamps are behind the clock, because no quorum of stores writes their limit.
	// It is negative while they are ahead, as after a reboot of all coordinators or a step of the clock.
	TimestampDelay time.Duration `json:"-"`
	// SafePoint is the oldest timestamp that can still be read.
	SafePoint client.Timestamp `json:"safe_point"`
	// Pins has the oldest pinned snapshots that hold SafePoint back.
	Pins []PinStatus `json:"pins,omitempty"`
	// Feeds has the named feeds, by name.
	Feeds []Feed `json:"feeds,omitempty"`
	// MaintenanceWindows has those that have not ended.
	MaintenanceWindows []MaintenanceWindow `json:"maintenance_windows,omitempty"`
	// Events sums the Events of the stores.
	Events map[string]uint64 `json:"events"`
}

// FaultTolerance counts the simultaneous faults that a group of VoterCount members survives.
type FaultTolerance struct {
	VoterCount int `json:"voters"`
	DownCount  int `json:"down"`
	// RollbackCount counts further members that resume from a snapshot of their memory.
	RollbackCount int `json:"rollbacks"`
}

func newFaultTolerance(membership *pb.Membership) FaultTolerance {
	voterCount := membership.GetVoterSetSize()
	tolerance := FaultTolerance{VoterCount: voterCount, DownCount: (voterCount - 1) / 2}
	if membership.ToleratesRollback() {
		tolerance.RollbackCount = 1
	}
	return tolerance
}

// CoordinatorStatus describes one coordinator.
type CoordinatorStatus struct {
	ID      string `json:"id"`
	Address string `json:"address"`
	// State is leader, follower, learner or down.
	State string `json:"state"`
	// StallCause, unless empty, is the overdue log write or apply, or the lag, of the coordinator.
	StallCause string       `json:"stall_cause,omitempty"`
	Usage      ProcessUsage `json:"usage"`
	// DiskWarning, unless empty, describes the coordinator's lack of disk space.
	DiskWarning string `json:"disk_warning,omitempty"`
}

// StoreStatus describes one store.
type StoreStatus struct {
	ID            string `json:"id"`
	Name          string `json:"name"`
	Address       string `json:"address"`
	FailureDomain string `json:"failure_domain"`
	// State is live, suspect, dead, draining, drained or lost, or unknown while Status.IsLeaderNew.
	State        string `json:"state"`
	ReplicaCount int    `json:"replica_count"`
	LeaderCount  int    `json:"leader_count"`
	// SlowCause, unless empty, is why the store transfers its leaderships.
	SlowCause string `json:"slow_cause,omitempty"`
	// StallCause, unless empty, is why the store runs but has replicas that cannot commit.
	StallCause string `json:"stall_cause,omitempty"`
	// Disk is nil until the coordinators' leader has received a heartbeat from the store.
	Disk *DiskStatus `json:"disk,omitempty"`
	// CPU is nil unless the store runs and measures it.
	CPU *CPUStatus `json:"cpu,omitempty"`
	// Events counts conflicts, resolved locks, splits and so on since the store started.
	Events map[string]uint64 `json:"events,omitempty"`
	// UptimeMilliseconds is the store's age at its last heartbeat, which had Events.
	UptimeMilliseconds int64        `json:"uptime_ms"`
	Usage              ProcessUsage `json:"usage"`
}

// ShardStatus describes one shard.
type ShardStatus struct {
	ID uint64 `json:"id"`
	// Start and End are row keys, "table:row", with unprintable bytes escaped.
	Start string `json:"start"`
	End   string `json:"end"`
	// Leader, Replicas and Learners are store names.
	Leader   string   `json:"leader"`
	Replicas []string `json:"replicas"`
	Learners []string `json:"learners,omitempty"`
	// ReplicaStoreIDs has the StoreStatus.ID of each of Replicas. A lost store and
	// its replacement have the same name.
	ReplicaStoreIDs []string `json:"-"`
	// IsUnderReplicated reports fewer Replicas on running stores than the coordinators' --replicas.
	// It is false while Status.IsLeaderNew.
	IsUnderReplicated bool `json:"under_replicated,omitempty"`
	// SizeBytes is the size before compression.
	SizeBytes     int64   `json:"size_bytes"`
	RowsPerSecond float64 `json:"rows_per_second"`
	// Available is false if no quorum can commit, or if no leader confirmed that it reaches a quorum and the
	// coordinators, when the later fields are zero.
	Available       bool             `json:"available"`
	LockCount       int              `json:"lock_count"`
	StableTimestamp client.Timestamp `json:"stable_timestamp"`
}

// GetStatus returns the state of every node and shard.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	return c.readStatus(ctx, ctx)
}

// GetStatusWithCoordinatorTimeout is GetStatus, but fails if no leader of the coordinators
// responds within timeout. It needs no timestamp.
func (c *Client) GetStatusWithCoordinatorTimeout(ctx context.Context, timeout time.Duration) (*Status, error) {
	coordinatorContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return c.readStatus(ctx, coordinatorContext)
}

func (c *Client) readStatus(ctx, coordinatorContext context.Context) (*Status, error) {
	// coordinatorDelay is the duration of the last attempt, and so omits an election of the coordinators.
	var coordinatorDelay time.Duration
	getTimedStatus := func(coordinator pb.CoordinatorClient, ctx context.Context, request *pb.Empty, options ...grpc.CallOption) (*pb.ClusterStatus, error) {
		defer func(startTime time.Time) { coordinatorDelay = time.Since(startTime) }(time.Now())
		return coordinator.GetStatus(ctx, request, options...)
	}
	cluster, err := routing.CallCoordinator(coordinatorContext, c.router, getTimedStatus, &pb.Empty{})
	if err != nil {
		return nil, fmt.Errorf("check that the coordinators have a leader: %w", err)
	}
	status, health := newStatus(cluster), pb.NewReplicaHealth(cluster)
	isRegistryStalled := pb.HasStalledCoordinatorQuorum(cluster.CoordinatorMembership, cluster.Coordinators)
	runProbes(len(cluster.Shards), func(index int) {
		target, shard := &status.Shards[index], cluster.Shards[index]
		progress, err := c.probeShard(ctx, shard.Report.Shard.Start, coordinatorDelay)
		target.Available = err == nil && !isRegistryStalled && !health.HasStalledQuorum(shard.Report.Shard)
		target.LockCount = int(progress.GetLockedRowCount())
		target.StableTimestamp = client.Timestamp(progress.GetStableTimestamp())
	})
	if ctx.Err() != nil {
		// A probe that ctx has ended says nothing about its shard.
		return nil, fmt.Errorf("probe the leaders of %d shards: %w", len(cluster.Shards), context.Cause(ctx))
	}
	return status, nil
}

// probeShard returns the progress of the shard of row, from a leader that has confirmed its leadership. That
// needs the commit registry, so the timeout grows with the duration of the leader's last call to it, or with
// coordinatorDelay, since an idle leader's last call is old. The loss of a fast link extends nothing.
func (c *Client) probeShard(ctx context.Context, row []byte, coordinatorDelay time.Duration) (*pb.ProgressResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	readProgress := func(ctx context.Context, request *pb.ProgressRequest) (*pb.ProgressResponse, error) {
		response, err := c.router.CallRow(ctx, row, &pb.Request{Body: &pb.Request_Progress{Progress: request}})
		return response.GetProgress(), err
	}
	deadline := time.Now().Add(shardStatusTimeout)
	defer time.AfterFunc(delayQueryThreshold, func() {
		defer cancel()
		queryContext, cancelQuery := context.WithDeadline(ctx, deadline)
		defer cancelQuery()
		progress, _ := readProgress(queryContext, &pb.ProgressRequest{}) // After an error, the delay is zero.
		registryDelay := max(time.Duration(progress.GetRegistryDelayMs())*time.Millisecond, coordinatorDelay)
		extension := min(registryDelaysPerProbe*registryDelay, maxProbeExtension)
		_ = rpc.Sleep(ctx, time.Until(deadline)+extension)
	}).Stop()
	return readProgress(ctx, &pb.ProgressRequest{ConfirmsLeadership: true})
}

// runProbes calls probe for each index below probeCount, and waits for all calls.
func runProbes(probeCount int, probe func(index int)) {
	slots := make(chan struct{}, shardStatusParallelism)
	var group sync.WaitGroup
	for index := range probeCount {
		slots <- struct{}{}
		group.Go(func() {
			timer := time.AfterFunc(slowProbeThreshold, func() { <-slots })
			probe(index)
			if timer.Stop() {
				<-slots
			}
		})
	}
	group.Wait()
}

// getClusterStatus returns only what the coordinator knows.
func (c *Client) getClusterStatus(ctx context.Context) (*Status, error) {
	cluster, err := routing.CallCoordinator(ctx, c.router, pb.CoordinatorClient.GetStatus, &pb.Empty{})
	if err != nil {
		return nil, err
	}
	return newStatus(cluster), nil
}

// ResolveStoreName returns the ID of the store that has name, preferring one that is not lost, or
// name if that is not exactly one store. Unlike a name, an ID never passes to a replacement.
// It waits for no shard.
func (c *Client) ResolveStoreName(ctx context.Context, name string) (string, error) {
	cluster, err := c.getClusterStatus(ctx)
	if err != nil {
		return "", err
	}
	return cluster.resolveStoreName(name), nil
}

func (s *Status) resolveStoreName(name string) string {
	namesakes := slices.DeleteFunc(slices.Clone(s.Stores), func(store StoreStatus) bool { return store.Name != name })
	if len(namesakes) > 1 {
		namesakes = slices.DeleteFunc(namesakes, func(store StoreStatus) bool { return store.State == "lost" })
	}
	if len(namesakes) != 1 {
		return name
	}
	return namesakes[0].ID
}

func newStatus(cluster *pb.ClusterStatus) *Status {
	status := &Status{
		IsLeaderNew: cluster.IsLeaderNew, SafePoint: client.Timestamp(cluster.SafePoint), Events: map[string]uint64{}, Workers: convertWorkers(cluster.Workers),
		Stores: make([]StoreStatus, len(cluster.Stores)), Shards: make([]ShardStatus, 0, len(cluster.Shards)),
		LinkFaults: convertLinkFaults(cluster), Pins: convertPins(cluster.Pins),
		TimestampDelay:       time.Duration(cluster.TimestampDelayMs) * time.Millisecond,
		Feeds:                convertFeeds(cluster.Feeds),
		MaintenanceWindows:   convertMaintenanceWindows(cluster),
		CoordinatorTolerance: newFaultTolerance(cluster.CoordinatorMembership),
	}
	for _, coordinator := range cluster.Coordinators {
		status.Coordinators = append(status.Coordinators, CoordinatorStatus{formatNodeID(coordinator.NodeId), coordinator.Address, coordinator.State, coordinator.StallCause, newProcessUsage(coordinator.Usage), coordinator.DiskWarning})
	}
	sortStoresByName(cluster.Stores)
	stores := map[uint64]*StoreStatus{}
	for index, store := range cluster.Stores {
		record := store.Store
		status.Stores[index] = StoreStatus{
			ID: formatNodeID(record.NodeId), Name: record.Name, Address: record.Address, FailureDomain: record.FailureDomain, Disk: convertDisk(store.Disk),
			CPU:   convertCPU(store),
			State: store.State, SlowCause: store.SlowCause, StallCause: store.DescribeStall(), Events: store.Events, UptimeMilliseconds: store.UptimeMs, Usage: newProcessUsage(store.Usage),
		}
		stores[record.NodeId] = &status.Stores[index]
		for name, count := range store.Events {
			status.Events[name] += count
		}
	}
	health := pb.NewReplicaHealth(cluster)
	for _, shard := range cluster.Shards {
		descriptor := shard.Report.Shard
		target := ShardStatus{
			ID: descriptor.Id, Start: pb.FormatRowKey(descriptor.Start), End: pb.FormatRowKey(descriptor.End),
			SizeBytes: shard.Report.ByteCount, RowsPerSecond: shard.Report.Load,
			IsUnderReplicated: !cluster.IsLeaderNew && health.IsUnderReplicated(descriptor, cluster.ReplicaCount),
		}
		for _, member := range descriptor.Membership.Members {
			store := stores[member.NodeId]
			if store == nil {
				store = &StoreStatus{Name: formatNodeID(member.NodeId)}
			}
			store.ReplicaCount++
			if member.NodeId == shard.LeaderNodeId {
				target.Leader = store.Name
				store.LeaderCount++
			}
			if member.IsLearner {
				target.Learners = append(target.Learners, store.Name)
			} else {
				target.Replicas = append(target.Replicas, store.Name)
				target.ReplicaStoreIDs = append(target.ReplicaStoreIDs, store.ID)
			}
		}
		status.Shards = append(status.Shards, target)
	}
	return status
}

func sortStoresByName(stores []*pb.StoreStatus) {
	slices.SortStableFunc(stores, func(first, second *pb.StoreStatus) int { return cmp.Compare(first.Store.Name, second.Store.Name) })
}

func formatNodeID(nodeID uint64) string { return fmt.Sprintf("%016x", nodeID) }
