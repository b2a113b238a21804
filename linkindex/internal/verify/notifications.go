package verify

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/observer"
)

// A shard renews its stable timestamp several times within stableWaitTimeout, unless a lock holds it.
const (
	stableWaitTimeout  = 3 * time.Second
	stablePollInterval = 50 * time.Millisecond
)

// getProgressInCurrentHistory returns the progress of the link observer. Just after a restore or a recovery, it
// waits for a stable timestamp of the present history: checkNotifications can judge only the pages below that.
func (x *Verifier) getProgressInCurrentHistory(ctx context.Context) (client.Progress, error) {
	for deadline := time.Now().Add(stableWaitTimeout); ; {
		progress, err := observer.GetProgress(ctx, x.cluster, schema.NewObserver(nil))
		if err != nil || progress.IsBackfilling || progress.Stable >= x.cluster.GetHistoryStart() || time.Now().After(deadline) {
			return progress, err
		}
		time.Sleep(stablePollInterval) // The next call fails if ctx has ended.
	}
}

// checkNotifications turns each pending page of result that has lost its notification into a defect. The
// watermark cannot show that: the older notification of another page may hold it below them all.
func (v *Verification) checkNotifications(ctx context.Context, result *rangeResult) error {
	timestampByRow := map[string]client.Timestamp{}
	for _, page := range result.pendingPages {
		if page.timestamp <= v.State.NotifiedThrough {
			timestampByRow[page.row] = page.timestamp
		}
	}
	if len(timestampByRow) == 0 {
		return nil
	}
	rows := slices.Sorted(maps.Keys(timestampByRow))
	for notification, err := range v.cluster.ScanNotifications(ctx, client.Range{Table: schema.PageTable, Start: rows[0], End: rows[len(rows)-1] + "\x00", Column: schema.SourceColumn}) {
		if err != nil {
			return err
		}
		if notification.Observer == schema.ObserverName {
			delete(timestampByRow, notification.Row)
		}
	}
	if err := v.removeChangedPages(ctx, timestampByRow); err != nil {
		return err
	}
	result.pendingPages = slices.DeleteFunc(result.pendingPages, func(page pendingPage) bool {
		_, isLost := timestampByRow[page.row]
		if isLost {
			difference := Difference{View: ViewPages, Row: schema.GetRowURL(page.row), Expected: "a notification of the version with committed_at=" + page.timestamp.String()}
			result.Defects = append(result.Defects, defect{difference, client.Key{Table: schema.PageTable, Row: page.row, Column: schema.IndexedColumn}})
		}
		return isLost
	})
	return nil
}

// removeChangedPages removes from timestampByRow, which has the timestamps of source versions, the pages that
// were written since the snapshot. The run that has cleared a notification has done so.
func (v *Verification) removeChangedPages(ctx context.Context, timestampByRow map[string]client.Timestamp) error {
	if len(timestampByRow) == 0 {
		return nil
	}
	var keys []client.Key
	for row := range timestampByRow {
		keys = append(keys, client.Key{Table: schema.PageTable, Row: row, Column: schema.SourceColumn}, client.Key{Table: schema.PageTable, Row: row, Column: schema.IndexedColumn})
	}
	current, err := v.cluster.NewSnapshot(ctx)
	if err != nil {
		return err
	}
	cells, err := current.BatchGetPrefixes(ctx, keys, 1)
	for pair := range slices.Chunk(cells, 2) {
		if source, indexed := pair[0], pair[1]; source.Timestamp != timestampByRow[source.Row] || indexed.Timestamp > v.snapshot.Timestamp() {
			delete(timestampByRow, source.Row)
		}
	}
	return err
}
