package blocklist

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

const (
	// SweepBatchRows is the number of rows that one transaction of a sweep scans.
	SweepBatchRows = 2048
	// maxPendingSweepBatches keeps a sweep at about half of a shard's default backlog limit,
	// past which the shard would refuse ingest.
	maxPendingSweepBatches = 5
	// blockRefreshInterval is how often MaintainBlocks reads the block list.
	blockRefreshInterval = time.Second
	// sweepStartDelay lets every gateway refresh its list before a change is complete, and lets
	// the sweep that last wrote the block's cell proceed alone. No guarantee depends on it.
	sweepStartDelay = 2 * blockRefreshInterval
	// abandonedSweepTimeout is how long a sweep may commit nothing before another process continues it.
	abandonedSweepTimeout = 3 * sweepStartDelay
)

// A sweep bounds its own notifications, and a crawler that fills the backlog must not delay it.
var sweepWriteOptions = client.WriteOptions{UsesDiskReserve: true, DrainedObservers: []string{schema.ObserverName}}

func (b *StoredBlock) needsSweep() bool { return b.State == BlockApplying || b.State == BlockRemoving }

// sweepBlock returns once the block of change, which is being applied or removed, has its final state.
func (s *Sweeper) sweepBlock(ctx context.Context, change BlockStatus) error {
	sweep := s.NewSweep(change)
	for !sweep.IsComplete {
		if err := sweep.RunStep(ctx); err != nil {
			return fmt.Errorf("update the pages for the block of %s %s: %w", change.Kind, change.Pattern, err)
		}
	}
	return nil
}

// Sweep notifies the observer of each indexed page that a change of a block affects.
//
// A step has an effect only if the block's cell is still the one that the sweep last wrote
// or waited for. Otherwise the block may have changed, so the sweep waits again. Hence any
// number of sweeps may run at once, and all but one of them mostly wait.
type Sweep struct {
	sweeper *Sweeper
	change  BlockStatus
	// cellTimestamp is the commit timestamp of that cell.
	cellTimestamp client.Timestamp
	// pendingBatches has the commit timestamps of the notifications that may be unprocessed.
	pendingBatches []client.Timestamp
	IsComplete     bool
}

// NewSweep returns the sweep of change, whose state is BlockApplying or BlockRemoving.
func (s *Sweeper) NewSweep(change BlockStatus) *Sweep {
	return &Sweep{sweeper: s, change: change}
}

// RunStep commits at most one batch of notifications, or the final state of the block.
func (s *Sweep) RunStep(ctx context.Context) error {
	var stored StoredBlock
	commitTimestamp, err := s.sweeper.cluster.UpdateWithOptions(ctx, sweepWriteOptions, func(transaction client.ReadWriter) (err error) {
		if stored, err = s.sweeper.readSweptBlock(ctx, transaction, s.change.Block); err != nil || stored.State != s.change.State || stored.Timestamp != s.cellTimestamp {
			return err
		}
		return stored.advanceSweep(ctx, schema.ReplacementWriter{ReadWriter: transaction})
	})
	switch {
	case err != nil:
		return err
	case stored.State == s.change.State.getFinalState():
		s.IsComplete = true
		return nil
	case stored.State != s.change.State:
		return stored.newSupersededError()
	case stored.Timestamp != s.cellTimestamp:
		s.cellTimestamp, s.pendingBatches = stored.Timestamp, nil
		if err := s.waitForOlderLists(ctx); err != nil {
			return err
		}
	default:
		s.cellTimestamp, s.pendingBatches = commitTimestamp, append(s.pendingBatches, commitTimestamp)
	}
	switch {
	case stored.sweepTable == "":
		err = s.sweeper.waitUntilSwept(ctx, s.change, s.cellTimestamp)
	case len(s.pendingBatches) == 0:
		// Another sweep may have left its batches.
		_, err = s.sweeper.WaitUntilAttempted(ctx, s.cellTimestamp)
	case len(s.pendingBatches) == maxPendingSweepBatches:
		_, err = s.sweeper.WaitUntilAttempted(ctx, s.pendingBatches[0])
		s.pendingBatches = s.pendingBatches[1:]
	}
	return err
}

// waitForOlderLists returns once no transaction that uses a block list from before
// s.cellTimestamp can commit.
func (s *Sweep) waitForOlderLists(ctx context.Context) error {
	if err := s.sweeper.FenceSupersededLists(ctx); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(sweepStartDelay):
		return nil
	}
}

// advanceSweep notifies the pages of the next batch or, if none is left, ends the change.
func (b *StoredBlock) advanceSweep(ctx context.Context, transaction client.ReadWriter) error {
	if b.sweepTable != "" {
		return b.notifyBatch(ctx, transaction)
	}
	if b.State = b.State.getFinalState(); b.State == "" {
		transaction.Delete(b.buildKey())
		transaction.Set(b.buildRemovalKey(), nil)
	} else {
		b.WriteCell(transaction)
	}
	return supersedeBlockList(ctx, transaction)
}

func (b *StoredBlock) notifyBatch(ctx context.Context, transaction client.ReadWriter) error {
	rows := b.getSweepRange()
	rows.Start, rows.Limit = max(rows.Start, b.sweepRow), SweepBatchRows+1
	scannedRows, err := schema.CollectRows(schema.DecodeRows(transaction.Scan(ctx, rows), func(cell client.Cell) (string, error) { return strings.Clone(cell.Row), nil }))
	if err != nil {
		return err
	}
	for _, row := range scannedRows[:min(len(scannedRows), SweepBatchRows)] {
		transaction.Notify(client.Key{Table: schema.PageTable, Row: schema.GetOwningPageRow(row), Column: schema.SourceColumn})
	}
	switch {
	case len(scannedRows) > SweepBatchRows:
		b.sweepRow = scannedRows[SweepBatchRows]
	case b.sweepTable == schema.PageTable:
		// Most links to the blocked pages were their own, and have gone with them.
		b.sweepTable, b.sweepRow = schema.InlinkTable, ""
	default:
		b.sweepTable, b.sweepRow = "", ""
	}
	b.WriteCell(transaction)
	return nil
}

// getSweepRange may include rows that the block does not match. The observer leaves those unchanged.
func (b *StoredBlock) getSweepRange() (rows client.Range) {
	switch {
	case b.sweepTable == schema.HiddenLinkTable:
		rows.Table = schema.HiddenLinkTable
	case b.Kind == BlockDomain:
		rows = schema.GetHostRange(b.sweepTable, b.Pattern)
	case b.Kind == BlockPrefix:
		rows = schema.GetURLPrefixRange(b.sweepTable, b.Pattern)
	default:
		rows = schema.GetURLRange(b.sweepTable, b.Pattern)
	}
	if rows.Column = schema.ValueColumn; b.sweepTable == schema.PageTable {
		rows.Column = schema.IndexedColumn
	}
	return rows
}
