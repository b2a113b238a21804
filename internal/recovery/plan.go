package recovery

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/coordinator/membership"
	"github.com/cutwater/cutwater/internal/coordinator/metadata"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/internal/protocol/registration"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// timestampMargin covers the reads that have left rollups above the last commit, in a cluster of
	// v0.2.0 or on a store whose timestamp limit was behind.
	timestampMargin = uint64(10*time.Second/time.Millisecond) << pb.TimestampCounterBits
	// maxTimestampOffset bounds the random part of the first timestamp, which is also the index ID.
	maxTimestampOffset = 256 << pb.TimestampCounterBits
)

// planner has what the reports say about the former cluster. Its maps are keyed by former node ID.
type planner struct {
	plan    *pb.RecoveryPlan
	reports map[uint64]*pb.StoreReport
	// formerStores has the stores that any report knows, and newStores those of the plan.
	formerStores, newStores map[uint64]*pb.StoreRecord
	lastRebuild             *pb.FinishedRebuild
}

// NewPlan returns the new cluster for reports, which are from Inspect, with a coordinator for each address.
// The result depends only on the arguments, in any order of the reports. Every attempt needs a random seed.
func NewPlan(reports []*pb.StoreReport, coordinatorAddresses []string, seed uint64) (*pb.RecoveryPlan, error) {
	reports = slices.SortedFunc(slices.Values(reports), func(first, second *pb.StoreReport) int {
		return cmp.Compare(first.NodeId, second.NodeId)
	})
	p := &planner{
		plan: &pb.RecoveryPlan{CoordinatorNodeIds: map[string]uint64{}}, reports: map[uint64]*pb.StoreReport{},
		formerStores: map[uint64]*pb.StoreRecord{}, newStores: map[uint64]*pb.StoreRecord{},
	}
	if err := p.readReports(reports); err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for _, address := range coordinatorAddresses {
		p.plan.CoordinatorNodeIds[address] = max(random.Uint64(), 1)
	}
	p.plan.ClusterId = membership.DeriveClusterID(listFounders(p.plan))
	p.plan.StartTimestamp += 1 + random.Uint64N(maxTimestampOffset)
	for _, report := range reports {
		p.addStore(report, max(random.Uint64(), 1))
	}
	sources := listSources(reports)
	p.joinSharedState(sources)
	for _, rows := range selectSources(sources) {
		if err := checkRestoreIsComplete(rows.source, sources); err != nil {
			return nil, err
		}
		p.addShard(rows)
	}
	for _, nodeID := range slices.Sorted(maps.Keys(p.formerStores)) {
		if p.reports[nodeID] == nil && !p.formerStores[nodeID].IsFenced {
			p.plan.AbsentStores = append(p.plan.AbsentStores, p.formerStores[nodeID].Name)
		}
	}
	p.plan.Digest = computeDigest(p.plan)
	return p.plan, nil
}

// listFounders returns the node IDs of the coordinators in ascending order.
func listFounders(plan *pb.RecoveryPlan) []uint64 {
	return slices.Sorted(maps.Values(plan.CoordinatorNodeIds))
}

// readReports fails unless all replicas are of one history. A store without replicas may be of any
// cluster, such as one that empty coordinators have begun since the loss.
func (p *planner) readReports(reports []*pb.StoreReport) error {
	for _, report := range reports {
		if p.reports[report.NodeId] != nil {
			return fmt.Errorf("two reports are of store %016x; pass only that of its current directory", report.NodeId)
		}
		if p.reports[report.NodeId] = report; len(report.Replicas) == 0 {
			continue
		}
		p.plan.FormerClusterId = cmp.Or(p.plan.FormerClusterId, report.ClusterId)
		if report.ClusterId != p.plan.FormerClusterId {
			return fmt.Errorf("the reports have replicas of clusters %x and %x; pass only those of one cluster",
				p.plan.FormerClusterId, report.ClusterId)
		}
	}
	if p.plan.FormerClusterId == 0 {
		return errors.New("no report has a replica; start a new cluster, and restore a backup")
	}
	for _, report := range reports {
		if report.ClusterId == p.plan.FormerClusterId {
			p.readKnownStores(report)
		}
	}
	for _, report := range reports {
		directory := migration.StoreDirectory{NodeID: report.NodeId, Generation: report.Generation, Barriers: report.Barriers}
		record := p.getFormerStore(report.NodeId)
		if err := directory.CheckEarlierRecoveries(record, p.lastRebuild); err != nil && len(report.Replicas) > 0 {
			return fmt.Errorf("other reports bar the directory of store %q (%016x): %w; omit its report or, if that "+
				"directory is the current one, theirs", record.Name, report.NodeId, err)
		}
	}
	return nil
}

// getFormerStore adds a record that has only an ID if there is none.
func (p *planner) getFormerStore(nodeID uint64) *pb.StoreRecord {
	if p.formerStores[nodeID] == nil {
		p.formerStores[nodeID] = &pb.StoreRecord{NodeId: nodeID, Name: metadata.FormatNodeID(nodeID)}
	}
	return p.formerStores[nodeID]
}

// readKnownStores adds what report knows about the stores, the timestamps and the earlier recoveries.
func (p *planner) readKnownStores(report *pb.StoreReport) {
	barriers := report.Barriers
	p.plan.StartTimestamp = max(p.plan.StartTimestamp, barriers.GetTimestampLimit(), report.MaxTimestamp+timestampMargin)
	if barriers.GetFinishedRebuild().GetGeneration() > p.lastRebuild.GetGeneration() {
		p.lastRebuild = barriers.FinishedRebuild
	}
	for _, nodeID := range barriers.GetFencedNodeIds() {
		p.getFormerStore(nodeID).IsFenced = true
	}
	for _, known := range barriers.GetStores() {
		record := p.getFormerStore(known.NodeId)
		if record.Address == "" || known.NodeId == report.NodeId {
			record.Name, record.Address, record.FailureDomain = known.Name, known.Address, known.FailureDomain
		}
		record.IsDraining = record.IsDraining || known.IsDraining
		record.MinTimestampLimit = max(record.MinTimestampLimit, known.MinTimestampLimit)
	}
	for _, replica := range report.Replicas {
		for _, member := range replica.Results[0].Shard.Membership.Members {
			p.getFormerStore(member.NodeId)
		}
	}
}

// addStore keeps the name and address of the former store only until the first heartbeat of the new one.
func (p *planner) addStore(report *pb.StoreReport, nodeID uint64) {
	former := p.getFormerStore(report.NodeId)
	store := &pb.StoreRecord{
		NodeId: nodeID, Name: former.Name, Address: former.Address, FailureDomain: former.FailureDomain,
		IsDraining: former.IsDraining,
	}
	p.newStores[report.NodeId] = store
	p.plan.Stores = append(p.plan.Stores,
		&pb.PlannedStore{FormerNodeId: report.NodeId, Digest: report.Digest, Warnings: report.Warnings, Store: store})
}

// joinSharedState finds the state that all shards must agree on, and that an old replica may lack.
func (p *planner) joinSharedState(sources []*source) {
	var registrations registration.Registrations
	for _, s := range sources {
		registrations = registrations.Join(registration.GetRegistrations(s.state))
		p.plan.SafePoint = max(p.plan.SafePoint, s.state.SafePoint)
	}
	p.plan.ObservedColumns, p.plan.ObserverRemovals = registrations.Columns, registrations.Removals
}

// checkRestoreIsComplete refuses a source, which may be nil, that would serve part of a backup. Once all
// shards have imported it, a restore starts a history at its timestamp, and then finishes in each shard.
func checkRestoreIsComplete(selected *source, sources []*source) error {
	if selected == nil || selected.state.Restore.GetPhase() != pb.RestoreState_IMPORTING {
		return nil
	}
	restore := selected.state.Restore
	if slices.ContainsFunc(sources, func(s *source) bool {
		return s.report.Barriers.GetHistoryStartTimestamp() == restore.Timestamp ||
			(s.state.Restore.GetPhase() == pb.RestoreState_FINISHED && s.state.Restore.BackupId == restore.BackupId)
	}) {
		return nil
	}
	return fmt.Errorf("the cluster stopped during the %s, and has no other data; "+
		"run that again with empty data directories",
		pb.DescribeImport(restore.BackupId))
}

// addShard gives the rows the voters of their source that have reported, since those have most of the files.
func (p *planner) addShard(rows rowRange) {
	shard := &pb.ShardDescriptor{Id: uint64(len(p.plan.Shards)) + 1, Start: rows.start, End: rows.end, Epoch: 1}
	planned := &pb.PlannedShard{Shard: shard}
	p.plan.Shards = append(p.plan.Shards, planned)
	if rows.source == nil {
		// Any store will do for an empty shard, which the balancer replicates and moves.
		shard.Membership = pb.NewMembership([]uint64{p.plan.Stores[int(shard.Id)%len(p.plan.Stores)].Store.NodeId})
		return
	}
	former := rows.source.state.Shard
	nodeIDs := []uint64{p.newStores[rows.source.report.NodeId].NodeId}
	for _, member := range former.Membership.Members {
		store := p.newStores[member.NodeId]
		if store != nil && store.NodeId != nodeIDs[0] && !member.IsLearner && !member.IsOutgoing {
			nodeIDs = append(nodeIDs, store.NodeId)
		}
	}
	shard.Membership = pb.NewMembership(nodeIDs)
	shard.IsStartPinned = former.IsStartPinned && bytes.Equal(former.Start, rows.start)
	planned.SourceShardId, planned.LastTimestamp = rows.source.getShardID(), rows.source.state.MaxTimestamp
	// A source with more rows than it gives has missed a split or a merge.
	planned.HasQuorum = bytes.Equal(former.Start, rows.start) && bytes.Equal(former.End, rows.end) &&
		former.Membership.HasQuorum(func(nodeID uint64) bool { return hasWholeReplica(p.reports[nodeID], former) })
}

// hasWholeReplica reports whether report, which may be nil, has all that its store has acknowledged for shard.
func hasWholeReplica(report *pb.StoreReport, shard *pb.ShardDescriptor) bool {
	return !report.GetHasLostWrites() && slices.ContainsFunc(report.GetReplicas(), func(replica *pb.ReplicaReport) bool {
		return !replica.IsLogIncomplete && slices.ContainsFunc(replica.Results, func(state *pb.ShardState) bool {
			return state.Shard.ContainsRow(shard.Start)
		})
	})
}
