package gateway

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/observer"
)

// maxWaitSnapshotAge is how much of the retention period the cached snapshot of a wait may have lost.
const maxWaitSnapshotAge = time.Second

// watermarks caches the progress of one timeline. A request raises those of the timeline in which
// it began, so a result from before a rollback never reaches those of a later one.
type watermarks struct {
	timeline client.Timeline
	// floor is the lowest timestamp that a default query may read at.
	floor routing.Maximum[client.Timestamp]
	// takedown is the greatest timestamp of raiseFloor. Unlike floor, it bounds the Views of all gateways.
	takedown routing.Maximum[client.Timestamp]
	// visible is the greatest snapshot of a wait, and at or below floor. Unlike floor it has been
	// stable in all shards, so a restarted gateway does not read below it.
	visible routing.Maximum[client.Timestamp]
	// processed is a watermark whose changes are reflected at visible.
	processed routing.Maximum[client.Timestamp]
	// processedByAllStages is processed for the ranking views too.
	processedByAllStages routing.Maximum[client.Timestamp]
}

// getWatermarks returns those of the current timeline.
func (s *service) getWatermarks(ctx context.Context) (*watermarks, error) {
	for {
		known := s.watermarks.Load()
		timeline, err := s.cluster.ConfirmTimeline(ctx)
		if err != nil || timeline == known.timeline {
			return known, err
		}
		next := &watermarks{timeline: timeline}
		next.floor.Raise(min(known.floor.Load(), timeline.StartTimestamp()))
		s.watermarks.CompareAndSwap(known, next)
	}
}

// runInOneTimeline calls run again until neither the timeline nor the ID of the index changes
// during the call. Otherwise run may have relied on a stale watermark or suffix list.
func (s *service) runInOneTimeline(ctx context.Context, run func(*watermarks) error) error {
	for {
		marks, err := s.getWatermarks(ctx)
		if err != nil {
			return err
		}
		indexID := s.index.GetCreationTimestamp()
		runErr := run(marks)
		timeline, err := s.cluster.ConfirmTimeline(ctx)
		if err != nil || (timeline == marks.timeline && s.index.GetCreationTimestamp() == indexID) {
			return cmp.Or(runErr, err)
		}
	}
}

func (s *service) handleWait(ctx context.Context, incoming *request) (any, error) {
	through, throughErr := incoming.getToken("through", lowerBoundAdvice)
	skipsRankingViews, skipErr := incoming.getBool("skip_ranking_views")
	err := cmp.Or(throughErr, skipErr)
	if err != nil {
		return nil, err
	}
	var response api.WaitResponse
	err = s.runInOneTimeline(ctx, func(marks *watermarks) error {
		// Even if through is given, this shows whether marks is of the current timeline.
		now, err := s.cluster.AllocateTimestamp(ctx)
		if err != nil {
			return err
		}
		processed, wait := &marks.processedByAllStages, s.index.WaitForAllViews
		if skipsRankingViews {
			processed, wait = &marks.processed, s.waitForFirstStage
		}
		err = s.waitAndRaise(ctx, marks, cmp.Or(through, marks.timeline.NewToken(now)), processed, wait)
		if err == nil && now.Time().Sub(marks.visible.Load().Time()) > maxWaitSnapshotAge {
			err = s.advanceVisibleTimestamp(ctx, marks)
		}
		// Loading processed first ensures that visible reflects its changes.
		response.Processed = processed.Load()
		response.Snapshot = s.describeSnapshot(marks.timeline.NewToken(marks.visible.Load()))
		return err
	})
	return response, err
}

// advanceVisibleTimestamp replaces the snapshot of an earlier wait, which garbage collection may have passed.
func (s *service) advanceVisibleTimestamp(ctx context.Context, marks *watermarks) error {
	stable, err := s.cluster.GetStableTimestamp(ctx)
	if err != nil {
		return fmt.Errorf("the changes are indexed, but a snapshot of them needs the stable timestamp of every shard: %w", err)
	}
	marks.floor.Raise(stable)
	marks.visible.Raise(stable)
	return nil
}

// waitUntilIndexed returns once every snapshot at or above marks.floor reflects all changes
// committed at or below through. It may send no request, so its result holds only in marks.timeline.
func (s *service) waitUntilIndexed(ctx context.Context, marks *watermarks, through client.Token) error {
	return s.waitAndRaise(ctx, marks, through, &marks.processed, s.waitForFirstStage)
}

func (s *service) waitForFirstStage(ctx context.Context, through client.Timestamp) (observer.Watermark, error) {
	return observer.Wait(ctx, s.cluster, s.index.Observer(), through)
}

// waitAndRaise raises marks to the result of wait, unless known, its field for that function, has reached through.
func (s *service) waitAndRaise(ctx context.Context, marks *watermarks, through client.Token, known *routing.Maximum[client.Timestamp],
	wait func(context.Context, client.Timestamp) (observer.Watermark, error),
) error {
	if err := s.cluster.CheckToken(ctx, through); err != nil {
		return err
	}
	// A watermark from before a restore says nothing about the restored notifications.
	if processed := known.Load(); through.IsZero() || (through.Timestamp() <= processed && processed >= s.index.GetCreationTimestamp()) {
		return nil
	}
	watermark, err := wait(ctx, through.Timestamp())
	if err != nil {
		return fmt.Errorf("wait until the changes through timestamp %s are indexed: %w", through.Timestamp(), err)
	}
	marks.floor.Raise(watermark.Visible)
	marks.visible.Raise(watermark.Visible)
	marks.processed.Raise(watermark.Processed)
	known.Raise(watermark.Processed)
	return nil
}

// raiseFloor makes default queries reflect every commit at or below timestamp. It first waits
// for the locks that could commit there, so that those queries do not.
func (s *service) raiseFloor(ctx context.Context, timestamp client.Timestamp) error {
	return s.runInOneTimeline(ctx, func(marks *watermarks) error {
		if timestamp <= marks.takedown.Load() {
			return nil
		}
		if err := s.index.WaitForLocks(ctx, timestamp); err != nil {
			return fmt.Errorf("the change is committed, but default queries may not show it yet; repeat the command once status lists no unavailable shard: %w", err)
		}
		marks.floor.Raise(timestamp)
		marks.takedown.Raise(timestamp)
		return nil
	})
}
