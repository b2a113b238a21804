package routing

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
)

// warmUpInterval bounds the age of an unused router's shard map. The stores announce changes of leaders.
const warmUpInterval = 15 * time.Second

// StartWarmUp fetches the shard map and opens a stream to each store, in the background and at most
// once in warmUpInterval. It sends the stores no request.
func (r *Router) StartWarmUp() {
	if last := r.warmUpTime.Load(); (last != nil && time.Since(*last) < warmUpInterval) || !r.warmUpTime.CompareAndSwap(last, new(time.Now())) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(r.ctx, warmUpInterval)
		defer cancel()
		// After an error, the first requests fetch the routes.
		_, _ = r.ListShards(ctx, nil, rowcodec.MaxRow)
		for nodeID, store := range r.GetDirectory().Stores {
			if !store.IsLost {
				r.openStream(nodeID)
			}
		}
	}()
}

// openStream lets a store announce its leaders.
func (r *Router) openStream(nodeID uint64) {
	if store, err := r.getStoreClient(nodeID, nil); err == nil {
		store.mutex.Lock()
		defer store.mutex.Unlock()
		if store.stream == nil {
			store.stream = store.startStream()
		}
	}
}
