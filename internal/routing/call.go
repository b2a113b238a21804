package routing

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxParallelCalls bounds the requests that one fan-out has in flight.
const maxParallelCalls = 512

// ErrUnavailable reports a shard that has had no reachable leader for seconds.
var ErrUnavailable = errors.New("shard is unavailable")

// GetFailureCode returns the code of a store's refusal, if err is one.
func GetFailureCode(err error) (code pb.Failure_Code, isFailure bool) {
	failure, isFailure := errors.AsType[*pb.Failure](err)
	return failure.GetCode(), isFailure
}

// Call sends a request to the leader of the shard that holds start, and repeats
// it until a leader gives a final answer. Before each attempt, build is told
// where that shard ends, and returns a request that does not reach past it.
//
// A refusal is returned as a *pb.Failure. After any other error, the request may
// or may not have taken effect.
func (r *Router) Call(ctx context.Context, start []byte, build func(shardEnd []byte) *pb.Request) (*pb.Response, error) {
	return r.continueCall(ctx, start, build, nil)
}

// continueCall is Call. If attempt is not nil, it is the finished first attempt.
func (r *Router) continueCall(ctx context.Context, start []byte, build func(shardEnd []byte) *pb.Request, attempt *exchange) (*pb.Response, error) {
	backoff := newBackoff()
	for failureCount := 0; ; attempt = nil {
		if attempt == nil {
			route, err := r.findRoute(ctx, start)
			if err != nil {
				return nil, err
			}
			attempt = &exchange{route: route, nodeID: route.leaderNodeID.Load()}
			attempt.response, attempt.err = r.CallStore(ctx, attempt.nodeID, build(route.shard.End))
		}
		route, nodeID, response, err := attempt.route, attempt.nodeID, attempt.response, attempt.err
		failure, isFailure := errors.AsType[*pb.Failure](err)
		switch {
		case ctx.Err() != nil && err != nil && !isFailure:
			return nil, fmt.Errorf("call shard %d: %w", route.shard.Id, context.Cause(ctx))
		case failure.GetCode() == pb.Failure_PENDING:
			route.recordSuccess()
		case err == nil || (isFailure && failure.Code != pb.Failure_WRONG_STORE):
			route.recordSuccess()
			return response, err
		default:
			r.learnLocations(failure.GetLocations(), true)
			route.rotateLeader(nodeID)
			outageDuration := route.recordFailure()
			if failureCount++; failureCount%len(route.shard.Membership.Members) != 0 {
				continue
			}
			r.repairRoute(route, start, outageDuration)
			if outageDuration > unavailableTimeout && failureCount > len(route.shard.Membership.Members) {
				return nil, fmt.Errorf("%w: shard %d has had no leader for %.0f s (last error: %s)", ErrUnavailable, route.shard.Id, outageDuration.Seconds(), err.Error())
			}
		}
		if cause := r.wait(ctx, &backoff); cause != nil {
			return nil, fmt.Errorf("call shard %d (last error: %s): %w", route.shard.Id, err.Error(), cause)
		}
	}
}

// CallRow sends a request about one row.
func (r *Router) CallRow(ctx context.Context, row []byte, request *pb.Request) (*pb.Response, error) {
	request.Start, request.End = row, mvcc.GetSuccessor(row)
	return r.Call(ctx, row, func([]byte) *pb.Request { return request })
}

// CallFirstShard sends the body of a request to the shard that holds start, for the
// rows [start, coveredEnd) that this shard has of [start, end).
func (r *Router) CallFirstShard(ctx context.Context, start, end []byte, request *pb.Request) (response *pb.Response, coveredEnd []byte, err error) {
	response, err = r.Call(ctx, start, func(shardEnd []byte) *pb.Request {
		coveredEnd = MinRow(shardEnd, end)
		return &pb.Request{Start: start, End: coveredEnd, Body: request.Body}
	})
	return response, coveredEnd, err
}

// CallSpan sends the body of a request to each shard that overlaps [start, end), in
// parallel. handle, which may be nil, gets one response at a time. The responses cover
// the span exactly once, whatever splits and merges happen meanwhile.
func (r *Router) CallSpan(ctx context.Context, start, end []byte, request *pb.Request, handle func(*pb.Response)) error {
	var handleMutex sync.Mutex
	var pieces []func() error
	for bytes.Compare(start, end) < 0 {
		route, err := r.findRoute(ctx, start)
		if err != nil {
			return err
		}
		pieceStart, pieceEnd := start, MinRow(route.shard.End, end)
		start = pieceEnd
		pieces = append(pieces, func() error {
			for bytes.Compare(pieceStart, pieceEnd) < 0 {
				response, coveredEnd, err := r.CallFirstShard(ctx, pieceStart, pieceEnd, request)
				if err != nil {
					return err
				}
				if handle != nil {
					handleMutex.Lock()
					handle(response)
					handleMutex.Unlock()
				}
				pieceStart = coveredEnd
			}
			return nil
		})
	}
	return runAll(pieces)
}

// RowsCall describes requests about a sorted list of rows.
type RowsCall struct {
	// Rows may be reused once CallRows returns, even if a request is still queued.
	Rows [][]byte
	// Cuts are ascending indexes of Rows at which a new request must begin.
	Cuts []int
	// Build returns a request for Rows[low:high]. Its range is filled in.
	Build func(low, high int) *pb.Request
	// Handle, if set, returns how many of the rows from low on the response has
	// dealt with. The others are requested again. It may be called concurrently.
	Handle func(low, high int, response *pb.Response) (rowCount int, err error)
}

// rowRange is Rows[low:high] of a RowsCall, which route is expected to hold.
type rowRange struct {
	low, high int
	route     *route
}

func (c *RowsCall) buildRequest(low, high int) *pb.Request {
	request := c.Build(low, high)
	request.Start, request.End = bytes.Clone(c.Rows[low]), mvcc.GetSuccessor(c.Rows[high-1])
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
// Only a piece that needs a second request has a goroutine.
func (r *Router) CallRows(ctx context.Context, call RowsCall) error {
	pieces, err := r.partitionRows(ctx, &call)
	if err != nil {
		return err
	}
	var retries *retryGroup
	done := make(chan *exchange, min(len(pieces), maxParallelCalls))
	for sentCount, doneCount := 0, 0; doneCount < len(pieces); doneCount++ {
		for ; sentCount < len(pieces) && sentCount-doneCount < cap(done); sentCount++ {
			piece := pieces[sentCount]
			r.startExchange(call.buildRequest(piece.low, piece.high), &exchange{ctx: ctx, done: done, route: piece.route, nodeID: piece.route.leaderNodeID.Load(), pieceIndex: sentCount})
		}
		var attempt *exchange
		select {
		case attempt = <-done:
		case <-ctx.Done():
		}
		if attempt == nil {
			err = cmp.Or(err, fmt.Errorf("call %d of %d shards: %w", len(pieces)-doneCount, len(pieces), context.Cause(ctx)))
			break
		}
		piece := pieces[attempt.pieceIndex]
		failed := attempt
		if attempt.err == nil {
			piece.route.recordSuccess()
			next, handleError := call.handleResponse(piece.low, piece.high, attempt.response)
			if err = cmp.Or(err, handleError); handleError != nil || next == piece.high {
				continue
			}
			piece.low, failed = next, nil
		}
		if retries == nil {
			retries = new(retryGroup)
			retries.SetLimit(maxParallelCalls)
		}
		r.startRetry(ctx, retries, call, piece, failed)
	}
	if retries != nil {
		err = cmp.Or(retries.waitForError(), err)
	}
	return err
}

func (r *Router) partitionRows(ctx context.Context, call *RowsCall) ([]rowRange, error) {
	pieces := make([]rowRange, 0, 2)
	for low, cuts := 0, call.Cuts; low < len(call.Rows); {
		route, err := r.findRoute(ctx, call.Rows[low])
		if err != nil {
			return nil, err
		}
		high := low + countRowsBelow(call.Rows[low:], route.shard.End)
		if len(cuts) > 0 && cuts[0] <= high {
			high, cuts = cuts[0], cuts[1:]
		}
		pieces, low = append(pieces, rowRange{low, high, route}), high
	}
	return pieces, nil
}

// retryGroup runs the pieces of a RowsCall that need a second request.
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

// startRetry requests the rows of piece until all are handled. failed, if not nil, is
// the first attempt.
func (r *Router) startRetry(ctx context.Context, group *retryGroup, call RowsCall, piece rowRange, failed *exchange) {
	group.Go(func() error {
		for low := piece.low; low < piece.high; failed = nil {
			var high int
			response, err := r.continueCall(ctx, call.Rows[low], func(shardEnd []byte) *pb.Request {
				high = low + countRowsBelow(call.Rows[low:piece.high], shardEnd)
				return call.buildRequest(low, high)
			}, failed)
			if err == nil {
				low, err = call.handleResponse(low, high, response)
			}
			if err != nil {
				group.recordConflicts(err)
				return err
			}
		}
		return nil
	})
}

func countRowsBelow(rows [][]byte, end []byte) int {
	count, _ := slices.BinarySearchFunc(rows, end, bytes.Compare)
	return count
}

// MinRow returns the lesser of two row keys.
func MinRow(first, second []byte) []byte {
	if bytes.Compare(first, second) < 0 {
		return first
	}
	return second
}

func runAll(tasks []func() error) error {
	if len(tasks) == 1 {
		return tasks[0]()
	}
	var group errgroup.Group
	group.SetLimit(maxParallelCalls)
	for _, task := range tasks {
		group.Go(task)
	}
	return group.Wait()
}

// Decide sends an action to the primary row of a transaction.
func (r *Router) Decide(ctx context.Context, primaryRow []byte, request *pb.DecideRequest) (*pb.DecideResponse, error) {
	response, err := r.CallRow(ctx, primaryRow, &pb.Request{Body: &pb.Request_Decide{Decide: request}})
	return response.GetDecide(), err
}
