package routing

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// RowList is a sorted list of row keys, which need not be stored whole.
type RowList interface {
	CountRows() int
	// GetRow may be called concurrently.
	GetRow(index int) []byte
}

// RowSlice is a RowList of whole keys.
type RowSlice [][]byte

// CountRows implements RowList.
func (s RowSlice) CountRows() int { return len(s) }

// GetRow implements RowList.
func (s RowSlice) GetRow(index int) []byte { return s[index] }

// RowsCall describes requests about a sorted list of rows.
type RowsCall struct {
	// Rows may be reused once CallRows returns, even if a request is still queued.
	Rows RowList
	// Cuts are ascending indexes of Rows at which a new request must begin.
	Cuts []int
	// Build returns a request for Rows[low:high]. Its range is filled in.
	Build func(low, high int) *pb.Request
	// Handle, if set, returns how many of the rows from low on the response has
	// dealt with. The others are requested again. It may be called concurrently.
	Handle func(low, high int, response *pb.Response) (rowCount int, err error)
	// HandleError, if set, is told at once that err has ended the requests for
	// Rows[low:high], while those for other rows go on. It may be called concurrently.
	HandleError func(low, high int, err error)

	// MinPacedRequestCount, unless it is zero, replaces defaultMinPacedRequestCount.
	MinPacedRequestCount int

	// isWide is set from MinPacedRequestCount requests on.
	isWide bool
}

// rowRange is Rows[low:high] of a RowsCall, which route is expected to hold.
type rowRange struct {
	low, high int
	route     *route
}

func (c *RowsCall) buildRequest(low, high int) *pb.Request {
	request := c.Build(low, high)
	request.IsPaced = request.IsPaced || c.isWide
	request.Start, request.End = bytes.Clone(c.Rows.GetRow(low)), rowcodec.GetSuccessor(c.Rows.GetRow(high-1))
	return request
}

// handleResponse returns the index of the first row that remains to be requested.
func (c *RowsCall) handleResponse(low, high int, response *pb.Response) (int, error) {
	if c.Handle == nil {
		return high, nil
	}
	rowCount, err := c.Handle(low, high, response)
	return low + rowCount, err
}

// CallRows sends each shard its rows, in parallel. It waits for all the requests,
// even after an error, so that none is still on its way when the caller cleans up.
// Only a subrange that needs a second request has a goroutine.
func (r *Router) CallRows(ctx context.Context, call RowsCall) error {
	defer beginWait(ctx).endWait()
	subranges, err := r.partitionRows(ctx, &call)
	if err != nil {
		return err
	}
	call.isWide = len(subranges) >= cmp.Or(call.MinPacedRequestCount, defaultMinPacedRequestCount) &&
		len(r.GetDirectory().Stores) >= minHoldingStoreCount
	var retries *retryGroup
	done := make(chan *exchange, min(len(subranges), maxParallelCalls))
	for sentCount, doneCount := 0, 0; doneCount < len(subranges); doneCount++ {
		for ; sentCount < len(subranges) && sentCount-doneCount < cap(done); sentCount++ {
			subrange := subranges[sentCount]
			r.startExchange(call.buildRequest(subrange.low, subrange.high), &exchange{ctx: ctx, done: done, route: subrange.route, nodeID: subrange.route.leaderNodeID.Load(), subrangeIndex: sentCount})
		}
		var attempt *exchange
		select {
		case attempt = <-done:
		case <-ctx.Done():
		}
		if attempt == nil {
			err = cmp.Or(err, fmt.Errorf("call %d of %d shards: %w", len(subranges)-doneCount, len(subranges), context.Cause(ctx)))
			break
		}
		subrange := subranges[attempt.subrangeIndex]
		failed := attempt
		if attempt.err == nil {
			subrange.route.recordSuccess()
			next, handleError := call.handleResponse(subrange.low, subrange.high, attempt.response)
			err = cmp.Or(err, handleError)
			if handleError != nil || next == subrange.high {
				continue
			}
			subrange.low, failed = next, nil
		}
		if retries == nil {
			retries = new(retryGroup)
			retries.SetLimit(maxParallelCalls)
		}
		r.startRetry(ctx, retries, call, subrange, failed)
	}
	if retries != nil {
		err = cmp.Or(retries.waitForError(), err)
	}
	return err
}

func (r *Router) partitionRows(ctx context.Context, call *RowsCall) ([]rowRange, error) {
	subranges := make([]rowRange, 0, 2)
	for low, cuts := 0, call.Cuts; low < call.Rows.CountRows(); {
		route, err := r.findRoute(ctx, call.Rows.GetRow(low))
		if err != nil {
			return nil, err
		}
		high := findRowIndex(call.Rows, low, call.Rows.CountRows(), route.shard.End)
		if len(cuts) > 0 && cuts[0] <= high {
			high, cuts = cuts[0], cuts[1:]
		}
		subranges, low = append(subranges, rowRange{low, high, route}), high
	}
	return subranges, nil
}

// retryGroup runs the subranges of a RowsCall that need a second request.
type retryGroup struct {
	errgroup.Group
	mutex     sync.Mutex
	conflicts []*pb.Cell
}

func (g *retryGroup) recordConflicts(err error) {
	if failure, isFailure := errors.AsType[*pb.Failure](err); isFailure {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.conflicts = append(g.conflicts, failure.Conflicts...)
	}
}

// waitForError returns the first error. A conflict names the cells of all shards.
func (g *retryGroup) waitForError() error {
	err := g.Wait()
	if failure, isFailure := errors.AsType[*pb.Failure](err); isFailure && failure.Code == pb.Failure_CONFLICT {
		failure.Conflicts = g.conflicts
	}
	return err
}

// startRetry requests the rows of subrange until all are handled. failed, if not nil, is
// the first attempt.
func (r *Router) startRetry(ctx context.Context, group *retryGroup, call RowsCall, subrange rowRange, failed *exchange) {
	group.Go(func() error {
		for low := subrange.low; low < subrange.high; failed = nil {
			var high int
			response, err := r.continueCall(ctx, call.Rows.GetRow(low), func(shardEnd []byte) *pb.Request {
				high = findRowIndex(call.Rows, low, subrange.high, shardEnd)
				return call.buildRequest(low, high)
			}, failed)
			if err == nil {
				low, err = call.handleResponse(low, high, response)
			}
			if err != nil {
				if call.HandleError != nil {
					call.HandleError(low, subrange.high, err)
				}
				group.recordConflicts(err)
				return err
			}
		}
		return nil
	})
}

// findRowIndex returns the first index in [low, high) whose row is at or above bound, or else high.
func findRowIndex(rows RowList, low, high int, bound []byte) int {
	return low + sort.Search(high-low, func(offset int) bool { return bytes.Compare(rows.GetRow(low+offset), bound) >= 0 })
}
