package store

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/multiraft/health"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/proto/pb"
)

// barrierState is the store's pb.Barriers. The file is written
// apart from the heartbeats, so that a slow or full disk does not delay them.
type barrierState struct {
	// stored is immutable, and nil until the first heartbeat reads the file.
	stored atomic.Pointer[pb.Barriers]
	// lastResponse has what the coordinators have last asked the store to keep.
	lastResponse atomic.Pointer[pb.HeartbeatResponse]
	signal       chan struct{}
	// coordinatorGroup is the newest that the store knows, which may not be stored yet.
	coordinatorGroup atomic.Pointer[pb.CoordinatorGroup]
	overdueWrite     health.OverdueWrite
}

// readBarriers returns the durable barriers, which are empty if there is no file.
func (s *store) readBarriers() (*pb.Barriers, error) {
	stored, err := s.node.ReadBarriers()
	if err != nil {
		return nil, err
	}
	// The writer may have renamed the file without syncing its name yet.
	return stored, s.node.SyncDirectory(s.node.DataDirectory)
}

// requestBarriers has the barriers of response and the cached directory stored.
func (h *heartbeater) requestBarriers(response *pb.HeartbeatResponse) {
	h.barriers.lastResponse.Store(response)
	queue.Signal(h.barriers.signal)
}

// runBarrierWrites stores the barriers whenever they have changed, until the store stops.
func (h *heartbeater) runBarrierWrites() {
	for {
		select {
		case <-h.barriers.signal:
		case <-h.ctx.Done():
			h.writeLastPosition()
			return
		}
		if err := h.writeBarriers(); err != nil {
			if h.ctx.Err() == nil {
				h.node.Fail(err)
			}
			return
		}
	}
}

func (h *heartbeater) writeBarriers() error {
	stored, response := h.barriers.stored.Load(), h.barriers.lastResponse.Load()
	next := mergeBarriers(stored, response, h.router.GetDirectory().Stores)
	next.CoordinatorGroup = h.barriers.coordinatorGroup.Load()
	next.HistoryStartTimestamp = max(next.HistoryStartTimestamp, h.router.GetHistoryStart())
	// The position changes with most heartbeats, so it waits for another change, such as the next limit.
	if next.EqualVT(stored) {
		return nil
	}
	return h.storeBarriers(next)
}

// storeBarriers adds the present position of the coordinators to next.
func (h *heartbeater) storeBarriers(next *pb.Barriers) error {
	next.CoordinatorPosition = h.coordinatorPosition.Load()
	startTime := time.Now()
	if err := h.node.WriteChecksummedFile(node.BarriersFileName, pb.MustMarshal(next)); err != nil {
		return err
	}
	h.barriers.overdueWrite.RecordWrite(time.Since(startTime), barrierStallTimeout)
	h.barriers.stored.Store(next)
	queue.Signal(h.heartbeatSignal)
	return nil
}

// writeLastPosition stores the position of the coordinators when the store stops, unless it has failed.
func (h *heartbeater) writeLastPosition() {
	stored := h.barriers.stored.Load()
	if node.HasFailed(h.ctx) || stored.CoordinatorPosition.EqualVT(h.coordinatorPosition.Load()) {
		return
	}
	if err := h.storeBarriers(stored.CloneVT()); err != nil {
		h.node.Logger.Warn("the position of the coordinators was not stored at shutdown", "error", err)
	}
}

// mergeBarriers returns stored with the limit of response, and the stores of directory.
func mergeBarriers(
	stored *pb.Barriers, response *pb.HeartbeatResponse, directory map[uint64]*pb.StoreRecord,
) *pb.Barriers {
	next := stored.CloneVT()
	next.TimestampLimit, next.Stores, next.FencedNodeIds = max(next.TimestampLimit, response.TimestampLimit), nil, nil
	if response.Generation > stored.FinishedRebuild.GetGeneration() {
		// The coordinators have admitted this directory, so the cutoff of their rebuild no longer applies to it.
		next.FinishedRebuild = &pb.FinishedRebuild{Generation: response.Generation}
	}
	for _, nodeID := range slices.Sorted(maps.Keys(directory)) {
		if record := directory[nodeID].CloneVT(); record.IsFenced {
			next.FencedNodeIds = append(next.FencedNodeIds, nodeID)
		} else if !record.IsLost {
			// This field changes with every move, and a recovery does not need it.
			record.HasNoPendingMove, next.Stores = false, append(next.Stores, record)
		}
	}
	return next
}

// reportBarriers returns the value of pb.HeartbeatRequest.Barriers.
func (h *heartbeater) reportBarriers() (_ *pb.Barriers, err error) {
	stored := h.barriers.stored.Load()
	if stored == nil {
		if stored, err = h.readBarriers(); err != nil {
			return nil, err
		}
		h.barriers.stored.Store(stored)
		h.barriers.coordinatorGroup.Store(stored.CoordinatorGroup)
		h.coordinatorPosition.Store(stored.CoordinatorPosition)
		h.router.SetInitialPeers(stored.Stores)
	}
	return &pb.Barriers{
		TimestampLimit: stored.TimestampLimit, RebuildAttempts: stored.RebuildAttempts, RebuildJoins: stored.RebuildJoins,
		FinishedRebuild: &pb.FinishedRebuild{Generation: stored.FinishedRebuild.GetGeneration()},
	}, nil
}
