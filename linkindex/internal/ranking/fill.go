package ranking

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/linkindex/internal/indexwait"
	"github.com/cutwater/cutwater/linkindex/internal/metadata"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/linkindex/internal/sweep"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/scheduler"
)

// An existing index is filled by its first stage, so that the fill conflicts with nothing. In
// PhaseFilling, a run for a page without a cell in CountedColumn queues the whole indexed version
// and sets that cell. Fill notifies every page, and counts only the quarantined ones itself.

const (
	// A row of schema.MetadataTable that starts with fillRowPrefix means that the pages must be notified.
	// Releases up to v0.5.0 kept a cursor in each.
	fillRowPrefix = "ranking_fill/"
	// drainStepDuration is how often the fill counts the queued cells.
	drainStepDuration = time.Second
	// maxFillLag bounds the lag of the second stage to 3 s. No query reads its views yet.
	maxFillLag client.Timestamp = 3000 << 18
)

// BeginUpdates returns the Updates of a transaction that indexes cells, a result of
// schema.ReadVersions, or nil if the index has no ranking views at its snapshot.
func (v *Views) BeginUpdates(ctx context.Context, transaction client.ReadWriter, cells []client.Cell) (*Updates, error) {
	state, err := v.getStateAt(ctx, transaction, transaction.StartTimestamp())
	if err == nil && state.Phase == PhaseUndecided {
		// A commit in PhaseFilling would resize clusters without an update, after the second stage has copied their sizes.
		transaction.LockForRead(schema.RankingPhaseKey)
	}
	if err != nil || !state.Phase.IsEnabled() {
		return nil, err
	}
	updates := NewUpdates(transaction)
	if state.Phase == PhaseComplete {
		return updates, nil
	}
	keys := make([]client.Key, len(cells)/2)
	for index := range keys {
		keys[index] = client.Key{Table: schema.PageTable, Row: cells[2*index].Row, Column: CountedColumn}
	}
	markers, err := transaction.BatchGet(ctx, keys)
	for index, marker := range markers {
		if !marker.Exists {
			schema.ReplacementWriter{ReadWriter: transaction}.Set(marker.Key, nil)
			// A concurrent run of v0.4.0 from before PhaseFilling would change the version without an update.
			transaction.LockForRead(cells[2*index+1].Key)
			updates.addVersion(cells[2*index+1], v.metadata.GetDomains())
		}
		if err := schema.CheckBatchWriteBytes(len(keys), updates.byteCount); err != nil {
			return nil, err
		}
	}
	return updates, err
}

// addVersion adds all that an indexed version contributes, which is nothing if it is absent or malformed.
func (u *Updates) addVersion(indexed client.Cell, domains *domain.Resolver) {
	var page schema.PageDecoder
	url, isValid := schema.DecodeURLKey(indexed.Row)
	if !indexed.Exists || !isValid || page.ReadValidatedHeader(url, indexed.Value) != nil {
		return
	}
	sourceDomain := getURLDomain(domains, url)
	if u.MovePage(url, sourceDomain, PageAbsent, GetPageState(&page)); page.Kind == crawl.KindLive {
		u.MoveClusterMember("", schema.AliasString(page.ContentHash))
	}
	for page.ReadLink() {
		if targetDomain := getURLDomain(domains, schema.AliasString(page.Target)); targetDomain != sourceDomain {
			u.AddLink(sourceDomain, targetDomain, page.Target, page.Anchor, page.Rel, 1)
		}
	}
}

// FillJobName is the name of the job of Fill.
const FillJobName = "ranking fill"

// errNotFilling ends the job of a fill that another process has finished.
var errNotFilling = errors.New("the ranking views are not being filled")

// Fill returns once a configured index is in a final phase. It needs workers for both stages. Any
// number of calls may run concurrently, and one that is interrupted loses nothing.
func (v *Views) Fill(ctx context.Context) error {
	state, err := v.GetState(ctx)
	if err == nil && state.Phase.IsEnabled() {
		err = v.notifyQueuedBuckets(ctx)
	}
	if err == nil && state.Phase == PhaseFilling {
		err = schema.NewScheduler(v.cluster).Execute(ctx, v.newFillJob())
	}
	if err != nil && !errors.Is(err, errNotFilling) {
		return fmt.Errorf("fill the ranking views: %w", err)
	}
	return nil
}

func (v *Views) newFillJob() scheduler.Job {
	return scheduler.Job{
		ID: FillJobName, Name: FillJobName, Options: sweep.NewOptions(v.cluster),
		ReadVersion: func(ctx context.Context, reader client.Reader) (string, error) {
			state, err := ReadState(ctx, reader)
			if err == nil && state.Phase != PhaseFilling {
				err = errNotFilling
			}
			return state.Since.String(), err
		},
		NewPhases: func() []scheduler.Phase {
			return []scheduler.Phase{
				v.newPagePhase(),
				{Name: "applying the queue", Unit: "batches", PlanTasks: v.planDrain, RunStep: v.awaitDrain},
			}
		},
		Finish: completeFill,
	}
}

// newPagePhase notifies every page, unless an initial load has queued their updates.
func (v *Views) newPagePhase() scheduler.Phase {
	// A run from before PhaseFilling may be about to write the first indexed version of a page.
	rows := client.Range{Table: schema.PageTable, Column: schema.SourceColumn}
	notifying := sweep.NewNotifier(v.cluster, client.WriteOptions{}).NewPhase("reading the pages", rows)
	phase := notifying
	phase.PlanTasks = func(ctx context.Context) ([]scheduler.Task, error) {
		snapshot, err := v.cluster.NewSnapshot(ctx)
		if err != nil {
			return nil, err
		}
		if markers, err := metadata.ListCursors(ctx, snapshot, fillRowPrefix); err != nil || len(markers) == 0 {
			return nil, err
		}
		return notifying.PlanTasks(ctx)
	}
	phase.RunStep = func(ctx context.Context, commit scheduler.CommitFunc) error {
		now, err := v.cluster.AllocateTimestamp(ctx)
		if err == nil {
			err = v.waitForStage(ctx, v.Observer(), now-min(now, maxFillLag), getProcessedExceptQuarantined)
		}
		if err != nil {
			return err
		}
		return notifying.RunStep(ctx, commit)
	}
	return phase
}

// planDrain returns one task, which ends once the second stage has reached the timestamp in its End.
// Its size is the number of queued cells.
func (v *Views) planDrain(ctx context.Context) ([]scheduler.Task, error) {
	if err := v.countRemainingPages(ctx); err != nil {
		return nil, err
	}
	snapshot, err := v.cluster.NewSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	cellCount, err := countQueuedCells(ctx, snapshot)
	return []scheduler.Task{{End: []byte(snapshot.Timestamp().String()), Size: cellCount}}, err
}

// awaitDrain waits for up to drainStepDuration, and records how much of the queue is left.
func (v *Views) awaitDrain(ctx context.Context, commit scheduler.CommitFunc) error {
	var progress client.Progress
	through, err := v.cluster.AllocateTimestamp(ctx)
	if deadline := time.Now().Add(drainStepDuration); err == nil {
		err = indexwait.PollUntil(ctx, indexwait.PollInterval, func() (_ bool, err error) {
			progress, err = observer.GetProgress(ctx, v.cluster, v.Observer())
			return progress.Processed >= through || time.Now().After(deadline), err
		})
	}
	if err != nil {
		return err
	}
	step := func(transaction client.ReadWriter, task scheduler.Task) (*scheduler.Task, int64, error) {
		end, err := client.ParseTimestamp(string(task.End))
		if err != nil || progress.Processed >= end {
			return nil, task.Size, err
		}
		cellCount, err := countQueuedCells(ctx, transaction)
		appliedCount := max(task.Size-cellCount, 0)
		task.Size -= appliedCount
		return &task, appliedCount, err
	}
	_, err = commit(client.WriteOptions{UsesDiskReserve: true}, step)
	return err
}

func countQueuedCells(ctx context.Context, reader client.Reader) (cellCount int64, _ error) {
	counts, err := schema.SumFirstValues(ctx, reader, buildKeys(updateTable, bucketRows[:]))
	for _, count := range counts {
		cellCount += count
	}
	return cellCount, err
}

// completeFill ends PhaseFilling.
func completeFill(ctx context.Context, transaction client.ReadWriter) error {
	markers, err := metadata.ListCursors(ctx, transaction, fillRowPrefix)
	for _, marker := range markers {
		transaction.Delete(marker.Key)
	}
	transaction.Set(schema.RankingPhaseKey, []byte(PhaseComplete))
	return err
}

func getProcessedExceptQuarantined(progress client.Progress) client.Timestamp {
	return progress.ProcessedExceptQuarantined
}

// waitForStage returns once getProcessed shows that stage has processed the commits at or below through.
func (v *Views) waitForStage(ctx context.Context, stage observer.Observer, through client.Timestamp, getProcessed func(client.Progress) client.Timestamp) error {
	return indexwait.PollUntil(ctx, indexwait.PollInterval, func() (bool, error) {
		progress, err := observer.GetProgress(ctx, v.cluster, stage)
		return getProcessed(progress) >= through, err
	})
}

// countRemainingPages waits until the first stage has processed the notified pages, and counts those
// that it has quarantined. Only their source versions then wait for the end of the quarantine.
func (v *Views) countRemainingPages(ctx context.Context) error {
	through, err := v.cluster.AllocateTimestamp(ctx)
	if err == nil {
		err = v.waitForStage(ctx, schema.NewObserver(nil), through, getProcessedExceptQuarantined)
	}
	if err != nil {
		return err
	}
	// The state of a notification does not matter: a new version or leader suspends a quarantine.
	var lastRow string
	for notification, err := range v.cluster.ScanNotifications(ctx, client.Range{Table: schema.PageTable, Column: schema.SourceColumn}) {
		if err == nil && notification.Observer == schema.ObserverName && notification.Timestamp <= through && notification.Row != lastRow {
			lastRow, err = notification.Row, v.countPage(ctx, notification.Row)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// countPage queues the indexed version of the page in row, unless the page has a marker.
func (v *Views) countPage(ctx context.Context, row string) error {
	_, err := v.cluster.Update(ctx, func(transaction client.ReadWriter) error {
		cells, err := schema.ReadVersions(ctx, transaction, []string{row})
		if err == nil {
			err = v.metadata.Refresh(ctx)
		}
		if err != nil {
			return err
		}
		updates, err := v.BeginUpdates(ctx, transaction, cells)
		if err == nil && updates != nil {
			updates.Flush()
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("count page %s: %w", schema.GetRowURL(row), err)
	}
	return nil
}

// completeEmptyIndex ends PhaseFilling if there is no page, which needs no worker.
func (v *Views) completeEmptyIndex(ctx context.Context) error {
	_, err := v.cluster.Update(ctx, func(transaction client.ReadWriter) error {
		if state, err := ReadState(ctx, transaction); err != nil || state.Phase != PhaseFilling {
			return err
		}
		if isEmpty, err := isTableEmpty(ctx, transaction, schema.PageTable, schema.SourceColumn); err != nil || !isEmpty {
			return err
		}
		return completeFill(ctx, transaction)
	})
	return err
}
