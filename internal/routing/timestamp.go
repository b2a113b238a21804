package routing

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// A client starts another batch once its last has been in flight for
	// clientOverlapDelay, so that a caller on a slow network waits for one round trip
	// and not two.
	clientLaneCount    = 1
	clientOverlapDelay = 6 * time.Millisecond
)

type timestampWaiter struct {
	ctx    context.Context
	result chan uint64
}

// AllocateTimestamp returns a timestamp above every one whose allocation
// finished before this call began. Concurrent calls share one request, which is
// sent after all of them have begun: nothing is prefetched.
func (r *Router) AllocateTimestamp(ctx context.Context) (uint64, error) {
	waiter := timestampWaiter{ctx: ctx, result: make(chan uint64, 1)}
	r.timestampWaiters.Push(waiter)
	// The batcher closes the result of every waiter that was pushed before the router
	// closed. Selecting on r.ctx would make all callers contend for one channel.
	if r.ctx.Err() != nil {
		return 0, ErrClosed
	}
	select {
	case timestamp, isAllocated := <-waiter.result:
		if !isAllocated {
			return 0, ErrClosed
		}
		return timestamp, nil
	case <-ctx.Done():
		return 0, fmt.Errorf("allocate a timestamp from the coordinators: %w", context.Cause(ctx))
	}
}

// GetLastTimestamp returns the greatest timestamp that this router has allocated.
func (r *Router) GetLastTimestamp() uint64 { return r.lastTimestamp.Load() }

func (r *Router) runTimestampBatcher() {
	batcher := timestampBatcher[timestampWaiter]{
		waiters: r.timestampWaiters, laneCount: clientLaneCount, overlapDelay: clientOverlapDelay, getInterval: func(int) time.Duration { return 0 },
	}
	var streams [clientLaneCount]timestampStream
	batcher.run(r.ctx, func(laneIndex int, waiters []timestampWaiter) { r.allocateBatch(&streams[laneIndex], waiters) })
	closeWaiters(r.timestampWaiters.Take())
}

func closeWaiters(waiters []timestampWaiter) {
	for _, waiter := range waiters {
		close(waiter.result)
	}
}

// allocateBatch retries until it has answered waiters or their contexts have ended.
func (r *Router) allocateBatch(stream *timestampStream, waiters []timestampWaiter) {
	for backoff := newBackoff(); len(waiters) > 0; {
		response, err := r.requestFromOracle(stream, &pb.TimestampRequest{Count: uint64(len(waiters))})
		if err == nil {
			last := response.First + uint64(len(waiters)) - 1
			for known := r.lastTimestamp.Load(); known < last && !r.lastTimestamp.CompareAndSwap(known, last); {
				known = r.lastTimestamp.Load()
			}
			for index, waiter := range waiters {
				waiter.result <- response.First + uint64(index)
			}
			return
		}
		if backoff.Wait(r.ctx) != nil {
			closeWaiters(waiters)
			return
		}
		waiters = slices.DeleteFunc(waiters, func(waiter timestampWaiter) bool { return waiter.ctx.Err() != nil })
	}
}

// requestFromOracle tries each coordinator once.
func (r *Router) requestFromOracle(stream *timestampStream, request *pb.TimestampRequest) (response *pb.TimestampResponse, err error) {
	_, err = r.coordinators.tryEach(func(client pb.CoordinatorClient) (err error) {
		response, err = stream.exchange(r.ctx, client, request, coordinatorTimeout)
		return err
	})
	return response, err
}

// timestampStream is open to one coordinator until its first error.
type timestampStream struct {
	stream grpc.BidiStreamingClient[pb.TimestampRequest, pb.TimestampResponse]
	cancel context.CancelFunc
}

func (s *timestampStream) exchange(ctx context.Context, client pb.CoordinatorClient, request *pb.TimestampRequest, timeout time.Duration) (_ *pb.TimestampResponse, err error) {
	if s.stream == nil {
		ctx, s.cancel = context.WithCancel(ctx)
	}
	timer := time.AfterFunc(timeout, s.cancel)
	defer func() {
		if !timer.Stop() || err != nil {
			s.cancel()
			s.stream = nil
		}
	}()
	if s.stream == nil {
		if s.stream, err = client.AllocateTimestamps(ctx); err != nil {
			return nil, err
		}
	}
	if err := s.stream.Send(request); err != nil {
		return nil, err
	}
	return s.stream.Recv()
}
