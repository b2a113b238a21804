package routing

import (
	"context"
	"math"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxTimestampCount bounds how far one request moves the timestamps ahead of the clock.
const maxTimestampCount = math.MaxUint32

// TimestampServer merges the requests of many streams into one.
type TimestampServer struct {
	batcher timestampBatcher[*streamWaiter]
}

// streamWaiter is the one request that a stream has outstanding.
type streamWaiter struct {
	request *pb.TimestampRequest
	// response or err is set before done is signalled.
	response *pb.TimestampResponse
	err      error
	done     chan struct{}
}

// StartOracleServer returns a server that calls allocate for one batch at a time,
// until ctx ends.
func StartOracleServer(ctx context.Context, allocate func(*pb.TimestampRequest) (*pb.TimestampResponse, error)) *TimestampServer {
	// A request costs about 70 µs of CPU, so this holds the oracle under two cores.
	const intervalPerRequest = 50 * time.Microsecond
	s := &TimestampServer{timestampBatcher[*streamWaiter]{waiters: queue.New[*streamWaiter](), laneCount: 1, getInterval: func(waiterCount int) time.Duration {
		return (time.Duration(waiterCount) * intervalPerRequest).Truncate(time.Millisecond)
	}}}
	go s.batcher.run(ctx, func(_ int, waiters []*streamWaiter) { answerWaiters(waiters, allocate) })
	return s
}

func answerWaiters(waiters []*streamWaiter, allocate func(*pb.TimestampRequest) (*pb.TimestampResponse, error)) {
	merged := &pb.TimestampRequest{}
	for _, waiter := range waiters {
		merged.Count += waiter.request.Count
	}
	response, err := allocate(merged)
	first := response.GetFirst()
	for _, waiter := range waiters {
		waiter.response, waiter.err = &pb.TimestampResponse{First: first}, err
		first += waiter.request.Count
		waiter.done <- struct{}{}
	}
}

// Serve answers the requests of a stream in order, until one fails.
func (s *TimestampServer) Serve(stream grpc.BidiStreamingServer[pb.TimestampRequest, pb.TimestampResponse]) (err error) {
	waiter := &streamWaiter{done: make(chan struct{}, 1)}
	for {
		if waiter.request, err = stream.Recv(); err != nil {
			return err
		}
		if count := waiter.request.Count; count == 0 || count > maxTimestampCount {
			return status.Errorf(codes.InvalidArgument, "timestamp count %d is not between 1 and %d", count, uint64(maxTimestampCount))
		}
		s.batcher.waiters.Push(waiter)
		select {
		case <-waiter.done:
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
		if waiter.err != nil {
			return waiter.err
		}
		if err := stream.Send(waiter.response); err != nil {
			return err
		}
	}
}
