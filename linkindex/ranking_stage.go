package linkindex

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/indexwait"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/observer"
)

// RankingObserverName is the name of Index.RankingObserver.
const RankingObserverName = ranking.ObserverName

// RankingFillJobName is the name of the scheduler.Progress of Index.FillRankingViews.
const RankingFillJobName = ranking.FillJobName

// RankingState is the Phase of the ranking views, which holds from the snapshot Since on.
type RankingState = ranking.State

// The values of RankingState.Phase. Queries of the ranking views need RankingComplete.
const (
	RankingUndecided = ranking.PhaseUndecided
	RankingDisabled  = ranking.PhaseDisabled
	RankingFilling   = ranking.PhaseFilling
	RankingComplete  = ranking.PhaseComplete
)

const (
	// rankingStateInterval separates a worker's calls of GetRankingState, until it knows whether to run the second stage.
	rankingStateInterval = 100 * time.Millisecond
	// The runs of the second stage have this share of a worker's memory.
	rankingRunDivisor = 4
	// The second stage caches its cells in this share of a worker's memory, or else in the default.
	rankingCacheDivisor      = 16
	defaultRankingCacheBytes = 256 << 20
	// A large worker gives the cache a share of its memory beyond runMemoryBytes instead.
	runMemoryBytes, spareMemoryDivisor = 2 << 30, 3
)

// ConfigureRankingViews decides whether the index has the ranking views. Only the first call after
// the creation of the index, or after the end of UpgradeSchema, has an effect. Every gateway calls it.
func (x *Index) ConfigureRankingViews(ctx context.Context, isEnabled bool) error {
	if err := x.enableReferrerPartitions(ctx); err != nil {
		return err
	}
	return x.ranking.Configure(ctx, isEnabled)
}

// FillRankingViews returns once the ranking views include the pages that were indexed before
// ConfigureRankingViews. It needs workers, and works under load. Every gateway calls it.
func (x *Index) FillRankingViews(ctx context.Context) error { return x.ranking.Fill(ctx) }

// GetRankingState sends no request once it has returned RankingDisabled or RankingComplete.
func (x *Index) GetRankingState(ctx context.Context) (RankingState, error) {
	return x.ranking.GetState(ctx)
}

// RankingObserver returns the observer of the second stage, which maintains the ranking views.
func (x *Index) RankingObserver() observer.Observer { return x.ranking.Observer() }

// RunWorker is observer.Run for Observer and, if the index has the ranking views, for
// RankingObserver. It includes FollowBlockList. Each stage has its own limit of transactions in
// progress, so a backlog of the second does not delay the first.
func (x *Index) RunWorker(ctx context.Context, options observer.Options) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { x.FollowBlockList(ctx); return nil })
	group.Go(func() error { return observer.Run(ctx, x.cluster, options, x.Observer()) })
	// The polls continue, so that the first stage has the state of a new timeline before it needs it.
	for hasStarted := false; ctx.Err() == nil; {
		state, _ := x.ranking.GetState(ctx)
		if state.Phase.IsEnabled() && !hasStarted {
			hasStarted = true
			rankingOptions := options
			rankingOptions.Concurrency = cmp.Or(options.Concurrency, ranking.CountConcurrentRuns(options.MemoryBytes/rankingRunDivisor))
			x.ranking.SetCacheBytes(cmp.Or(max(options.MemoryBytes/rankingCacheDivisor, (options.MemoryBytes-runMemoryBytes)/spareMemoryDivisor), defaultRankingCacheBytes))
			group.Go(func() error { return observer.Run(ctx, x.cluster, rankingOptions, x.RankingObserver()) })
		}
		interval := rankingStateInterval
		if hasStarted || state.Phase.IsFinal() {
			interval = indexwait.GetWorkerPollInterval(x.cluster)
		}
		select {
		case <-ctx.Done():
		case <-time.After(interval):
		}
	}
	return group.Wait()
}

// WaitForAllViews is observer.Wait for both stages, if the index has the second, and for the end
// of FillRankingViews.
func (x *Index) WaitForAllViews(ctx context.Context, through client.Timestamp) (observer.Watermark, error) {
	return x.ranking.Wait(ctx, through)
}

// DrainRankingQueue returns a snapshot whose ranking views, if the index has them, reflect all that
// the core views did at timestamp through. Unlike WaitForAllViews it waits for no page. It fails if a
// quarantined bucket or a full disk holds those updates back.
func (x *Index) DrainRankingQueue(ctx context.Context, through client.Timestamp) (client.Timestamp, error) {
	// The restored updates count as queued at the start of the history.
	through = max(through, x.GetCreationTimestamp())
	state, err := x.ranking.GetState(ctx)
	if err != nil || !state.Phase.IsEnabled() {
		return through, err
	}
	err = indexwait.PollUntil(ctx, indexwait.PollInterval, func() (bool, error) {
		progress, err := observer.GetProgress(ctx, x.cluster, x.RankingObserver())
		if err != nil || progress.Processed >= through {
			return true, err
		}
		stalledRows := slices.DeleteFunc(progress.BlockedRows, func(row client.BlockedRow) bool {
			return row.Timestamp > through || (!row.IsQuarantinedThrough(through) && !indexwait.IsBlockedByFullDisk(row))
		})
		if len(stalledRows) > 0 {
			return true, &observer.BlockedError{Rows: stalledRows}
		}
		return false, nil
	})
	if err != nil {
		return 0, fmt.Errorf("the core views reflect the change, but the ranking views do not yet: %w", err)
	}
	return x.cluster.AllocateTimestamp(ctx)
}

// FollowRankingWatermark keeps GetRankingWatermark current until ctx ends.
func (x *Index) FollowRankingWatermark(ctx context.Context) { x.ranking.FollowWatermark(ctx) }

// GetRankingQueueLag returns the lag of the second stage that is due to its load, as FollowRankingWatermark has last
// found it. A program that submits pages should slow down while this grows. It sends no request.
func (x *Index) GetRankingQueueLag() time.Duration { return x.ranking.GetQueueLag() }

// GetRankingWatermark returns a timestamp up to which the ranking views reflect every page change
// at snapshot. It sends no request, and returns zero if neither FollowRankingWatermark nor
// WaitForAllViews has found one.
func (x *Index) GetRankingWatermark(snapshot client.Timestamp) client.Timestamp {
	return x.ranking.GetWatermark(snapshot)
}
