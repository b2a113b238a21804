package client

import (
	"cmp"
	"context"
	"slices"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// BatchGetRows returns the existing cells of each row, by column.
func (r *reader) BatchGetRows(ctx context.Context, table string, rows []string) ([][]Cell, error) {
	order := make([]int, len(rows))
	for index, row := range rows {
		if err := (Key{Table: table, Row: row, Column: "-"}).validate(); err != nil {
			return nil, err
		}
		order[index] = index
	}
	slices.SortFunc(order, func(first, second int) int { return cmp.Compare(rows[first], rows[second]) })
	addresses := make([]*pb.Cell, len(rows))
	call := routing.RowsCall{Rows: make([][]byte, len(rows))}
	for position, index := range order {
		call.Rows[position] = encodeRowKey(table, rows[index])
		addresses[position] = &pb.Cell{Row: call.Rows[position]}
		if position > 0 && position%maxKeysPerRequest == 0 {
			call.Cuts = append(call.Cuts, position)
		}
	}
	stored := make([][]*pb.Cell, len(rows))
	call.Build = func(low, high int) *pb.Request {
		request := r.clock.newRequest(false)
		request.Keys = addresses[low:high]
		return &pb.Request{Body: &pb.Request_Read{Read: request}}
	}
	call.Handle = func(low, _ int, response *pb.Response) (rowCount int, err error) {
		if isAccepted, err := r.clock.acceptResponse(response.Read); !isAccepted {
			return 0, err
		}
		// A cell without a timestamp terminates each row.
		start := 0
		for index, cell := range response.Read.Cells {
			if cell.Row = call.Rows[low+rowCount]; cell.Timestamp == 0 {
				stored[low+rowCount], start = response.Read.Cells[start:index], index+1
				rowCount++
			}
		}
		return rowCount, nil
	}
	if err := r.router.CallRows(ctx, call); err != nil {
		return nil, convertError(err)
	}
	results := make([][]Cell, len(rows))
	for position, index := range order {
		cells := stored[position]
		if r.writes != nil && len(r.writes.writes) > 0 {
			cells = r.writes.overlayScan(mvcc.FamilyCell, call.Rows[position], mvcc.GetSuccessor(call.Rows[position]), nil, cells)
		}
		results[index] = make([]Cell, len(cells))
		for cellIndex, cell := range cells {
			results[index][cellIndex] = newCell(Key{Table: table, Row: rows[index], Column: string(cell.Column)}, cell)
		}
	}
	return results, nil
}
