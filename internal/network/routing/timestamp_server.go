package routing

import (
	"bytes"
	"context"
	"math"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// maxTimestampCount bounds how far one request moves the timestamps ahead of the clock.
	maxTimestampCount = math.MaxUint32
	// A relay sends a request every relayInterval at most, which bounds the oracle's
	// load by the number of relays. It has up to relayLaneCount in flight.
	relayInterval  = 4 * time.Millisecond
	relayLaneCount = 3
)

// TimestampServer merges the requests of many streams into one. It serves the oracle
// and its relays.
type TimestampServer struct {
	batcher requestBatcher[*streamWaiter]
	// relayNodeID is zero for the oracle.
	relayNodeID uint64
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
	s := &TimestampServer{batcher: requestBatcher[*streamWaiter]{waiters: queue.New[*streamWaiter](), laneCount: 1}}
	go s.batcher.run(ctx, func(_ int, waiters []*streamWaiter) { answerWaiters(waiters, allocate) })
	return s
}

// StartRelayServer returns the relay of the store nodeID, which runs until the router
// is closed. It forwards a request only after receiving it, and keeps no timestamp,
// so the oracle's order holds whatever becomes of the relay.
func (c *OracleClient) StartRelayServer(nodeID uint64) *TimestampServer {
	s := &TimestampServer{relayNodeID: nodeID, batcher: requestBatcher[*streamWaiter]{
		waiters: queue.New[*streamWaiter](), laneCount: relayLaneCount, minInterval: relayInterval,
	}}
	var streams [relayLaneCount]timestampStream
	go s.batcher.run(c.ctx, func(laneIndex int, waiters []*streamWaiter) {
		answerWaiters(waiters, func(request *pb.TimestampRequest) (*pb.TimestampResponse, error) {
			request.RelayListVersion = c.relays.getList().GetVersion()
			response, err := c.requestFromOracle(&streams[laneIndex], request, false)
			return &pb.TimestampResponse{
				First: response.GetFirst(), History: response.GetHistory(), Timelines: response.GetTimelines(),
				RelayList: c.relays.getList(),
			}, err
		})
	})
	return s
}

func answerWaiters(waiters []*streamWaiter, allocate func(*pb.TimestampRequest) (*pb.TimestampResponse, error)) {
	merged := &pb.TimestampRequest{}
	for _, waiter := range waiters {
		merged.Count += waiter.request.Count
		merged.RequestCount += waiter.request.RequestCount
		merged.ClientCount += waiter.request.ClientCount
	}
	response, err := allocate(merged)
	first := response.GetFirst()
	for _, waiter := range waiters {
		waiter.response, waiter.err = &pb.TimestampResponse{First: first, History: response.GetHistory()}, err
		if list := response.GetRelayList(); list.GetVersion() != waiter.request.RelayListVersion {
			waiter.response.RelayList = list
		}
		if timelines := response.GetTimelines(); err == nil && !bytes.Equal(timelines[len(timelines)-1].Id, waiter.request.TimelineId) {
			waiter.response.Timelines = timelines
		}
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
		// The address may have passed to a store of another cluster.
		if waiter.request.RelayNodeId != s.relayNodeID {
			return status.Errorf(codes.Unavailable, "timestamp request for relay %x reached node %x", waiter.request.RelayNodeId, s.relayNodeID)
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
