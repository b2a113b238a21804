package ranking

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/observer"
)

const (
	// A sample asks every store, so a larger cluster takes fewer.
	baseSampleInterval, sampleIntervalPerStore = 200 * time.Millisecond, 2 * time.Millisecond
	// maxSampleCount covers the default retention period of snapshots.
	maxSampleCount = 4096
)

// watermark says that every snapshot at or above visible reflects the changes at or below processed.
type watermark struct{ processed, visible client.Timestamp }

// watermarkHistory has the recent watermarks of one timeline.
type watermarkHistory struct {
	mutex    sync.Mutex
	timeline client.Timeline
	// firstStage has the watermarks of the first stage whose writes the second has not processed.
	firstStage []watermark
	// bothStages ascends in both fields.
	bothStages []watermark
	// queueLag is the result of GetQueueLag.
	queueLag atomic.Int64
}

// enterTimeline must be called with the mutex held.
func (h *watermarkHistory) enterTimeline(timeline client.Timeline) {
	if h.timeline != timeline {
		h.timeline, h.firstStage, h.bothStages = timeline, nil, nil
	}
}

// findProcessed must be called with the mutex held. index is that of the first watermark above snapshot.
func (h *watermarkHistory) findProcessed(snapshot client.Timestamp) (processed client.Timestamp, index int) {
	index = sort.Search(len(h.bothStages), func(index int) bool { return h.bothStages[index].visible > snapshot })
	if index > 0 {
		processed = h.bothStages[index-1].processed
	}
	return processed, index
}

// insertWatermark must be called with the mutex held.
func (h *watermarkHistory) insertWatermark(mark watermark) {
	processed, start := h.findProcessed(mark.visible)
	if processed >= mark.processed {
		return
	}
	end := start
	for end < len(h.bothStages) && h.bothStages[end].processed <= mark.processed {
		end++
	}
	h.bothStages = slices.Replace(h.bothStages, start, end, mark)
	h.bothStages = h.bothStages[max(len(h.bothStages)-maxSampleCount, 0):]
}

// updateHistory runs update with the mutex held, unless timeline has ended.
func (v *Views) updateHistory(timeline client.Timeline, update func(*watermarkHistory)) {
	v.watermarks.mutex.Lock()
	defer v.watermarks.mutex.Unlock()
	if v.cluster.GetTimeline() == timeline {
		v.watermarks.enterTimeline(timeline)
		update(&v.watermarks)
	}
}

// GetWatermark returns a timestamp up to which the views reflect every page change at snapshot, or
// zero if FollowWatermark and Wait have found none. It sends no request.
func (v *Views) GetWatermark(snapshot client.Timestamp) (processed client.Timestamp) {
	v.updateHistory(v.cluster.GetTimeline(), func(h *watermarkHistory) { processed, _ = h.findProcessed(snapshot) })
	return processed
}

// FollowWatermark samples the progress of both stages until ctx ends.
func (v *Views) FollowWatermark(ctx context.Context) {
	for ctx.Err() == nil {
		// A failed sample only leaves the watermark lower.
		_ = v.SampleWatermark(ctx)
		select {
		case <-ctx.Done():
		case <-time.After(baseSampleInterval + time.Duration(v.cluster.CountStores())*sampleIntervalPerStore):
		}
	}
}

// GetQueueLag returns how long the oldest update had waited for the second stage at the last sample. It counts only
// what less ingest would cure: it ignores quarantined buckets, and is zero during a fill and while a shard or a bucket
// is unavailable. It sends no request.
func (v *Views) GetQueueLag() time.Duration { return time.Duration(v.watermarks.queueLag.Load()) }

// SampleWatermark is one step of FollowWatermark.
func (v *Views) SampleWatermark(ctx context.Context) error {
	timeline, queueLag := v.cluster.GetTimeline(), time.Duration(0)
	defer func() { v.watermarks.queueLag.Store(int64(queueLag)) }()
	if state, err := v.GetState(ctx); err != nil || state.Phase != PhaseComplete {
		return err
	}
	first, err := observer.GetProgress(ctx, v.cluster, schema.NewObserver(nil))
	if err != nil {
		return err
	}
	second, err := observer.GetProgress(ctx, v.cluster, v.Observer())
	if err != nil {
		return err
	}
	// Allocated after the reports of both stages, it holds for both.
	visible, err := v.cluster.AllocateTimestamp(ctx)
	if err != nil {
		return err
	}
	if second.BlockedCount == second.QuarantinedCount && second.ProcessedExceptQuarantined != 0 {
		queueLag = second.Stable.Time().Sub(second.ProcessedExceptQuarantined.Time())
	}
	v.updateHistory(timeline, func(h *watermarkHistory) {
		h.firstStage = append(h.firstStage[:min(len(h.firstStage), maxSampleCount)], watermark{first.Processed, visible})
		for ; len(h.firstStage) > 0 && h.firstStage[0].visible <= second.Processed; h.firstStage = h.firstStage[1:] {
			h.insertWatermark(watermark{h.firstStage[0].processed, visible})
		}
	})
	return nil
}

// Wait is observer.Wait for all stages that the index has, and for the end of a fill.
func (v *Views) Wait(ctx context.Context, through client.Timestamp) (observer.Watermark, error) {
	timeline := v.cluster.GetTimeline()
	state, err := v.GetState(ctx)
	for !state.Phase.IsFinal() {
		if err != nil && !client.IsTransient(err) {
			return observer.Watermark{}, err
		}
		// That fails at once for a quarantined page.
		if _, err := observer.Wait(ctx, v.cluster, schema.NewObserver(nil), through); err != nil && ctx.Err() == nil {
			return observer.Watermark{}, err
		}
		select {
		case <-ctx.Done():
			return observer.Watermark{}, fmt.Errorf("the ranking views are being filled: %w", ctx.Err())
		case <-time.After(baseSampleInterval):
			state, err = v.GetState(ctx)
		}
	}
	if state.Phase == PhaseDisabled {
		return observer.Wait(ctx, v.cluster, schema.NewObserver(nil), through)
	}
	mark, err := observer.Wait(ctx, v.cluster, v.Observer(), through)
	if err == nil {
		v.updateHistory(timeline, func(h *watermarkHistory) { h.insertWatermark(watermark{mark.Processed, mark.Visible}) })
	}
	return mark, err
}
