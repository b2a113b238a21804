package linkindex

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/observer"
)

const (
	// sweepBatchRows is the number of rows that one transaction of a sweep scans.
	sweepBatchRows = 2048
	// maxPendingSweepBatches keeps a sweep at about half of a shard's default backlog limit,
	// past which the shard would refuse ingest.
	maxPendingSweepBatches = 5
	// sweepPollInterval is below the length of an observer's round.
	sweepPollInterval = 20 * time.Millisecond
	// abandonedSweepTimeout is how long a sweep may commit nothing before another process continues it.
	abandonedSweepTimeout = 3 * blockListLease
)

// MaintainBlocks keeps IsBlocked current, and completes the calls of AddBlock and
// RemoveBlock that were interrupted in any process, until ctx ends. Every gateway runs it.
func (x *Index) MaintainBlocks(ctx context.Context, logger *slog.Logger) {
	var group sync.WaitGroup
	for _, task := range []func(context.Context) error{x.refreshBlockList, x.resumeAbandonedSweeps} {
		group.Go(func() {
			_ = pollUntil(ctx, blockListLease/2, func() (bool, error) {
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

func (x *Index) refreshBlockList(ctx context.Context) error {
	snapshot, err := x.cluster.NewSnapshot(ctx)
	if err == nil {
		_, err = x.getBlockList(ctx, snapshot, snapshot.Timestamp(), 0)
	}
	return err
}

func (x *Index) resumeAbandonedSweeps(ctx context.Context) error {
	list := x.blockList.Load()
	if list == nil {
		return nil
	}
	for _, status := range list.blocks {
		if status.State == BlockActive {
			continue
		}
		isAbandoned := false
		_, err := x.cluster.Update(client.WithDiskReserve(ctx), func(transaction client.ReadWriter) error {
			stored, err := readBlock(ctx, transaction, status.Block)
			idleDuration := transaction.StartTimestamp().Time().Sub(stored.timestamp.Time())
			if isAbandoned = stored.needsSweep() && idleDuration > abandonedSweepTimeout; isAbandoned {
				// The write keeps the other processes from also taking over.
				stored.writeCell(transaction)
			}
			return err
		})
		if err == nil && isAbandoned {
			err = x.sweepBlock(ctx, status.Block)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *storedBlock) needsSweep() bool { return b.State == BlockApplying || b.State == BlockRemoving }

// sweepBlock returns once block is active or absent.
func (x *Index) sweepBlock(ctx context.Context, block Block) error {
	sweep := &blockSweep{index: x, block: block}
	for !sweep.isComplete {
		if err := sweep.runStep(client.WithDiskReserve(ctx)); err != nil {
			return fmt.Errorf("update the pages for the block of %s %s: %w", block.Kind, block.Pattern, err)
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
	index *Index
	block Block
	// cellTimestamp is the commit timestamp of that cell.
	cellTimestamp client.Timestamp
	// pendingBatches has the commit timestamps of the notifications that may be unprocessed.
	pendingBatches []client.Timestamp
	isComplete     bool
}

func (s *blockSweep) runStep(ctx context.Context) error {
	var stored storedBlock
	commitTimestamp, err := s.index.cluster.Update(ctx, func(transaction client.ReadWriter) (err error) {
		if stored, err = readBlock(ctx, transaction, s.block); err != nil || !stored.needsSweep() || stored.timestamp != s.cellTimestamp {
			return err
		}
		return stored.advanceSweep(ctx, transaction)
	})
	switch {
	case err != nil:
		return err
	case !stored.needsSweep():
		s.isComplete = true
		return nil
	case stored.timestamp != s.cellTimestamp:
		s.cellTimestamp, s.pendingBatches = stored.timestamp, nil
		return s.waitForOlderLists(ctx)
	}
	s.cellTimestamp, s.pendingBatches = commitTimestamp, append(s.pendingBatches, commitTimestamp)
	if stored.sweepTable == "" {
		return s.index.waitUntilProcessed(ctx, commitTimestamp)
	}
	if oldest := s.pendingBatches[0]; len(s.pendingBatches) == maxPendingSweepBatches {
		s.pendingBatches = s.pendingBatches[1:]
		return s.index.waitUntilProcessed(ctx, oldest)
	}
	return nil
}

// waitForOlderLists returns once no transaction that uses a block list from before
// s.cellTimestamp can commit. Such a transaction has a snapshot within the lease, and
// conflicts with the run that has processed the page changes of that snapshot.
func (s *blockSweep) waitForOlderLists(ctx context.Context) error {
	var now client.Timestamp
	startTime := time.Now()
	err := pollUntil(ctx, sweepPollInterval, func() (_ bool, err error) {
		// IsBlocked measures the lease on a local clock.
		if time.Since(startTime) < blockListLease {
			return false, nil
		}
		now, err = s.index.cluster.AllocateTimestamp(ctx)
		return now.Time().Sub(s.cellTimestamp.Time()) >= blockListLease, err
	})
	if err != nil {
		return err
	}
	return s.index.waitUntilProcessed(ctx, now)
}

// waitUntilProcessed does not wait for quarantined pages, which stay notified.
func (x *Index) waitUntilProcessed(ctx context.Context, through client.Timestamp) error {
	return pollUntil(ctx, sweepPollInterval, func() (bool, error) {
		progress, err := observer.GetProgress(ctx, x.cluster, x.Observer())
		return progress.ProcessedExceptQuarantined >= through, err
	})
}

// advanceSweep notifies the pages of the next batch or, if none is left, ends the change.
func (b *storedBlock) advanceSweep(ctx context.Context, transaction client.ReadWriter) error {
	if b.sweepTable != "" {
		return b.notifyBatch(ctx, transaction)
	}
	if transaction.Set(blockListVersionKey, nil); b.State == BlockRemoving {
		b.State = ""
		transaction.Delete(b.buildKey())
	} else {
		b.State = BlockActive
		b.writeCell(transaction)
	}
	return nil
}

func (b *storedBlock) notifyBatch(ctx context.Context, transaction client.ReadWriter) error {
	rows, err := b.getSweepRange()
	if err != nil {
		return err
	}
	rows.Start, rows.Limit = max(rows.Start, b.sweepRow), sweepBatchRows+1
	scannedRows, err := collectRows(decodeRows(transaction.Scan(ctx, rows), func(cell client.Cell) (string, error) { return strings.Clone(cell.Row), nil }))
	if err != nil {
		return err
	}
	for _, row := range scannedRows[:min(len(scannedRows), sweepBatchRows)] {
		if targetKey, relativeSourceKey, isLink := strings.Cut(row, inlinkSeparator); isLink {
			row = decodeRelativeSourceKey(targetKey, relativeSourceKey)
		}
		transaction.Notify(client.Key{Table: pageTable, Row: row, Column: sourceColumn})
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
func (b *storedBlock) getSweepRange() (rows client.Range, err error) {
	switch {
	case b.sweepTable == hiddenLinkTable:
		rows.Table = hiddenLinkTable
	case b.Kind == BlockDomain:
		rows, err = Filter{Domain: b.Pattern}.getRange(b.sweepTable)
	case b.Kind == BlockPrefix:
		rows, err = Filter{URLPrefix: b.Pattern}.getRange(b.sweepTable)
	default:
		// The end is the byte after inlinkSeparator.
		rows = client.Range{Table: b.sweepTable, Start: encodeURLKey(b.Pattern), End: encodeURLKey(b.Pattern) + "\x01"}
	}
	if rows.Column = valueColumn; b.sweepTable == pageTable {
		rows.Column = indexedColumn
	}
	return rows, err
}
