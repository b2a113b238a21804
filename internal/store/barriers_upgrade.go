package store

import (
	"github.com/cutwater/cutwater/internal/store/storage"
)

// storeInitialLimit gives a timestamp limit to a store whose earlier release stored none. By that
// limit a rebuild of the coordinators tells a drained or unused store from an empty one, which may
// have run under an unfinished rebuild. It must precede runBarrierWrites.
func (h *heartbeater) storeInitialLimit(hasRunInFirstGroup bool) error {
	stored := h.barriers.stored.Load()
	if stored.TimestampLimit != 0 || (!hasRunInFirstGroup && len(h.engine.Catalog.ListShards(storage.RecordTombstone)) == 0) {
		return nil
	}
	next := stored.CloneVT()
	next.TimestampLimit = 1
	return h.storeBarriers(next)
}
