// Package sweep notifies the observer of the pages of whole ranges, on all shards at once, and as fast as the
// workers process them without delaying ingest.
package sweep

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/indexwait"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/scheduler"
)

// One task commits its batches serially, so several share a shard. The smallest has some tens of batches.
const maxTasksPerShard, minTaskBytes = 64, 2 << 20

// NewOptions returns the options of a job whose phases are those of a Notifier.
func NewOptions(cluster *client.Client) scheduler.Options {
	const minParallelism = 4
	return scheduler.Options{Parallelism: max(cluster.CountStores(), minParallelism), MinStallTimeout: time.Minute}
}

// Notifier paces the phases of one job. It is safe for concurrent use.
type Notifier struct {
	cluster      *client.Client
	writeOptions client.WriteOptions
	// pollSlot lets one of the waiting tasks ask for the observer's progress.
	pollSlot *semaphore.Weighted

	mutex  sync.Mutex
	window *window
}

// NewNotifier returns a notifier whose transactions have writeOptions.
func NewNotifier(cluster *client.Client, writeOptions client.WriteOptions) *Notifier {
	return &Notifier{
		cluster: cluster, writeOptions: writeOptions,
		pollSlot: semaphore.NewWeighted(1), window: newWindow(cluster.CountStores()),
	}
}

// NewPhase returns a phase that notifies the page of each of rows, by schema.GetOwningPageRow.
func (n *Notifier) NewPhase(name string, rows client.Range) scheduler.Phase {
	return scheduler.Phase{
		Name: name, Unit: "rows",
		PlanTasks: func(ctx context.Context) ([]scheduler.Task, error) { return n.planTasks(ctx, rows) },
		RunStep:   func(ctx context.Context, commit scheduler.CommitFunc) error { return n.runStep(ctx, rows, commit) },
	}
}

func (n *Notifier) planTasks(ctx context.Context, rows client.Range) (tasks []scheduler.Task, _ error) {
	ranges := []client.Range{rows}
	if rows.Table == schema.HiddenLinkTable {
		// This table is small and has the keys of the pages. One task would notify one shard at a time.
		shards, err := n.cluster.ListRanges(ctx, schema.PageTable)
		if err != nil {
			return nil, err
		}
		ranges = nil
		for _, shard := range shards {
			part := rows
			part.Start, part.End = max(rows.Start, shard.Start), cmp.Or(min(rows.End, shard.End), rows.End, shard.End)
			if part.End == "" || part.Start < part.End {
				ranges = append(ranges, part)
			}
		}
	}
	for _, part := range ranges {
		pieces, err := n.cluster.CutRangeBySize(ctx, part, minTaskBytes, maxTasksPerShard)
		if err != nil {
			return nil, err
		}
		for _, piece := range pieces {
			tasks = append(tasks, scheduler.Task{Start: []byte(piece.Start), End: []byte(piece.End), Size: piece.ByteCount})
		}
	}
	return tasks, nil
}

func (n *Notifier) runStep(ctx context.Context, rows client.Range, commit scheduler.CommitFunc) error {
	shards, err := n.cluster.ListRanges(ctx, schema.PageTable)
	if err != nil {
		return err
	}
	if rows.Limit, err = n.reserveRows(ctx); err != nil {
		return err
	}
	rowsByShard := map[int]int{}
	step := func(transaction client.ReadWriter, task scheduler.Task) (*scheduler.Task, int64, error) {
		pageRows, rest, err := n.scanFirstRows(ctx, transaction, rows, task)
		clear(rowsByShard)
		for _, row := range pageRows {
			transaction.Notify(client.Key{Table: schema.PageTable, Row: row, Column: schema.SourceColumn})
			rowsByShard[sort.Search(len(shards), func(index int) bool { return shards[index].Start > row })]++
		}
		return rest, int64(len(pageRows)), err
	}
	commitTimestamp, err := commit(n.writeOptions, step)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.window.endBatch(rows.Limit, batch{rowsByShard, commitTimestamp, time.Now()})
	return err
}

// reserveRows waits for room in the window, and returns the size of the next batch.
func (n *Notifier) reserveRows(ctx context.Context) (rowCount int, _ error) {
	if err := n.pollSlot.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer n.pollSlot.Release(1)
	n.mutex.Lock()
	rowCount = n.window.tryBeginBatch()
	n.mutex.Unlock()
	if rowCount > 0 {
		return rowCount, nil
	}
	err := indexwait.PollUntil(ctx, indexwait.PollInterval, func() (bool, error) {
		progress, err := indexwait.GetProgress(ctx, n.cluster)
		if err != nil {
			return false, err
		}
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.window.recordProgress(GetAttemptedTimestamp(progress), time.Now())
		rowCount = n.window.tryBeginBatch()
		return rowCount > 0, nil
	})
	return rowCount, err
}

// scanFirstRows returns the pages of up to rows.Limit rows of task, and the rest of it, if there is one.
func (n *Notifier) scanFirstRows(
	ctx context.Context, reader client.Reader, rows client.Range, task scheduler.Task,
) (pageRows []string, rest *scheduler.Task, _ error) {
	rows.Start, rows.End, rows.Limit = string(task.Start), string(task.End), rows.Limit+1
	for cell, err := range reader.Scan(ctx, rows) {
		if err != nil {
			return nil, nil, err
		}
		rows.Start = strings.Clone(cell.Row)
		pageRows = append(pageRows, schema.GetOwningPageRow(rows.Start))
	}
	if len(pageRows) < rows.Limit {
		return pageRows, nil, nil
	}
	rest = &scheduler.Task{Start: []byte(rows.Start), End: task.End}
	pieces, err := n.cluster.CutRange(ctx, rows, 1)
	for _, piece := range pieces {
		rest.Size += piece.ByteCount
	}
	// The observer's deletions add to the stored size.
	rest.Size = min(rest.Size, task.Size)
	return pageRows[:len(pageRows)-1], rest, err
}

// GetAttemptedTimestamp returns a timestamp up to which the workers have processed or quarantined every change.
// If a full disk refuses pages, they need only have tried nearly all, since a sweep may be what frees space.
func GetAttemptedTimestamp(progress client.Progress) client.Timestamp {
	if progress.Backlog <= MaxBatchRows && slices.ContainsFunc(progress.BlockedRows, indexwait.IsBlockedByFullDisk) {
		return max(progress.Stable, progress.ProcessedExceptQuarantined)
	}
	return progress.ProcessedExceptQuarantined
}
