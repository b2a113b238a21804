package gateway

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/rpc"
)

// upgradeCheckInterval is the delay after a failed upgrade, and between the checks for a
// restore, which send no request.
const upgradeCheckInterval = 250 * time.Millisecond

// runSchemaUpgrades upgrades the index, and each that a restore puts in its place, until ctx ends.
func (s *service) runSchemaUpgrades(ctx context.Context) {
	var upgradedIndexID client.Timestamp
	for {
		if indexID := s.index.GetCreationTimestamp(); indexID != upgradedIndexID {
			if err := s.index.UpgradeSchema(ctx); err == nil {
				upgradedIndexID = indexID
			} else if ctx.Err() == nil && !isTransientError(err) {
				s.logger.Warn("schema upgrade failed and will be retried", "error", err)
			}
		}
		if rpc.Sleep(ctx, upgradeCheckInterval) != nil {
			return
		}
	}
}
