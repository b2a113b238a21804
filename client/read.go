package client

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// A scan without a limit starts with small pages, in case the caller stops early.
	firstScanPageSize = 256
	maxScanPageSize   = 8192
)

// reader implements Reader for snapshots, views and transactions.
type reader struct {
	router *routing.Router
	clock  *readClock
	// checkedToken is checked after each response, unless it is zero.
	checkedToken Token
	// writes, if set, are laid over what the stores return.
	writes *writeBuffer
	// takeCells, if set, fills in the cells of keys that have been fetched already.
	takeCells func(keys []Key, cells []*pb.Cell)
}

// Get returns a cell.
func (r *reader) Get(ctx context.Context, key Key) (Cell, error) {
	return getFirst(r.BatchGet(ctx, []Key{key}))
}

// Sum returns a counter.
func (r *reader) Sum(ctx context.Context, key Key) (Counter, error) {
	return getFirst(r.BatchSum(ctx, []Key{key}))
}

// BatchGet returns a cell for each key, in the same order.
func (r *reader) BatchGet(ctx context.Context, keys []Key) ([]Cell, error) {
	return getAll(ctx, r, keys, rowcodec.FamilyCell, 0, func(key Key, stored *pb.Cell) Cell {
		cell := newCell(key, stored)
		if r.writes != nil && cell.Timestamp != 0 && cell.OriginalTimestamp == 0 {
			r.writes.recordRead(cell)
		}
		return cell
	})
}

// BatchGetPrefixes is BatchGet with each value cut to maxValueBytes.
func (r *reader) BatchGetPrefixes(ctx context.Context, keys []Key, maxValueBytes int) ([]Cell, error) {
	if maxValueBytes <= 0 {
		return nil, fmt.Errorf("maxValueBytes is %d, expected a positive number", maxValueBytes)
	}
	return getAll(ctx, r, keys, rowcodec.FamilyCell, uint32(min(maxValueBytes, MaxRowWriteBytes)), func(key Key, stored *pb.Cell) Cell {
		// The store has not cut the transaction's own writes.
		stored.Value = stored.Value[:min(len(stored.Value), maxValueBytes)]
		return newCell(key, stored)
	})
}

// BatchSum returns a counter for each key, in the same order.
func (r *reader) BatchSum(ctx context.Context, keys []Key) ([]Counter, error) {
	return getAll(ctx, r, keys, rowcodec.FamilyCounter, 0, newCounter)
}

// Scan yields the existing cells of a range, by row and then by column.
func (r *reader) Scan(ctx context.Context, rows Range) iter.Seq2[Cell, error] {
	return scanAll(ctx, r, rows, rowcodec.FamilyCell, nil, newCell)
}

// ScanCounters yields the counters of a range that are not all zero.
func (r *reader) ScanCounters(ctx context.Context, rows Range) iter.Seq2[Counter, error] {
	return scanAll(ctx, r, rows, rowcodec.FamilyCounter, nil, newCounter)
}

// SumAndScan returns the counter in sumColumn of the row rows.Start, and the cells
// that Scan yields.
func (r *reader) SumAndScan(ctx context.Context, sumColumn string, rows Range) (Counter, []Cell, error) {
	key := Key{Table: rows.Table, Row: rows.Start, Column: sumColumn}
	if err := key.validate(); err != nil {
		return Counter{}, nil, err
	}
	sum := &pendingSum{column: []byte(sumColumn)}
	var cells []Cell
	for cell, err := range scanAll(ctx, r, rows, rowcodec.FamilyCell, sum, newCell) {
		if err != nil {
			return Counter{}, nil, err
		}
		if cells == nil {
			cells = make([]Cell, 0, sum.firstPageLength)
		}
		cells = append(cells, cell)
	}
	if sum.result == nil {
		// The range is empty, so no request was sent.
		counter, err := r.Sum(ctx, key)
		return counter, nil, err
	}
	return newCounter(key, sum.result), cells, nil
}

// pendingSum is a counter that the first page of a scan reads in its first row.
type pendingSum struct {
	column []byte
	result *pb.Cell
	// firstPageLength is the number of stored cells that came with result.
	firstPageLength int
}

// uncommittedTimestamp marks a pb.Cell that the reading transaction wrote.
const uncommittedTimestamp = 1<<64 - 1

func newCell(key Key, stored *pb.Cell) Cell {
	cell := Cell{Key: key, Value: slices.Clip(stored.Value), Exists: stored.Timestamp != 0}
	if stored.Timestamp != uncommittedTimestamp {
		cell.Timestamp, cell.OriginalTimestamp = Timestamp(stored.Timestamp), Timestamp(stored.OriginalTimestamp)
	}
	return cell
}

func newCounter(key Key, stored *pb.Cell) Counter {
	return Counter{Key: key, Values: rowcodec.Vector(nil).AddEncoded(stored.Value)}
}

func getFirst[T any](results []T, err error) (first T, _ error) {
	if err != nil {
		return first, err
	}
	return results[0], nil
}

func getAll[T any](ctx context.Context, r *reader, keys []Key, family rowcodec.Family, maxValueBytes uint32, convert func(Key, *pb.Cell) T) ([]T, error) {
	addresses := make([]pb.Cell, len(keys))
	stored := make([]*pb.Cell, len(keys))
	if r.takeCells != nil && family == rowcodec.FamilyCell {
		r.takeCells(keys, stored)
	}
	// order has the indexes of the keys to request.
	order := make([]int, 0, len(keys))
	byteCount := 0
	for _, key := range keys {
		if err := key.validate(); err != nil {
			return nil, err
		}
		byteCount += len(key.Table) + 1 + len(key.Row) + len(key.Column)
	}
	unused := make([]byte, 0, byteCount)
	for index, key := range keys {
		row := rowcodec.AppendRowKey(unused, key.Table, key.Row)
		unused = append(row[len(row):], key.Column...)
		addresses[index].Row, addresses[index].Column, unused = slices.Clip(row), slices.Clip(unused), unused[len(unused):]
		if stored[index] == nil {
			order = append(order, index)
		}
	}
	slices.SortFunc(order, func(first, second int) int { return addresses[first].CompareAddress(&addresses[second]) })
	get := cellGet{reader: r, family: family, addresses: addresses, stored: stored, maxBytes: getMaxBatchReadBytes(ctx)}
	if err := get.readAll(ctx, order, maxValueBytes); err != nil {
		return nil, convertError(err)
	}
	results := make([]T, len(keys))
	for index, key := range keys {
		results[index] = convert(key, r.writes.overlayCell(family, &addresses[index], stored[index]))
	}
	return results, nil
}

func scanAll[T any](ctx context.Context, r *reader, rows Range, family rowcodec.Family, sum *pendingSum, convert func(Key, *pb.Cell) T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		startRow, end, err := rows.getSpan()
		start, pageSize, resultCount := &pb.Cell{Row: startRow, Column: []byte(rows.StartColumn)}, firstScanPageSize, 0
		for err == nil && bytes.Compare(start.Row, end) < 0 {
			if rows.Limit > 0 {
				pageSize = min(rows.Limit-resultCount, maxScanPageSize)
			}
			var cells []*pb.Cell
			cells, start, err = r.scanPage(ctx, family, start, end, rows, pageSize, sum)
			for _, cell := range cells {
				key := Key{Table: rows.Table, Row: string(cell.Row[len(rows.Table)+1:]), Column: rows.Column}
				if rows.Column == "" {
					key.Column = string(cell.Column)
				}
				if resultCount++; !yield(convert(key, cell), nil) || resultCount == rows.Limit {
					return
				}
			}
			pageSize = min(4*pageSize, maxScanPageSize)
		}
		if err != nil {
			yield(*new(T), convertError(err))
		}
	}
}

// scanPage returns the cells with addresses in [start, next), which lie in one shard.
func (r *reader) scanPage(ctx context.Context, family rowcodec.Family, start *pb.Cell, end []byte, rows Range, limit int, sum *pendingSum) (cells []*pb.Cell, next *pb.Cell, err error) {
	needsSum := sum != nil && sum.result == nil
	response, err := r.router.Call(ctx, start.Row, func(shardEnd []byte) *pb.Request {
		next = &pb.Cell{Row: rowcodec.GetLesserRow(shardEnd, end)}
		request := r.clock.newRequest(family == rowcodec.FamilyCounter)
		request.Column, request.IncludesReserved, request.Limit = []byte(rows.Column), rows.IncludesReserved, uint32(limit)
		if needsSum {
			request.SumColumn = sum.column
		}
		if len(start.Column) > 0 {
			request.StartColumn = &pb.ColumnAddress{IsCounter: request.IsCounter, Column: start.Column}
		}
		return &pb.Request{Start: start.Row, End: next.Row, Body: &pb.Request_Read{Read: request}}
	})
	if err == nil {
		err = checkToken(ctx, r.router, r.checkedToken)
	}
	if err == nil {
		err = routing.ChargeRead(ctx, response.Read)
	}
	if err != nil {
		return nil, start, err
	}
	if isAccepted, err := r.clock.acceptResponse(response.Read); !isAccepted {
		return nil, start, err
	}
	if needsSum {
		sum.result = r.writes.overlayCell(rowcodec.FamilyCounter, &pb.Cell{Row: start.Row, Column: sum.column}, response.Read.Sum)
		sum.firstPageLength = len(response.Read.Cells)
	}
	if len(response.Read.ResumeRow) > 0 {
		next.Row, next.Column = response.Read.ResumeRow, response.Read.ResumeColumn.GetColumn()
	}
	return r.writes.overlayScan(family, start, next, rows, response.Read.Cells), next, nil
}
