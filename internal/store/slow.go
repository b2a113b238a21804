package store

import (
	"slices"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/monitor"
	"github.com/cutwater/cutwater/proto/pb"
)

// slowState is the coordinator's verdict on this store. It is safe for concurrent use.
type slowState struct {
	// cause is nil unless the store is slow.
	cause atomic.Pointer[string]
}

func (s *slowState) publishTo(m *monitor.Monitor) {
	m.AddSource(func(scrape monitor.Scrape) {
		scrape.AddFlag("store_slow", "Whether the store gives up its leaders because it is much slower than the others.", s.cause.Load() != nil)
	})
	m.AddWarnings(func() []string {
		if cause := s.cause.Load(); cause != nil {
			return []string{"the store is slow: " + *cause}
		}
		return nil
	})
}

// applySlowStores takes over the shards of the slow stores, unless this is one. The
// coordinator would transfer a few at a time, with messages that cross the slow link.
func (h *heartbeater) applySlowStores(response *pb.HeartbeatResponse) {
	h.snapshots.SetSlowNodes(response.SlowNodeIds)
	if cause := response.SlowCause; cause != "" {
		if h.slow.cause.Swap(&cause) == nil {
			h.node.Logger.Warn("store is slow; other stores take over its shards", "cause", cause)
		}
		return
	}
	h.slow.cause.Store(nil)
	for _, slowNodeID := range response.SlowNodeIds {
		h.host.TakeOverGroups(slowNodeID, func(nodeID uint64) bool { return !slices.Contains(response.UnavailableNodeIds, nodeID) })
	}
}
