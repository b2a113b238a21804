package store

import (
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/internal/store/storage"
)

// storeInitialLimit applies migration.UpgradeBarriers. It must precede runBarrierWrites.
func (h *heartbeater) storeInitialLimit(hasRunInFirstGroup bool) error {
	hasRunBefore := hasRunInFirstGroup || len(h.engine.Catalog.ListShards(storage.RecordTombstone)) > 0
	if upgraded := migration.UpgradeBarriers(h.barriers.stored.Load(), hasRunBefore); upgraded != nil {
		return h.storeBarriers(upgraded)
	}
	return nil
}
