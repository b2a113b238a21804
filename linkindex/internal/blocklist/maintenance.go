package blocklist

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/indexwait"
)

const (
	// blockRefreshInterval is how often MaintainBlocks reads the block list.
	blockRefreshInterval = time.Second
	// joinDelay leaves a short sweep to the process that has begun it.
	joinDelay = 3 * sweepStartDelay
	// maxJoinedSweepCount bounds the sweeps that one call of MaintainBlocks runs or waits for.
	maxJoinedSweepCount = 4
)

// MaintainBlocks refreshes the cache until ctx ends. It also joins each sweep that takes longer than
// joinDelay, and so continues it if its owner fails.
func (s *Sweeper) MaintainBlocks(ctx context.Context, logger *slog.Logger) {
	logFailure := func(err error) {
		if err != nil && ctx.Err() == nil && !client.IsTransient(err) && !errors.Is(err, ErrBlockSuperseded) {
			logger.Warn("block maintenance failed and will be retried", "error", err)
		}
	}
	var sweeps sync.WaitGroup
	defer sweeps.Wait()
	var watchedChanges sync.Map
	slots := semaphore.NewWeighted(maxJoinedSweepCount)
	joinSweep := func(change BlockStatus) {
		defer watchedChanges.Delete(change)
		// The slots are granted in order, so a sweep that keeps failing does not hold up the others.
		if indexwait.Sleep(ctx, joinDelay) == nil && slots.Acquire(ctx, 1) == nil {
			defer slots.Release(1)
			logFailure(s.CompleteChange(ctx, change))
		}
	}
	_ = indexwait.PollUntil(ctx, blockRefreshInterval, func() (bool, error) {
		logFailure(s.cache.RefreshBlockList(ctx))
		if list := s.cache.list.Load(); list != nil {
			for _, change := range list.blocks {
				if !change.needsSweep() {
					continue
				}
				if _, isWatched := watchedChanges.LoadOrStore(change, true); !isWatched {
					sweeps.Go(func() { joinSweep(change) })
				}
			}
		}
		return false, nil
	})
}
