package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/pacing"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/internal/store/dispatch"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// Heartbeats coincide with stable rounds, so that both ends wake once for them.
	heartbeatInterval = timing.StoreHeartbeatInterval
	// leaderlessTimeout is how long a replica has no leader before the store asks
	// whether it still belongs to its shard.
	leaderlessTimeout = 2 * time.Second
	// reportTolerance is the relative change of size or load that is worth a report. It is
	// well below the imbalance that placement tolerates.
	reportTolerance = 0.02
	// minReportedLoad keeps nearly idle shards from reporting every fluctuation.
	minReportedLoad = 100
)

// heartbeater tells the coordinator what has changed on the store.
type heartbeater struct {
	*store
	startTime time.Time
	// reported has the last report of each led shard to the coordinator's term.
	coordinatorTerm uint64
	reported        map[uint64]*pb.ShardReport
	// leaderlessSince is replaced, not modified, because scrapes read it.
	leaderlessSince atomic.Pointer[map[*replica.Replica]time.Time]
	// roundTrip is the duration of the last exchange.
	roundTrip    time.Duration
	slow         slowState
	watermarks   dispatch.WatermarkSampler
	limitRequest atomic.Pointer[limitRequest]
	// lateResponseTime is the end of the last exchange that took timing.StoreSuspectTimeout.
	lateResponseTime time.Time
	// laggingReplicaCount is that of the last response.
	laggingReplicaCount atomic.Uint32
}

func newHeartbeater(s *store) *heartbeater {
	s.router.BindCluster(s.node.GetClusterID())
	return &heartbeater{store: s, startTime: time.Now()}
}

func (h *heartbeater) run() {
	h.slow.publishTo(h.node.Monitor)
	h.tasks.Go(h.runBarrierWrites)
	for {
		startTime := time.Now()
		response, err := h.exchange()
		if err != nil {
			if h.ctx.Err() == nil {
				h.node.Fail(err)
			}
			return
		}
		h.roundTrip = time.Since(startTime)
		h.recordLastTimestamp()
		h.trackLimitRequest(response)
		h.applySlowStores(response)
		h.replaceSilentLeaders(response)
		if response.FirstShard != nil {
			h.replicas.CreateFirstReplica(response.FirstShard)
		}
		for r := range h.getLeaderlessSince() {
			for _, current := range response.CurrentShards {
				h.replicas.DestroyIfStale(r, current, func() bool { return h.mayDropRows(r) })
				if current.Id == r.ID.Group && current.Membership.Version > r.GetShard().Membership.Version {
					r.Group.CommitMembership(current.Membership)
				}
			}
		}
		select {
		case <-time.After(pacing.GetAlignedDelay(time.Now(), heartbeatInterval)):
		case <-h.heartbeatSignal:
		case <-h.ctx.Done():
			return
		}
	}
}

// recordLastTimestamp includes the commits of followers, whose pending changes this store may inherit.
func (h *heartbeater) recordLastTimestamp() {
	timestamp := h.router.GetLastTimestamp()
	for _, r := range h.replicas.ListReplicas() {
		timestamp = max(timestamp, r.GetState().MaxTimestamp)
	}
	h.watermarks.History.RecordTimestamp(timestamp, time.Now())
}

// repeatDuring runs a step of the startup that waits for the coordinators, and sends heartbeats if it
// is delayed. Coordinators that reboot meanwhile may need a heartbeat before they elect a leader.
func (h *heartbeater) repeatDuring(step func() error) error {
	result := make(chan error, 1)
	go func() { result <- step() }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(timing.StoreSuspectTimeout):
		}
		if _, err := h.exchange(); err != nil {
			if h.ctx.Err() == nil {
				h.node.Fail(err)
			}
			return cmp.Or(<-result, err)
		}
	}
}

// exchange sends one heartbeat, and waits for as long as the coordinator is down.
func (h *heartbeater) exchange() (*pb.HeartbeatResponse, error) {
	barriers, err := h.reportBarriers()
	if err != nil {
		return nil, err
	}
	request := &pb.HeartbeatRequest{
		ClusterId:        h.node.GetClusterID(),
		Store:            &pb.StoreRecord{NodeId: h.node.GetID(), Name: h.node.Name, Address: h.node.AdvertiseAddress, FailureDomain: h.config.FailureDomain},
		DirectoryVersion: h.router.GetDirectory().Version,
		LeaderlessRows:   h.listLeaderlessRows(),
		Events:           h.events.GetTotals(),
		UptimeMs:         time.Since(h.startTime).Milliseconds(),
		RoundTripUs:      h.roundTrip.Microseconds(),
		Generation:       h.node.GetGeneration(),
		LastTimestamp:    h.router.GetLastTimestamp(),
		RecoveryWaits:    h.node.ListRecoveryWaits(),
		Usage:            rpc.ReadUsage(),
		Cpu:              h.config.CPUMeter.GetUsage(),
		Disk:             h.admission.GetDiskStatus(),
		Barriers:         barriers,
		FormerSlowCause:  h.slow.getFormerCause(h.coordinatorTerm),
	}
	h.watermarks.AddToHeartbeat(request)
	h.addProgress(request)
	request.CoordinatorPosition = h.coordinatorPosition.Load()
	request.Disk.LogBytes = h.node.GetLogBytes()
	request.Disk.GarbageBytes, request.Disk.MaxRunCount = h.engine.GetCompactionDebt()
	if request.IsCatchingUp = h.node.CheckReadiness() != nil; h.host != nil {
		h.host.ReportDelays(request)
	}
	reported := map[uint64]*pb.ShardReport{}
	for _, l := range h.leaders.ListLeaders() {
		report, previous := l.NewReport(), h.reported[l.Shard.Id]
		state := l.Replica.GetState()
		request.LastTimestamp = max(request.LastTimestamp, state.MaxTimestamp, state.Fence)
		request.SafePoint = max(request.SafePoint, state.SafePoint)
		reported[l.Shard.Id] = previous
		if previous == nil || isWorthReporting(previous, report) {
			reported[l.Shard.Id], request.Reports = report, append(request.Reports, report)
		}
	}
	requestTime := time.Now()
	response, err := routing.CallCoordinator(h.ctx, h.router, h.sendHeartbeat, request)
	if status.Code(err) == codes.FailedPrecondition {
		return nil, errors.New(status.Convert(err).Message())
	} else if errors.Is(err, routing.ErrClusterReplaced) {
		return nil, fmt.Errorf("the data directory of store %q does not match its coordinators: %w", h.node.Name, err)
	} else if err != nil {
		return nil, err
	}
	h.reported = reported
	if response.Term != h.coordinatorTerm {
		h.coordinatorTerm, h.reported = response.Term, nil
	}
	if err := h.node.JoinCluster(response.ClusterId, response.Generation); err != nil {
		return nil, err
	}
	if err := h.node.RaiseClusterVersion(response.ClusterVersion); err != nil {
		return nil, err
	}
	h.router.BindCluster(response.ClusterId)
	h.router.UpdateDirectory(response.Directory)
	h.coordinatorPosition.Store(cmp.Or(response.CoordinatorPosition, request.CoordinatorPosition))
	h.requestBarriers(response)
	h.watermarks.RecordHeartbeatResponse(response, requestTime)
	h.admission.SetDiskQuota(response.DiskQuota)
	h.laggingReplicaCount.Store(response.LaggingReplicaCount)
	return response, nil
}

func (h *heartbeater) listLeaderlessRows() (rows [][]byte) {
	now := time.Now()
	leaderlessSince := map[*replica.Replica]time.Time{}
	for _, r := range h.replicas.ListReplicas() {
		if r.Group.GetLeaderNodeID() != 0 {
			continue
		}
		since, isKnown := h.getLeaderlessSince()[r]
		if !isKnown {
			since = now
		}
		leaderlessSince[r] = since
		if now.Sub(since) >= leaderlessTimeout {
			rows = append(rows, r.GetShard().Start)
		}
	}
	h.leaderlessSince.Store(&leaderlessSince)
	return rows
}

// getLeaderlessSince returns the replicas that had no leader at the last heartbeat.
func (h *heartbeater) getLeaderlessSince() map[*replica.Replica]time.Time {
	if since := h.leaderlessSince.Load(); since != nil {
		return *since
	}
	return nil
}

func isWorthReporting(previous, report *pb.ShardReport) bool {
	return !previous.Shard.EqualVT(report.Shard) || previous.Term != report.Term ||
		previous.IsLoadUnknown != report.IsLoadUnknown || previous.IsRestoring != report.IsRestoring ||
		math.Abs(float64(report.ByteCount-previous.ByteCount)) > reportTolerance*float64(previous.ByteCount) ||
		math.Abs(report.Load-previous.Load) > reportTolerance*previous.Load+minReportedLoad
}
