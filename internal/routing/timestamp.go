package routing

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// A client starts another batch once its last has been in flight for
	// clientOverlapDelay, so that a caller on a slow network waits for one round trip
	// and not two.
	clientLaneCount    = 3
	clientOverlapDelay = 6 * time.Millisecond
)

type timestampWaiter struct {
	ctx    context.Context
	result chan uint64
}

// resultPool has open, empty channels for timestampWaiter.result.
var resultPool = sync.Pool{New: func() any { return make(chan uint64, 1) }}

// AllocateTimestamp returns a timestamp above every one whose allocation
// finished before this call began. Concurrent calls share one request, which is
// sent after all of them have begun: nothing is prefetched.
func (r *Router) AllocateTimestamp(ctx context.Context) (uint64, error) {
	waiter := timestampWaiter{ctx: ctx, result: resultPool.Get().(chan uint64)}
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
		resultPool.Put(waiter.result)
		return timestamp, nil
	case <-ctx.Done():
		return 0, fmt.Errorf("allocate a timestamp from the coordinators: %w", context.Cause(ctx))
	}
}

// GetLastTimestamp returns the greatest timestamp that this router has allocated.
func (r *Router) GetLastTimestamp() uint64 { return r.lastTimestamp.Load() }

func (r *Router) runTimestampBatcher() {
	batcher := timestampBatcher[timestampWaiter]{waiters: r.timestampWaiters, laneCount: clientLaneCount, overlapDelay: clientOverlapDelay}
	var lanes [clientLaneCount]clientLane
	batcher.run(r.ctx, func(laneIndex int, waiters []timestampWaiter) { r.allocateBatch(&lanes[laneIndex], waiters) })
	r.relays.close()
	closeWaiters(r.timestampWaiters.Take())
}

func closeWaiters(waiters []timestampWaiter) {
	for _, waiter := range waiters {
		close(waiter.result)
	}
}

// clientLane has the streams of one batch in flight.
type clientLane struct {
	oracleStream, relayStream timestampStream
	// relay is the target of relayStream.
	relay *relayConnection
}

// allocateBatch retries until it has answered waiters or their contexts have ended.
// Only its first attempt uses a relay.
func (r *Router) allocateBatch(lane *clientLane, waiters []timestampWaiter) {
	request := r.relays.newRequest(len(waiters))
	response := r.requestFromRelay(lane, request)
	for backoff := newBackoff(); len(waiters) > 0; {
		var err error
		if response == nil {
			request = &pb.TimestampRequest{Count: uint64(len(waiters)), RequestCount: request.RequestCount, ClientCount: request.ClientCount, RelayListVersion: request.RelayListVersion}
			response, err = r.requestFromOracle(&lane.oracleStream, request)
		}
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

// requestFromRelay returns nil if there is no relay to use, or if it has failed.
func (r *Router) requestFromRelay(lane *clientLane, request *pb.TimestampRequest) *pb.TimestampResponse {
	relay := r.relays.selectRelay(r.dialOptions)
	if relay != lane.relay {
		lane.relayStream.close()
		lane.relay = relay
	}
	if relay == nil {
		return nil
	}
	request.RelayNodeId = relay.NodeId
	startTime := time.Now()
	response, err := lane.relayStream.exchange(r.ctx, pb.NewStoreClient(relay.connection), request, r.relays.getTimeout())
	r.relays.recordResult(relay, time.Since(startTime), err)
	r.relays.updateList(response.GetRelayList())
	return response
}

// requestFromOracle tries each coordinator once.
func (r *Router) requestFromOracle(stream *timestampStream, request *pb.TimestampRequest) (response *pb.TimestampResponse, err error) {
	_, err = r.coordinators.tryEach(func(client pb.CoordinatorClient) (err error) {
		response, err = stream.exchange(r.ctx, client, request, coordinatorTimeout)
		return err
	})
	r.relays.updateList(response.GetRelayList())
	return response, err
}

// timestampSource is a coordinator or a relay.
type timestampSource interface {
	AllocateTimestamps(context.Context, ...grpc.CallOption) (grpc.BidiStreamingClient[pb.TimestampRequest, pb.TimestampResponse], error)
}

// timestampStream is open to one source until its first error.
type timestampStream struct {
	stream grpc.BidiStreamingClient[pb.TimestampRequest, pb.TimestampResponse]
	cancel context.CancelFunc
}

func (s *timestampStream) exchange(ctx context.Context, source timestampSource, request *pb.TimestampRequest, timeout time.Duration) (_ *pb.TimestampResponse, err error) {
	if s.stream == nil {
		ctx, s.cancel = context.WithCancel(ctx)
	}
	timer := time.AfterFunc(timeout, s.cancel)
	defer func() {
		if !timer.Stop() || err != nil {
			s.close()
		}
	}()
	if s.stream == nil {
		if s.stream, err = source.AllocateTimestamps(ctx); err != nil {
			return nil, err
		}
	}
	if err := s.stream.Send(request); err != nil {
		return nil, err
	}
	return s.stream.Recv()
}

func (s *timestampStream) close() {
	if s.cancel != nil {
		s.cancel()
	}
	*s = timestampStream{}
}
