package gateway

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/network/rpc"
)

// upgradeCheckInterval is the delay after a failed upgrade, and between the checks for a
// restore, which send no request.
const upgradeCheckInterval = 250 * time.Millisecond

// configureTimeout bounds the delay of a gateway's start by an unavailable shard.
const configureTimeout = 10 * time.Second

// runSchemaUpgrades upgrades the index, and each that a restore or a rollback puts in its place, until ctx ends.
func (s *service) runSchemaUpgrades(ctx context.Context, enablesRankingViews bool) {
	// The index ID cannot tell: one that is read during a restore is already that of its result.
	var upgradedHistoryStart client.Timestamp
	var upgradedTimeline client.Timeline
	for {
		historyStart, timeline := s.cluster.GetHistoryStart(), s.cluster.GetTimeline()
		if timeline != upgradedTimeline || historyStart != upgradedHistoryStart {
			if err := s.upgradeIndex(ctx, enablesRankingViews); err == nil {
				upgradedHistoryStart, upgradedTimeline = historyStart, timeline
			} else if ctx.Err() == nil && !isTransientError(err) {
				s.logger.Warn("schema upgrade failed and will be retried", "error", err)
			}
		}
		if rpc.Sleep(ctx, upgradeCheckInterval) != nil {
			return
		}
	}
}

func (s *service) upgradeIndex(ctx context.Context, enablesRankingViews bool) error {
	if err := s.index.UpgradeSchema(ctx); err != nil {
		return err
	}
	if err := s.index.ConfigureRankingViews(ctx, enablesRankingViews); err != nil {
		return err
	}
	if err := s.index.RecordID(ctx); err != nil {
		return err
	}
	// The fill can take hours, and changes the metadata at its end.
	for _, runStep := range []func(context.Context) error{s.index.StoreMetadataCopy, s.index.FillRankingViews, s.index.StoreMetadataCopy} {
		if err := runStep(ctx); err != nil {
			return err
		}
	}
	state, err := s.index.GetRankingState(ctx)
	if err == nil && state.Phase.IsFinal() && state.Phase.IsEnabled() != enablesRankingViews {
		s.logger.Warn("--ranking-views has no effect, since the index keeps its first setting", "ranking_views", state.Phase)
	}
	return err
}
