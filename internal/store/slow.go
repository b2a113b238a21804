package store

import (
	"context"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/monitor"
)

// slowState is the coordinator's verdict on this store. It is safe for concurrent use.
type slowState struct {
	// cause is nil unless the store is slow.
	cause         atomic.Pointer[string]
	isHandingOver atomic.Bool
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

// applySlowCause makes a slow store hand over all its shards at once. The coordinator
// would transfer a few at a time, with requests that have to cross the slow link.
func (h *heartbeater) applySlowCause(cause string) {
	if cause == "" {
		h.slow.cause.Store(nil)
		return
	}
	if h.slow.cause.Swap(&cause) == nil {
		h.Logger.Warn("store is slow; handing over its shards", "cause", cause)
	}
	if len(h.listLeaders()) > 0 && h.slow.isHandingOver.CompareAndSwap(false, true) {
		h.tasks.Go(func() {
			defer h.slow.isHandingOver.Store(false)
			// The next heartbeat continues, if the store is still slow.
			ctx, cancel := context.WithTimeout(h.ctx, heartbeatInterval/2)
			defer cancel()
			h.handOverShards(ctx)
		})
	}
}
