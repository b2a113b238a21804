package routing

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/proto/pb"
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
	var stream timestampStream
	var waiters []timestampWaiter
	defer func() {
		for _, waiter := range append(waiters, r.timestampWaiters.Take()...) {
			close(waiter.result)
		}
	}()
	backoff := newBackoff()
	for {
		if len(waiters) == 0 {
			select {
			case <-r.timestampWaiters.Ready():
			case <-r.ctx.Done():
				return
			}
		}
		if waiters = append(waiters, r.timestampWaiters.Take()...); len(waiters) == 0 {
			continue
		}
		var first uint64
		_, err := r.coordinators.tryEach(func(client pb.CoordinatorClient) (err error) {
			first, err = stream.allocate(r.ctx, client, len(waiters))
			return err
		})
		if err != nil {
			if backoff.Wait(r.ctx) != nil {
				return
			}
			waiters = slices.DeleteFunc(waiters, func(waiter timestampWaiter) bool { return waiter.ctx.Err() != nil })
			continue
		}
		r.lastTimestamp.Store(first + uint64(len(waiters)) - 1)
		for index, waiter := range waiters {
			waiter.result <- first + uint64(index)
		}
		clear(waiters)
		waiters, backoff = waiters[:0], newBackoff()
	}
}

// timestampStream is open to one coordinator until its first error.
type timestampStream struct {
	stream grpc.BidiStreamingClient[pb.TimestampRequest, pb.TimestampResponse]
	cancel context.CancelFunc
}

func (s *timestampStream) allocate(ctx context.Context, client pb.CoordinatorClient, count int) (first uint64, err error) {
	if s.stream == nil {
		ctx, s.cancel = context.WithCancel(ctx)
	}
	timer := time.AfterFunc(coordinatorTimeout, s.cancel)
	defer func() {
		if !timer.Stop() || err != nil {
			s.cancel()
			s.stream = nil
		}
	}()
	if s.stream == nil {
		if s.stream, err = client.AllocateTimestamps(ctx); err != nil {
			return 0, err
		}
	}
	if err := s.stream.Send(&pb.TimestampRequest{Count: uint32(count)}); err != nil {
		return 0, err
	}
	response, err := s.stream.Recv()
	return response.GetFirst(), err
}
