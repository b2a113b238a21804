package blocklist

import (
	"context"
	"errors"
	"fmt"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/indexwait"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/linkindex/internal/sweep"
	"github.com/cutwater/cutwater/scheduler"
)

// sweepStartDelay lets every gateway refresh its list before a change is complete. No guarantee depends on it.
const sweepStartDelay = 2 * blockRefreshInterval

// A sweep bounds its own notifications, and a crawler that fills the backlog must not delay it.
var sweepWriteOptions = client.WriteOptions{UsesDiskReserve: true, DrainedObservers: []string{schema.ObserverName}}

// errChangeComplete ends the job of a change that another process has finished.
var errChangeComplete = errors.New("the block has its final state")

func (s BlockStatus) needsSweep() bool { return s.State == BlockApplying || s.State == BlockRemoving }

// CompleteChange returns once the block of change, which is being applied or removed, has its final state.
// Any number of calls may run at once, in any processes.
func (s *Sweeper) CompleteChange(ctx context.Context, change BlockStatus) error {
	jobs := schema.NewScheduler(s.cluster)
	err := indexwait.RetryWhileTooOld(ctx, func() error { return jobs.Execute(ctx, s.newSweepJob(change)) })
	if err != nil && !errors.Is(err, errChangeComplete) {
		return fmt.Errorf("update the pages for the block of %s %s: %w", change.Kind, change.Pattern, err)
	}
	return nil
}

// newSweepJob returns the job that notifies the observer of each indexed page that change affects. One scan
// finds them all, since after the fence no transaction can index a page by an earlier list.
func (s *Sweeper) newSweepJob(change BlockStatus) scheduler.Job {
	// Only an admin token may read the pattern.
	name := map[BlockState]string{BlockApplying: "block", BlockRemoving: "unblock"}[change.State]
	return scheduler.Job{
		ID: "block " + change.buildKey().Row, Name: name, Options: sweep.NewOptions(s.cluster),
		ReadVersion: change.readVersion,
		Prepare: func(ctx context.Context) error {
			if err := s.FenceSupersededLists(ctx); err != nil {
				return err
			}
			return indexwait.Sleep(ctx, sweepStartDelay)
		},
		NewPhases: func() (phases []scheduler.Phase) {
			notifier := sweep.NewNotifier(s.cluster, sweepWriteOptions)
			for _, rows := range change.listSweepRanges() {
				phases = append(phases, notifier.NewPhase(phaseNameByTable[rows.Table], rows))
			}
			return phases
		},
		AwaitEffects: func(ctx context.Context) error {
			through, err := s.cluster.AllocateTimestamp(ctx)
			if err != nil {
				return err
			}
			return s.waitUntilSwept(ctx, change, through)
		},
		Finish: change.writeFinalState,
	}
}

var phaseNameByTable = map[string]string{
	schema.PageTable: "deleting pages", schema.InlinkTable: "hiding links", schema.HiddenLinkTable: "showing links",
}

// readVersion returns the timestamp of the block's cell, unless that no longer has the state s.State.
func (s BlockStatus) readVersion(ctx context.Context, reader client.Reader) (string, error) {
	switch stored, err := ReadBlock(ctx, reader, s.Block); {
	case err != nil:
		return "", err
	case stored.State == s.State:
		return stored.Timestamp.String(), nil
	case stored.State == s.State.getFinalState():
		return "", errChangeComplete
	default:
		return "", stored.newSupersededError()
	}
}

func (s BlockStatus) writeFinalState(ctx context.Context, transaction client.ReadWriter) error {
	if s.State = s.State.getFinalState(); s.State == "" {
		transaction.Delete(s.buildKey())
		transaction.Set(s.buildRemovalKey(), nil)
	} else {
		(&StoredBlock{BlockStatus: s}).WriteCell(transaction)
	}
	return supersedeBlockList(ctx, transaction)
}

// listSweepRanges returns the rows that belong to the affected pages. They may include those of other
// pages, which the observer leaves unchanged.
func (s BlockStatus) listSweepRanges() []client.Range {
	if s.State == BlockRemoving {
		return []client.Range{{Table: schema.HiddenLinkTable, Column: schema.ValueColumn}}
	}
	getRange := map[BlockKind]func(table, pattern string) client.Range{
		BlockDomain: schema.GetHostRange, BlockPrefix: schema.GetURLPrefixRange, BlockURL: schema.GetURLRange,
	}[s.Kind]
	pages, links := getRange(schema.PageTable, s.Pattern), getRange(schema.InlinkTable, s.Pattern)
	pages.Column, links.Column = schema.IndexedColumn, schema.ValueColumn
	// Most links to the blocked pages are their own, and go with them.
	return []client.Range{pages, links}
}
