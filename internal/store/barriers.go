package store

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/base/nonce"
	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/multiraft/health"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/proto/pb"
)

// barriersFileName holds a pb.Barriers followed by its CRC-32.
const barriersFileName = "BARRIERS"

// barrierState is what the store keeps for a rebuild of the coordinators. The file is written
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
	// writeMutex serializes the writes of the file.
	writeMutex queue.LongMutex
}

// readBarriers returns the durable barriers, which are empty if there is no file.
func (s *store) readBarriers() (*pb.Barriers, error) {
	stored := &pb.Barriers{}
	if err := s.node.ReadChecksummedFile(barriersFileName, stored.UnmarshalVT); errors.Is(err, fs.ErrNotExist) {
		return stored, nil
	} else if err != nil {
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

// raiseGeneration first stores what former groups have requested. A rebuild takes the timestamp limit
// and the joins in a heartbeat with its generation as final, and refuses a directory that exceeds them later.
func (h *heartbeater) raiseGeneration(generation uint64) error {
	if generation <= h.node.GetGeneration() {
		return nil
	}
	if h.barriers.lastResponse.Load() != nil {
		if err := h.writeBarriers(); err != nil {
			return err
		}
	}
	if err := h.storeRebuildJoin(generation); err != nil {
		return err
	}
	return h.node.RaiseGeneration(generation)
}

// storeRebuildJoin does nothing in a store without a timestamp limit, which has the commits of no history.
func (h *heartbeater) storeRebuildJoin(generation uint64) error {
	h.barriers.writeMutex.Lock()
	defer h.barriers.writeMutex.Unlock()
	next := h.barriers.stored.Load().CloneVT()
	if next.TimestampLimit == 0 {
		return nil
	}
	next.RebuildJoins = append(next.RebuildJoins, &pb.RebuildJoin{Generation: generation, Id: nonce.New(), LogEnd: h.node.ReadRaftLogEnd()})
	return h.storeBarriers(next)
}

func (h *heartbeater) writeBarriers() error {
	h.barriers.writeMutex.Lock()
	defer h.barriers.writeMutex.Unlock()
	stored, response := h.barriers.stored.Load(), h.barriers.lastResponse.Load()
	directory := h.router.GetDirectory().Stores
	next := mergeBarriers(stored, response.GetTimestampLimit(), directory)
	next.FinishedRebuild = selectFinishedRebuild(stored.FinishedRebuild, response, directory)
	next.CoordinatorGroup, next.RebuildAttempts = h.barriers.coordinatorGroup.Load(), stored.RebuildAttempts.Merge(response.GetRebuildAttempts())
	next.RejectedClusterIds = pb.MergeIDs(stored.RejectedClusterIds, response.GetRejectedClusterIds())
	// The position changes with most heartbeats, so it waits for another change, such as the next limit.
	if next.CoordinatorPosition = stored.CoordinatorPosition; next.EqualVT(stored) {
		return nil
	}
	return h.storeBarriers(next)
}

// selectFinishedRebuild returns stored, which may be nil, unless response is of a later group that has finished.
// The result is written with that group's first timestamp limit, and so before its first commit.
func selectFinishedRebuild(stored *pb.FinishedRebuild, response *pb.HeartbeatResponse, directory map[uint64]*pb.StoreRecord) *pb.FinishedRebuild {
	// A leader of v0.4.0 sends no LastOracleTimestamp, and no cutoffs.
	if response.GetTimestampLimit() == 0 || response.LastOracleTimestamp == 0 || response.Generation <= stored.GetGeneration() {
		return stored
	}
	nodeIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(directory)), func(nodeID uint64) bool { return directory[nodeID].IsFenced })
	return &pb.FinishedRebuild{Generation: response.Generation, NodeIds: nodeIDs, Cutoffs: response.Cutoffs}
}

// storeBarriers adds the present position of the coordinators to next.
func (h *heartbeater) storeBarriers(next *pb.Barriers) error {
	next.CoordinatorPosition = h.coordinatorPosition.Load()
	startTime := time.Now()
	if err := h.node.WriteChecksummedFile(barriersFileName, pb.MustMarshal(next)); err != nil {
		return err
	}
	h.barriers.overdueWrite.RecordWrite(time.Since(startTime), barrierStallTimeout)
	h.barriers.stored.Store(next)
	queue.Signal(h.heartbeatSignal)
	return nil
}

// writeLastPosition stores the position of the coordinators when the store stops, unless it has failed.
func (h *heartbeater) writeLastPosition() {
	h.barriers.writeMutex.Lock()
	defer h.barriers.writeMutex.Unlock()
	stored := h.barriers.stored.Load()
	if node.HasFailed(h.ctx) || stored.CoordinatorPosition.EqualVT(h.coordinatorPosition.Load()) {
		return
	}
	if err := h.storeBarriers(stored.CloneVT()); err != nil {
		h.node.Logger.Warn("the position of the coordinators was not stored at shutdown", "error", err)
	}
}

func listStoreNodeIDs(barriers *pb.Barriers) (nodeIDs []uint64) {
	for _, record := range barriers.GetStores() {
		nodeIDs = append(nodeIDs, record.NodeId)
	}
	return nodeIDs
}

// mergeBarriers forgets a store only once it is lost, and its drain, minimum limit or name version never, since
// the directory of a rebuilt group starts empty.
func mergeBarriers(stored *pb.Barriers, timestampLimit uint64, directory map[uint64]*pb.StoreRecord) *pb.Barriers {
	next := &pb.Barriers{TimestampLimit: max(stored.GetTimestampLimit(), timestampLimit), FencedNodeIds: slices.Clone(stored.GetFencedNodeIds())}
	if next.TimestampLimit == stored.GetTimestampLimit() {
		next.RebuildJoins = stored.GetRebuildJoins()
	}
	storedRecords := map[uint64]*pb.StoreRecord{}
	for _, record := range stored.GetStores() {
		storedRecords[record.NodeId] = record
	}
	next.Stores = slices.DeleteFunc(slices.Clone(stored.GetStores()), func(record *pb.StoreRecord) bool { return directory[record.NodeId] != nil })
	for nodeID, record := range directory {
		if record.IsFenced && !slices.Contains(next.FencedNodeIds, nodeID) {
			next.FencedNodeIds = append(next.FencedNodeIds, nodeID)
		} else if !record.IsLost {
			record = record.CloneVT()
			previous := storedRecords[nodeID]
			record.IsDraining = record.IsDraining || previous.GetIsDraining()
			record.MinTimestampLimit = max(record.MinTimestampLimit, previous.GetMinTimestampLimit())
			if record.Name == previous.GetName() {
				record.NameVersion = max(record.NameVersion, previous.GetNameVersion())
			}
			record.HasNoPendingMove, next.Stores = false, append(next.Stores, record)
		}
	}
	slices.Sort(next.FencedNodeIds)
	slices.SortFunc(next.Stores, func(first, second *pb.StoreRecord) int { return cmp.Compare(first.NodeId, second.NodeId) })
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
	if h.reported == nil {
		return stored, nil
	}
	return &pb.Barriers{
		TimestampLimit: stored.TimestampLimit, FencedNodeIds: stored.FencedNodeIds, RebuildAttempts: stored.RebuildAttempts,
		RejectedClusterIds: stored.RejectedClusterIds, FinishedRebuild: stored.FinishedRebuild, RebuildJoins: stored.RebuildJoins,
	}, nil
}

// describeBarriers adds the durable barriers to description.
func (s *store) describeBarriers(description *pb.StoreDescription) error {
	stored, err := s.readBarriers()
	description.FencedNodeIds, description.StoreNodeIds = stored.GetFencedNodeIds(), listStoreNodeIDs(stored)
	description.CoordinatorGroup = stored.GetCoordinatorGroup()
	return s.engine.CheckError(err)
}
