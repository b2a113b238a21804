package routing

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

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
	backoff := newBackoff()
	for failureCount := 0; ; {
		route, err := r.findRoute(ctx, start)
		if err != nil {
			return nil, err
		}
		nodeID := route.leaderNodeID.Load()
		response, err := r.CallStore(ctx, nodeID, build(route.shard.End))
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

// CallSpan sends the body of a request to each shard that overlaps [start, end),
// in parallel. The ranges passed to handle, which may be nil, cover the span
// exactly once, whatever splits and merges happen meanwhile.
func (r *Router) CallSpan(ctx context.Context, start, end []byte, request *pb.Request, handle func(start, end []byte, response *pb.Response)) error {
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
				var coveredEnd []byte
				response, err := r.Call(ctx, pieceStart, func(shardEnd []byte) *pb.Request {
					coveredEnd = MinRow(shardEnd, pieceEnd)
					return &pb.Request{Start: pieceStart, End: coveredEnd, Body: request.Body}
				})
				if err != nil {
					return err
				}
				if handle != nil {
					handle(pieceStart, coveredEnd, response)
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
	Rows [][]byte
	// Cuts are ascending indexes of Rows at which a new request must begin.
	Cuts []int
	// Build returns a request for Rows[low:high]. Its range is filled in.
	Build func(low, high int) *pb.Request
	// Handle, if set, returns how many of the rows from low on the response has
	// dealt with. The others are requested again. It may be called concurrently.
	Handle func(low, high int, response *pb.Response) (rowCount int, err error)
}

// CallRows sends each shard its rows, in parallel. It waits for all the requests,
// even after an error, so that none is still on its way when the caller cleans up.
func (r *Router) CallRows(ctx context.Context, call RowsCall) error {
	var pieces []func() error
	for low, cuts := 0, call.Cuts; low < len(call.Rows); {
		route, err := r.findRoute(ctx, call.Rows[low])
		if err != nil {
			return err
		}
		pieceLow, pieceHigh := low, low+countRowsBelow(call.Rows[low:], route.shard.End)
		if len(cuts) > 0 && cuts[0] <= pieceHigh {
			pieceHigh, cuts = cuts[0], cuts[1:]
		}
		low = pieceHigh
		pieces = append(pieces, func() error { return r.callRowRange(ctx, &call, pieceLow, pieceHigh) })
	}
	return runAll(pieces)
}

func (r *Router) callRowRange(ctx context.Context, call *RowsCall, low, high int) error {
	for low < high {
		var rowCount int
		response, err := r.Call(ctx, call.Rows[low], func(shardEnd []byte) *pb.Request {
			rowCount = countRowsBelow(call.Rows[low:high], shardEnd)
			request := call.Build(low, low+rowCount)
			request.Start, request.End = call.Rows[low], mvcc.GetSuccessor(call.Rows[low+rowCount-1])
			return request
		})
		if err == nil && call.Handle != nil {
			rowCount, err = call.Handle(low, low+rowCount, response)
		}
		if err != nil {
			return err
		}
		low += rowCount
	}
	return nil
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
