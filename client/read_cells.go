package client

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// maxKeysPerRequest bounds the time that one get occupies a store.
	maxKeysPerRequest = 4096
	// All shards of a get respond concurrently, before the size of their values is known. So they cut each
	// value to largeValueBytes, and those of that size are read again, maxParallelLargeValues at a time.
	largeValueBytes        = 1 << 20
	maxParallelLargeValues = 2
)

// cellGet reads the cells at addresses into stored, up to a total of maxBytes.
type cellGet struct {
	*reader
	family    rowcodec.Family
	addresses []pb.Cell
	stored    []*pb.Cell
	maxBytes  int64
	byteCount atomic.Int64
}

// readAll reads the cells at indexes, which are sorted by address. Unless maxValueBytes is zero,
// each value is cut to it.
func (g *cellGet) readAll(ctx context.Context, indexes []int, maxValueBytes uint32) error {
	if g.family != rowcodec.FamilyCell || len(indexes) <= maxParallelLargeValues || (maxValueBytes != 0 && maxValueBytes <= largeValueBytes) {
		return g.readInParallel(ctx, indexes, maxValueBytes)
	}
	if err := g.readInParallel(ctx, indexes, largeValueBytes); err != nil {
		return err
	}
	largeIndexes := slices.DeleteFunc(indexes, func(index int) bool { return len(g.stored[index].Value) < largeValueBytes })
	for chunk := range slices.Chunk(largeIndexes, maxParallelLargeValues) {
		g.byteCount.Add(-int64(len(chunk)) * largeValueBytes)
		if err := g.readInParallel(ctx, chunk, maxValueBytes); err != nil {
			return err
		}
	}
	return nil
}

// readInParallel is readAll with concurrent requests to all shards.
func (g *cellGet) readInParallel(ctx context.Context, indexes []int, maxValueBytes uint32) error {
	sorted := make([]*pb.Cell, len(indexes))
	rows := make(routing.RowSlice, len(indexes))
	call := routing.RowsCall{Rows: rows}
	for position, index := range indexes {
		sorted[position], rows[position] = &g.addresses[index], g.addresses[index].Row
		if position > 0 && position%maxKeysPerRequest == 0 {
			call.Cuts = append(call.Cuts, position)
		}
	}
	call.Build = func(low, high int) *pb.Request {
		request := g.clock.newRequest(g.family == rowcodec.FamilyCounter)
		request.Keys, request.MaxValueBytes, request.IsIndexing = sorted[low:high], maxValueBytes, routing.HasIndexingPriority(ctx)
		return &pb.Request{Body: &pb.Request_Read{Read: request}}
	}
	call.Handle = func(low, _ int, response *pb.Response) (int, error) {
		if isAccepted, err := g.clock.acceptResponse(response.Read); !isAccepted {
			return 0, err
		} else if err := routing.ChargeRead(ctx, response.Read); err != nil {
			return 0, err
		}
		for offset, cell := range response.Read.Cells {
			if g.byteCount.Add(int64(len(cell.Value))) > g.maxBytes {
				return 0, fmt.Errorf("%w: the values of %d keys exceed the limit of %d bytes", ErrTooLarge, len(g.addresses), g.maxBytes)
			}
			g.stored[indexes[low+offset]] = cell
		}
		return len(response.Read.Cells), nil
	}
	if err := g.router.CallRows(ctx, call); err != nil {
		return err
	}
	return checkToken(ctx, g.router, g.checkedToken)
}
