package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/internal/health"
	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/internal/rowcodec"
	"github.com/cutwater/cutwater/internal/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

type heartbeat struct {
	health             health.StoreSample
	time               time.Time
	events             map[string]uint64
	uptimeMilliseconds int64
	usage              *pb.ProcessUsage
	recoveryWaits      []*pb.RecoveryWait
	disk               *pb.DiskStatus
	generation         uint64
	timestampLimit     uint64
}

// Heartbeat implements pb.CoordinatorServer.
func (c *coordinator) Heartbeat(_ context.Context, request *pb.HeartbeatRequest) (*pb.HeartbeatResponse, error) {
	c.membershipReports.groups.Store(request.Store.GetNodeId(), request.CoordinatorGroup)
	l, err := c.getLeader()
	if err != nil {
		return nil, c.attachGroup(err)
	}
	if err := l.checkRebuildIsCurrent(request); err != nil {
		return nil, err
	}
	if err := l.adoptCluster(request); err != nil {
		return nil, err
	}
	clusterID := l.getStoreClusterID()
	if request.ClusterId != 0 && request.ClusterId != clusterID {
		return nil, status.Errorf(codes.FailedPrecondition, "the data directory of store %q belongs to cluster %x, but the coordinators serve cluster %x",
			request.Store.GetName(), request.ClusterId, clusterID)
	}
	if request.ClusterId != 0 {
		if err := l.checkGeneration(request.Generation, request.CoordinatorGroup, request.CoordinatorPosition); err != nil {
			return nil, err
		}
	}
	if err := l.restoreDirectory(request); err != nil {
		return nil, err
	}
	nodeID := request.Store.GetNodeId()
	if err := l.registerStore(request); errors.Is(err, errHeartbeatPrecedesLoss) {
		// Without a term, the response has a store that runs repeat its reports.
		return &pb.HeartbeatResponse{ClusterId: clusterID, Directory: l.replica.getDirectory()}, nil
	} else if err != nil {
		return nil, err
	}
	if err := l.recordReports(nodeID, request); err != nil {
		return nil, err
	}
	l.collector.pins.raiseFloor(request.SafePoint)
	l.collector.pins.recordDisk(nodeID, request.Disk, request.LastTimestamp)
	if err := l.createFirstShard(); err != nil {
		return nil, err
	}
	if request.Barriers.GetTimestampLimit() > l.replica.getTimestampLimit() {
		queue.Signal(l.limitSignal)
	}
	response := &pb.HeartbeatResponse{ClusterId: clusterID, Generation: l.replica.getRebuild().GetGeneration(), Term: l.term, Directory: l.getNewerDirectory(request.DirectoryVersion)}
	response.CoordinatorPosition = l.replica.getPosition()
	response.RebuildAttempts = l.exchangeRebuildAttempts(request.Barriers.GetRebuildAttempts())
	l.addSlowStores(response, nodeID)
	response.CoordinatorGroup = l.replica.describeGroup()
	response.DiskQuota, response.TimestampLimit = l.diskQuota.Load(), l.getRequestedLimit()
	for _, row := range request.LeaderlessRows {
		response.CurrentShards = append(response.CurrentShards, l.replica.listShards(row, 1)...)
	}
	if first := l.replica.getFirstShard(); first.GetMembership().FindNode(nodeID) != nil {
		response.FirstShard = first
	}
	return response, nil
}

func (l *leader) getNewerDirectory(knownVersion uint64) *pb.Directory {
	if directory := l.replica.getDirectory(); directory.GetVersion() > knownVersion {
		return directory
	}
	return nil
}

func (l *leader) recordReports(nodeID uint64, request *pb.HeartbeatRequest) error {
	command := &pb.CoordinatorCommand{}
	l.mutex.Lock()
	l.heartbeats[nodeID] = heartbeat{
		time: time.Now(), events: request.Events, uptimeMilliseconds: request.UptimeMs, usage: request.Usage, recoveryWaits: request.RecoveryWaits,
		health: health.StoreSample{Delay: time.Duration(request.DelayUs) * time.Microsecond, AppendDelaysMicroseconds: request.AppendDelaysUs, IsCatchingUp: request.IsCatchingUp}, disk: request.Disk,
		generation: request.Generation, timestampLimit: request.Barriers.GetTimestampLimit(),
	}
	l.lastStoreTimestamp = max(l.lastStoreTimestamp, request.LastTimestamp)
	for _, report := range request.Reports {
		if previous := l.reports[report.Shard.Id].GetReport(); report.Term >= previous.GetTerm() {
			l.reports[report.Shard.Id] = &pb.ShardStatus{Report: report.CloneVT(), LeaderNodeId: nodeID}
		}
	}
	l.mutex.Unlock()
	for _, report := range request.Reports {
		if l.replica.isNewShard(report.Shard) {
			command.Shards = append(command.Shards, report.Shard)
		}
	}
	if len(command.Shards) == 0 {
		return nil
	}
	return l.propose(command, nil)
}

// createFirstShard places the shard of all rows, once enough stores are live.
func (l *leader) createFirstShard() error {
	if l.replica.getFirstShard() != nil || l.replica.getRebuild() != nil {
		return nil
	}
	nodeIDs := placement.ChooseInitialStores(l.listPlacementStores(), l.config.ReplicaCount)
	if nodeIDs == nil {
		return nil
	}
	return l.propose(&pb.CoordinatorCommand{FirstShard: &pb.ShardDescriptor{Id: 1, End: rowcodec.MaxRow, Epoch: 1, Membership: pb.NewMembership(nodeIDs)}}, nil)
}

// getSilence returns how long this leader has not heard from a store.
func (l *leader) getSilence(nodeID uint64) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if last, exists := l.heartbeats[nodeID]; exists {
		return time.Since(last.time)
	}
	// A store is given nothing until it has been heard from.
	return timing.StoreSuspectTimeout + time.Since(l.startTime)
}

func (l *leader) hasRecentHeartbeat(nodeID uint64) bool {
	return l.getSilence(nodeID) < timing.StoreSuspectTimeout
}

// isAddressTaken reports whether another store has sent a later heartbeat from the address of
// store. That is enough to rebuild its replicas, but unlike IsLost it excuses no voter from a recovery.
func (l *leader) isAddressTaken(store *pb.StoreRecord) bool {
	stores := l.replica.getDirectory().GetStores()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(stores, func(other *pb.StoreRecord) bool {
		return other.Address == store.Address && !other.IsLost && l.heartbeats[other.NodeId].time.After(l.heartbeats[store.NodeId].time)
	})
}

func (l *leader) getStoreState(store *pb.StoreRecord) placement.StoreState {
	switch silence := l.getSilence(store.NodeId); {
	case store.IsLost || silence >= timing.StoreSuspectTimeout+l.config.DeadStoreTimeout || l.isAddressTaken(store):
		return placement.StoreDead
	case silence >= timing.StoreSuspectTimeout:
		return placement.StoreSuspect
	case store.IsDraining:
		return placement.StoreDraining
	default:
		return placement.StoreLive
	}
}

func (l *leader) listPlacementStores() []placement.Store {
	var stores []placement.Store
	for _, store := range l.replica.getDirectory().GetStores() {
		stores = append(stores, placement.Store{ID: store.NodeId, FailureDomain: store.FailureDomain, State: l.getStoreState(store)})
	}
	return stores
}

func findStore(stores []*pb.StoreRecord, nodeID uint64) *pb.StoreRecord {
	for _, store := range stores {
		if store.NodeId == nodeID {
			return store
		}
	}
	return nil
}
