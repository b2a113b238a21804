package routing

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// ErrPending accompanies the error of a context that ended while a store made the call wait.
var ErrPending = errors.New("waiting for a lock or a shard operation")

// maxParallelCalls bounds the requests that one fan-out has in flight. It exceeds the
// shards of a thousand stores, so that a phase of a commit goes to all of them at once.
const maxParallelCalls = 4096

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
	defer beginWait(ctx).endWait()
	return r.continueCall(ctx, start, build, nil)
}

// continueCall is Call. If attempt is not nil, it is the finished first attempt.
func (r *Router) continueCall(ctx context.Context, start []byte, build func(shardEnd []byte) *pb.Request, attempt *exchange) (*pb.Response, error) {
	backoff := newBackoff()
	var lastPending *pb.Failure
	getContextError := func() error {
		switch {
		case lastPending == nil:
			return context.Cause(ctx)
		case lastPending.Message == pb.ErrPending.Message:
			return fmt.Errorf("%w: %w", ErrPending, context.Cause(ctx))
		default:
			return fmt.Errorf("%w (%s): %w", ErrPending, lastPending.Message, context.Cause(ctx))
		}
	}
	for failureCount := 0; ; attempt = nil {
		if attempt == nil {
			route, err := r.findRoute(ctx, start)
			if err != nil {
				return nil, err
			}
			attempt = &exchange{route: route, nodeID: route.leaderNodeID.Load()}
			attempt.response, attempt.err = r.callMember(ctx, route, attempt.nodeID, build(route.shard.End))
		}
		route, nodeID, response, err := attempt.route, attempt.nodeID, attempt.response, attempt.err
		failure, isFailure := errors.AsType[*pb.Failure](err)
		switch {
		case ctx.Err() != nil && err != nil && !isFailure:
			return nil, fmt.Errorf("call shard %d: %w", route.shard.Id, getContextError())
		case failure.GetCode() == pb.Failure_PENDING:
			lastPending, backoff.Max = failure, getMaxPollInterval(ctx)
			route.recordSuccess()
		case err == nil || (isFailure && failure.Code != pb.Failure_WRONG_STORE):
			route.recordSuccess()
			return response, err
		default:
			// The detection of an outage needs frequent attempts.
			backoff.Max = newBackoff().Max
			r.learnLocations(failure.GetLocations(), true)
			route.rotateLeader(nodeID)
			current := route.recordFailure(failure)
			if current.electionDelay > 0 {
				r.lastElection.Store(current)
			}
			outageDuration := current.lastFailure.Sub(current.start)
			if failureCount++; failureCount%len(route.shard.Membership.Members) != 0 {
				continue
			}
			r.repairRoute(route, start, outageDuration, current.hasMissingReplica)
			if outageDuration > timing.ShardUnavailableTimeout+current.electionDelay && failureCount > len(route.shard.Membership.Members) {
				return nil, fmt.Errorf("%w: shard %d has had no leader for %.0f s (last error: %s)", ErrUnavailable, route.shard.Id, outageDuration.Seconds(), err.Error())
			}
		}
		ctx = WithoutUploadObserver(ctx)
		if cause := r.wait(ctx, &backoff); cause != nil {
			if ctx.Err() != nil {
				cause = getContextError()
			}
			return nil, fmt.Errorf("call shard %d (last error: %s): %w", route.shard.Id, err.Error(), cause)
		}
	}
}

// CallRow sends a request about one row.
func (r *Router) CallRow(ctx context.Context, row []byte, request *pb.Request) (*pb.Response, error) {
	request.Start, request.End = row, rowcodec.GetSuccessor(row)
	return r.Call(ctx, row, func([]byte) *pb.Request { return request })
}

// CallFirstShard sends the body of a request to the shard that holds start, for the
// rows [start, coveredEnd) that this shard has of [start, end).
func (r *Router) CallFirstShard(ctx context.Context, start, end []byte, request *pb.Request) (response *pb.Response, coveredEnd []byte, err error) {
	response, err = r.Call(ctx, start, func(shardEnd []byte) *pb.Request {
		coveredEnd = rowcodec.GetLesserRow(shardEnd, end)
		return &pb.Request{Start: start, End: coveredEnd, Body: request.Body}
	})
	return response, coveredEnd, err
}

// CallSpan sends the body of a request to each shard that overlaps [start, end), in
// parallel. handle, which may be nil, gets one response at a time. The responses cover
// the span exactly once, whatever splits and merges happen meanwhile.
func (r *Router) CallSpan(ctx context.Context, start, end []byte, request *pb.Request, handle func(*pb.Response)) error {
	var handleMutex sync.Mutex
	var subranges []func() error
	for bytes.Compare(start, end) < 0 {
		route, err := r.findRoute(ctx, start)
		if err != nil {
			return err
		}
		subrangeStart, subrangeEnd := start, rowcodec.GetLesserRow(route.shard.End, end)
		start = subrangeEnd
		subranges = append(subranges, func() error {
			for bytes.Compare(subrangeStart, subrangeEnd) < 0 {
				response, coveredEnd, err := r.CallFirstShard(ctx, subrangeStart, subrangeEnd, request)
				if err != nil {
					return err
				}
				if handle != nil {
					handleMutex.Lock()
					handle(response)
					handleMutex.Unlock()
				}
				subrangeStart = coveredEnd
			}
			return nil
		})
	}
	return runAll(subranges)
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
