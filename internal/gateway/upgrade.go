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
	// The index ID cannot tell: one that is read during a restore is already that of its result.
	var upgradedHistoryStart client.Timestamp
	hasUpgraded := false
	for {
		if historyStart := s.cluster.GetHistoryStart(); !hasUpgraded || historyStart != upgradedHistoryStart {
			if err := s.index.UpgradeSchema(ctx); err == nil {
				upgradedHistoryStart, hasUpgraded = historyStart, true
			} else if ctx.Err() == nil && !isTransientError(err) {
				s.logger.Warn("schema upgrade failed and will be retried", "error", err)
			}
		}
		if rpc.Sleep(ctx, upgradeCheckInterval) != nil {
			return
		}
	}
}
