package linkindex

import (
	"context"
	"errors"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// version8Start is the first snapshot of cluster version 8. historyStart and timeline are those
// of the client before the read: a restore or a rollback can remove it.
type version8Start struct {
	timestamp, historyStart client.Timestamp
	timeline                client.Timeline
}

// isVersion8Snapshot reports whether snapshot follows the first ConfigureRankingViews at cluster version 8
// or later. A checkpoint or an unfinished revert from an earlier snapshot followed the rules of v0.4.0.
func (x *Index) isVersion8Snapshot(ctx context.Context, snapshot *client.Snapshot) (bool, error) {
	historyStart, timeline := x.cluster.GetHistoryStart(), x.cluster.GetTimeline()
	isCachedAsVersion8 := func() bool {
		start := x.version8Start.Load()
		return start != nil && start.historyStart == historyStart && start.timeline == timeline && start.timestamp <= snapshot.Timestamp()
	}
	if isCachedAsVersion8() {
		return true, nil
	}
	cell, err := snapshot.Get(ctx, schema.ReferrerPartitionKey)
	if errors.Is(err, client.ErrUnavailable) {
		if refillCachesFromCopy(ctx, x); isCachedAsVersion8() {
			return true, nil
		}
	}
	if err == nil && cell.Exists {
		x.version8Start.Store(&version8Start{cell.Timestamp, historyStart, timeline})
	}
	return cell.Exists, err
}
