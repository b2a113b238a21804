package store

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/proto/pb"
)

// barriersFileName holds a pb.Barriers followed by its CRC-32.
const barriersFileName = "BARRIERS"

// barrierState is what the store keeps for a rebuild of the coordinators. The file is written
// apart from the heartbeats, so that a slow or full disk does not delay them.
type barrierState struct {
	// stored is immutable, and nil until the first heartbeat reads the file.
	stored         atomic.Pointer[pb.Barriers]
	requestedLimit atomic.Uint64
	signal         chan struct{}
}

// readBarriers returns the durable barriers, which are empty if there is no file.
func (s *store) readBarriers() (*pb.Barriers, error) {
	stored := &pb.Barriers{}
	if err := s.ReadChecksummedFile(barriersFileName, stored.UnmarshalVT); errors.Is(err, fs.ErrNotExist) {
		return stored, nil
	} else if err != nil {
		return nil, err
	}
	// The writer may have renamed the file without syncing its name yet.
	return stored, s.SyncDirectory(s.DataDirectory)
}

// requestBarriers has timestampLimit and the cached directory stored.
func (h *heartbeater) requestBarriers(timestampLimit uint64) {
	h.barriers.requestedLimit.Store(timestampLimit)
	queue.Signal(h.barriers.signal)
}

// runBarrierWrites stores the barriers whenever they have changed, until the store stops.
func (h *heartbeater) runBarrierWrites() {
	for {
		select {
		case <-h.barriers.signal:
		case <-h.ctx.Done():
			return
		}
		stored := h.barriers.stored.Load()
		next := mergeBarriers(stored, h.barriers.requestedLimit.Load(), h.router.GetDirectory().Stores)
		if next.EqualVT(stored) {
			continue
		}
		if err := h.WriteChecksummedFile(barriersFileName, pb.MustMarshal(next)); err != nil {
			if h.ctx.Err() == nil {
				h.Fail(err)
			}
			return
		}
		h.barriers.stored.Store(next)
		queue.Signal(h.heartbeatSignal)
	}
}

// mergeBarriers forgets a store only once it is lost, and a drain never, since the directory of a
// rebuilt group starts empty.
func mergeBarriers(stored *pb.Barriers, timestampLimit uint64, directory map[uint64]*pb.StoreRecord) *pb.Barriers {
	next := &pb.Barriers{TimestampLimit: max(stored.GetTimestampLimit(), timestampLimit), FencedNodeIds: slices.Clone(stored.GetFencedNodeIds())}
	wasDraining := map[uint64]bool{}
	for _, record := range stored.GetStores() {
		wasDraining[record.NodeId] = record.IsDraining
	}
	next.Stores = slices.DeleteFunc(slices.Clone(stored.GetStores()), func(record *pb.StoreRecord) bool { return directory[record.NodeId] != nil })
	for nodeID, record := range directory {
		if record.IsFenced && !slices.Contains(next.FencedNodeIds, nodeID) {
			next.FencedNodeIds = append(next.FencedNodeIds, nodeID)
		} else if !record.IsLost {
			record = record.CloneVT()
			record.IsDraining = record.IsDraining || wasDraining[nodeID]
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
	}
	if h.reported == nil {
		return stored, nil
	}
	return &pb.Barriers{TimestampLimit: stored.TimestampLimit, FencedNodeIds: stored.FencedNodeIds}, nil
}

// describeBarriers adds the durable barriers to description.
func (s *store) describeBarriers(description *pb.StoreDescription) error {
	stored, err := s.readBarriers()
	description.FencedNodeIds = stored.GetFencedNodeIds()
	for _, record := range stored.GetStores() {
		description.StoreNodeIds = append(description.StoreNodeIds, record.NodeId)
	}
	return s.checkEngineError(err)
}
