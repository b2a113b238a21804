package linkindex

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/observer"
)

// A writer does not read a head row, so it requests maintenance by sampling. A
// fold request bounds the row of a target that keeps changing. A sweep request
// also covers the rows after it, because a target that has lost its last link is
// never written again.
const (
	// foldRequestTable has only notifications. Clearing one drains its shard's write
	// buffer, so the table shares the last shard of pageTable, which is never buffered.
	foldRequestTable   = "pq"
	foldRequestPrefix  = "f"
	sweepRequestPrefix = "s"

	// One in foldSamplingPeriod chunks requests a fold.
	foldSamplingPeriod = 64
	// One in sweepSamplingPeriod cells that remove or update a link requests a sweep
	// of sweepCellCount cells.
	sweepSamplingPeriod = 256
	sweepCellCount      = 1024
	// A sweep stays within the rows that share sweepPrefixLength bytes, because a
	// scan of an unbounded range drains the shard's write buffer.
	sweepPrefixLength = 7
	// A head row is folded if it has minFoldedDeltaCount delta chunks, or if half of
	// its changes are superseded.
	minFoldedDeltaCount = 32
	// A target with more than maxPackedLinkCount links gets a row for each.
	maxPackedLinkCount = 128
)

// FoldObserver returns the observer that bounds the head rows of targets. It
// changes no view. Pass it to observer.Run in each worker.
func (x *Index) FoldObserver() observer.Observer {
	return observer.Observer{Name: "fold", Table: foldRequestTable, Column: valueColumn, Weak: true, MaxBatchRows: 64, Observe: foldTargets}
}

func foldTargets(ctx context.Context, transaction client.ReadWriter, requests []string) error {
	var rows []string
	heads := map[string][]client.Cell{}
	sweptRow := ""
	for _, request := range requests {
		row := request[len(foldRequestPrefix):] + inlinkSeparator
		if strings.HasPrefix(request, foldRequestPrefix) {
			rows = append(rows, row)
			continue
		}
		if row < sweptRow {
			continue
		}
		var previous []client.Cell
		cellCount := 0
		swept := client.NewPrefixRange(inlinkTable, row[:min(len(row), sweepPrefixLength)])
		swept.Start, swept.Limit = row, sweepCellCount
		for cells, err := range groupByRow(transaction.Scan(ctx, swept)) {
			if err != nil {
				return err
			}
			if cellCount += len(cells); cellCount < sweepCellCount && len(cells) > 1 && isHeadRow(cells[0].Row) && isHalfSuperseded(cells) {
				heads[cells[0].Row] = slices.Clone(cells)
			}
			previous = cells
		}
		// The limit may have cut the last row short.
		if len(previous) > 0 {
			if sweptRow = previous[0].Row; isHeadRow(sweptRow) {
				rows = append(rows, sweptRow)
			}
		}
	}
	requested, err := transaction.BatchGetRows(ctx, inlinkTable, rows, 0)
	if err != nil {
		return err
	}
	for index, head := range requested {
		if len(head) > 1 {
			heads[rows[index]] = head
		}
	}
	for row, head := range heads {
		if err := foldHeadRow(transaction, row, head); err != nil {
			return err
		}
	}
	return nil
}

// foldHeadRow writes every cell of head if it writes any, so concurrent folds of
// one row conflict.
func foldHeadRow(transaction client.ReadWriter, row string, head []client.Cell) error {
	deltaCount, count := 0, sumCounts(head)
	for _, cell := range head {
		if strings.HasPrefix(cell.Column, deltaColumnPrefix) {
			deltaCount++
		}
	}
	if deltaCount < minFoldedDeltaCount && !isHalfSuperseded(head) {
		return nil
	}
	changes, err := mergeChanges(head)
	if err != nil {
		return err
	}
	// Deletions come first, so that a new base chunk or count replaces its deletion.
	for _, cell := range head {
		transaction.Delete(cell.Key)
	}
	if !isUnpacked(head) && count <= maxPackedLinkCount {
		chunks := chunkWriter{transaction: transaction}
		chunks.startRow(row, baseColumnPrefix)
		for _, change := range changes {
			chunks.appendChange(operationAdd, []byte(change.relativeSource), change.rel, change.anchor)
		}
		chunks.flushChunk()
		return nil
	}
	var value []byte
	for _, change := range changes {
		key := client.Key{Table: inlinkTable, Row: row + change.relativeSource, Column: valueColumn}
		if change.operation == operationRemove {
			transaction.Delete(key)
		} else {
			value = append(append(value[:0], byte(change.rel)), change.anchor...)
			transaction.Set(key, value)
		}
	}
	if count > 0 {
		transaction.Set(client.Key{Table: inlinkTable, Row: row, Column: unpackedCountColumn}, binary.AppendVarint(nil, count))
	}
	return nil
}
