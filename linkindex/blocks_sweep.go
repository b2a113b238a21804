package linkindex

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/cutwater/cutwater/client"
)

const (
	// sweepBatchRows is the number of rows that one transaction of a sweep scans.
	sweepBatchRows = 2048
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

// MaintainBlocks refreshes the cache and resumes abandoned sweeps until ctx ends.
func (s *blockSweeper) MaintainBlocks(ctx context.Context, logger *slog.Logger) {
	var group sync.WaitGroup
	for _, task := range []func(context.Context) error{s.cache.refreshBlockList, (&sweepMonitor{sweeper: s}).resumeAbandonedSweeps} {
		group.Go(func() {
			_ = pollUntil(ctx, blockRefreshInterval, func() (bool, error) {
				if err := task(ctx); err != nil && ctx.Err() == nil && !client.IsTransient(err) {
					logger.Warn("block maintenance failed and will be retried", "error", err)
				}
				return false, nil
			})
		})
	}
	group.Wait()
}

func pollUntil(ctx context.Context, interval time.Duration, isComplete func() (bool, error)) error {
	for {
		if isDone, err := isComplete(); isDone || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(interval):
		}
	}
}

func (c *blockListCache) refreshBlockList(ctx context.Context) error {
	_, err := c.readCurrentBlockList(ctx)
	return err
}

// sweepMonitor finds the sweeps that commit nothing. It measures that on the local monotonic
// clock, since the time in the oracle's timestamps can stand still.
type sweepMonitor struct {
	sweeper *blockSweeper
	// progressByBlock has the blocks that needed a sweep at the last call.
	progressByBlock map[Block]sweepProgress
}

// sweepProgress is a version of a block's cell, and when it was first read.
type sweepProgress struct {
	cellTimestamp client.Timestamp
	readTime      time.Time
}

func (m *sweepMonitor) resumeAbandonedSweeps(ctx context.Context) (err error) {
	list := m.sweeper.cache.list.Load()
	if list == nil {
		return nil
	}
	previous := m.progressByBlock
	m.progressByBlock = map[Block]sweepProgress{}
	for _, status := range list.blocks {
		if status.State != BlockActive {
			m.progressByBlock[status.Block] = previous[status.Block]
			// A sweep that keeps failing must not hold up the others.
			err = errors.Join(err, m.resumeIfAbandoned(ctx, status.Block))
		}
	}
	return err
}

func (m *sweepMonitor) resumeIfAbandoned(ctx context.Context, block Block) error {
	var stored storedBlock
	isAbandoned := false
	_, err := m.sweeper.cluster.Update(client.WithDiskReserve(ctx), func(transaction client.ReadWriter) (err error) {
		if stored, err = m.sweeper.readSweptBlock(ctx, transaction, block); err != nil {
			return err
		}
		if stored.timestamp != m.progressByBlock[block].cellTimestamp {
			m.progressByBlock[block] = sweepProgress{stored.timestamp, time.Now()}
		}
		if isAbandoned = stored.needsSweep() && time.Since(m.progressByBlock[block].readTime) > abandonedSweepTimeout; isAbandoned {
			// The write keeps the other processes from also taking over.
			stored.writeCell(transaction)
		}
		return nil
	})
	if err == nil && isAbandoned {
		err = m.sweeper.sweepBlock(ctx, stored.BlockStatus)
	}
	if errors.Is(err, ErrBlockSuperseded) {
		return nil
	}
	return err
}

func (b *storedBlock) needsSweep() bool { return b.State == BlockApplying || b.State == BlockRemoving }

// sweepBlock returns once the block of change, which is being applied or removed, has its final state.
func (s *blockSweeper) sweepBlock(ctx context.Context, change BlockStatus) error {
	sweep := s.newSweep(change)
	// The sweep bounds its own notifications, and a crawler that fills the backlog must not delay it.
	ctx = client.WithDrainedObservers(client.WithDiskReserve(ctx), ObserverName)
	for !sweep.isComplete {
		if err := sweep.runStep(ctx); err != nil {
			return fmt.Errorf("update the pages for the block of %s %s: %w", change.Kind, change.Pattern, err)
		}
	}
	return nil
}

// blockSweep notifies the observer of each indexed page that a change of a block affects.
//
// A step has an effect only if the block's cell is still the one that the sweep last wrote
// or waited for. Otherwise the block may have changed, so the sweep waits again. Hence any
// number of sweeps may run at once, and all but one of them mostly wait.
type blockSweep struct {
	sweeper *blockSweeper
	change  BlockStatus
	// cellTimestamp is the commit timestamp of that cell.
	cellTimestamp client.Timestamp
	// pendingBatches has the commit timestamps of the notifications that may be unprocessed.
	pendingBatches []client.Timestamp
	isComplete     bool
}

// newSweep returns the sweep of change, whose state is BlockApplying or BlockRemoving.
func (s *blockSweeper) newSweep(change BlockStatus) *blockSweep {
	return &blockSweep{sweeper: s, change: change}
}

// runStep commits at most one batch of notifications, or the final state of the block.
func (s *blockSweep) runStep(ctx context.Context) error {
	var stored storedBlock
	commitTimestamp, err := s.sweeper.cluster.Update(ctx, func(transaction client.ReadWriter) (err error) {
		if stored, err = s.sweeper.readSweptBlock(ctx, transaction, s.change.Block); err != nil || stored.State != s.change.State || stored.timestamp != s.cellTimestamp {
			return err
		}
		return stored.advanceSweep(ctx, replacementWriter{transaction})
	})
	switch {
	case err != nil:
		return err
	case stored.State == s.change.State.getFinalState():
		s.isComplete = true
		return nil
	case stored.State != s.change.State:
		return stored.newSupersededError()
	case stored.timestamp != s.cellTimestamp:
		s.cellTimestamp, s.pendingBatches = stored.timestamp, nil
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
		_, err = s.sweeper.waitUntilAttempted(ctx, s.cellTimestamp)
	case len(s.pendingBatches) == maxPendingSweepBatches:
		_, err = s.sweeper.waitUntilAttempted(ctx, s.pendingBatches[0])
		s.pendingBatches = s.pendingBatches[1:]
	}
	return err
}

// waitForOlderLists returns once no transaction that uses a block list from before
// s.cellTimestamp can commit.
func (s *blockSweep) waitForOlderLists(ctx context.Context) error {
	if err := s.sweeper.fenceSupersededLists(ctx); err != nil {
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
func (b *storedBlock) advanceSweep(ctx context.Context, transaction client.ReadWriter) error {
	if b.sweepTable != "" {
		return b.notifyBatch(ctx, transaction)
	}
	if b.State = b.State.getFinalState(); b.State == "" {
		transaction.Delete(b.buildKey())
	} else {
		b.writeCell(transaction)
	}
	return supersedeBlockList(ctx, transaction)
}

// getSweptPageRow returns the row of the page that owns row, which is in the range of a sweep.
func getSweptPageRow(row string) string {
	if targetKey, relativeSourceKey, isLink := strings.Cut(row, inlinkSeparator); isLink {
		return decodeRelativeSourceKey(targetKey, relativeSourceKey)
	}
	return row
}

func (b *storedBlock) notifyBatch(ctx context.Context, transaction client.ReadWriter) error {
	rows := b.getSweepRange()
	rows.Start, rows.Limit = max(rows.Start, b.sweepRow), sweepBatchRows+1
	scannedRows, err := collectRows(decodeRows(transaction.Scan(ctx, rows), func(cell client.Cell) (string, error) { return strings.Clone(cell.Row), nil }))
	if err != nil {
		return err
	}
	for _, row := range scannedRows[:min(len(scannedRows), sweepBatchRows)] {
		transaction.Notify(client.Key{Table: pageTable, Row: getSweptPageRow(row), Column: sourceColumn})
	}
	switch {
	case len(scannedRows) > sweepBatchRows:
		b.sweepRow = scannedRows[sweepBatchRows]
	case b.sweepTable == pageTable:
		// Most links to the blocked pages were their own, and have gone with them.
		b.sweepTable, b.sweepRow = inlinkTable, ""
	default:
		b.sweepTable, b.sweepRow = "", ""
	}
	b.writeCell(transaction)
	return nil
}

// getSweepRange may include rows that the block does not match. The observer leaves those unchanged.
func (b *storedBlock) getSweepRange() (rows client.Range) {
	switch {
	case b.sweepTable == hiddenLinkTable:
		rows.Table = hiddenLinkTable
	case b.Kind == BlockDomain:
		rows = getHostRange(b.sweepTable, b.Pattern)
	case b.Kind == BlockPrefix:
		rows = getURLPrefixRange(b.sweepTable, b.Pattern)
	default:
		rows = getURLRange(b.sweepTable, b.Pattern)
	}
	if rows.Column = valueColumn; b.sweepTable == pageTable {
		rows.Column = indexedColumn
	}
	return rows
}
