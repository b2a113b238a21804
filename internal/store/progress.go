package store

import (
	"cmp"
	"fmt"
	"time"

	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// barrierStallTimeout allows for the two fsyncs of a write of the barriers.
const barrierStallTimeout = 2 * timing.StallTimeout

// limitRequest is a timestamp limit that the store was asked to write to its barriers.
type limitRequest struct {
	limit uint64
	time  time.Time
}

// trackLimitRequest follows response unless the write of an earlier limit is pending.
func (h *heartbeater) trackLimitRequest(response *pb.HeartbeatResponse) {
	if h.findPendingLimitRequest() == nil {
		h.limitRequest.Store(&limitRequest{response.TimestampLimit, time.Now()})
	}
}

func (h *heartbeater) findPendingLimitRequest() *limitRequest {
	if request := h.limitRequest.Load(); request != nil && request.limit > h.barriers.stored.Load().GetTimestampLimit() {
		return request
	}
	return nil
}

// checkDiskWrites fails while a write is overdue. The limit rises every few seconds, so it also
// shows the stall of a store whose log is idle.
func (h *heartbeater) checkDiskWrites() error {
	if err := h.host.CheckLogWrite(); err != nil {
		return err
	}
	if request := h.findPendingLimitRequest(); request != nil && time.Since(request.time) >= barrierStallTimeout {
		return fmt.Errorf("a write of %s has been pending for %s",
			node.BarriersFileName, time.Since(request.time).Round(time.Second))
	}
	return nil
}

// checkProgress fails while the store itself keeps its replicas from committing.
func (h *heartbeater) checkProgress() error {
	var pendingWriteAge time.Duration
	if request := h.findPendingLimitRequest(); request != nil {
		pendingWriteAge = time.Since(request.time)
	}
	return cmp.Or(h.checkDiskWrites(), h.host.CheckProgress(),
		h.barriers.overdueWrite.CheckLastWrite(node.BarriersFileName, pendingWriteAge))
}

// addProgress reports the store's own stall, and the lag of the followers of its leaders.
func (h *heartbeater) addProgress(request *pb.HeartbeatRequest) {
	if h.host == nil {
		return
	}
	if err := h.checkProgress(); err != nil {
		request.StallCause, request.IsDiskStalled = err.Error(), h.checkDiskWrites() != nil
	}
	request.LaggingVoters = map[uint64]*pb.ShardIdList{}
	for _, r := range h.replicas.ListReplicas() {
		for _, nodeID := range r.Group.ListLaggingVoters() {
			request.LaggingVoters[nodeID] = &pb.ShardIdList{ShardIds: append(request.LaggingVoters[nodeID].GetShardIds(), r.ID.Group)}
		}
	}
}
