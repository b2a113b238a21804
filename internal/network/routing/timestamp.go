package routing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// A client starts another batch once its last has been in flight for
	// clientOverlapDelay, so that a caller on a slow network waits for one round trip
	// and not two.
	clientLaneCount    = 3
	clientOverlapDelay = 6 * time.Millisecond
	// relayedRetryDelay is the longest backoff of a client that has relays. There are
	// then many clients, whose retries would load the coordinators during an election.
	relayedRetryDelay = 400 * time.Millisecond
	// oracleTimeout finds a paused leader well within an election. After so many
	// attempts, attemptWhileLive applies, in case the leader is only slow.
	oracleTimeout            = 500 * time.Millisecond
	shortTimeoutAttemptCount = 5
)

// OracleClient makes the two calls to the coordinators that every transaction needs: it allocates
// timestamps, from which it learns the timeline, and registers commits. It is safe for concurrent use.
type OracleClient struct {
	CoordinatorClient
	timestampWaiters *queue.Queue[timestampWaiter]
	// timestampResults has open, empty channels for timestampWaiter.result. It is not
	// global, because a channel belongs to the testing/synctest bubble that created it.
	timestampResults sync.Pool
	// timestampRetrySemaphore lets one batch at a time poll coordinators that have no leader.
	timestampRetrySemaphore chan struct{}
	// oracleDelay is the time.Duration of the oracle's last answer, or zero if that was within oracleTimeout.
	oracleDelay atomic.Int64
	relays      relaySelector
	// registryRelays is separate from relays, so that slow coordinator fsyncs move no timestamp client.
	registryRelays relaySelector
	// recoversFromRollback is set by EnableRollbackRecovery. onTimelineChange then follows each new timeline.
	recoversFromRollback  bool
	onTimelineChange      func()
	timelineConfirmations singleflight.Group
}

// startBatching initializes c, whose CoordinatorClient must be connected.
func (c *OracleClient) startBatching(onTimelineChange func()) {
	c.timestampWaiters, c.timestampRetrySemaphore = queue.New[timestampWaiter](), make(chan struct{}, 1)
	c.timestampResults.New = func() any { return make(chan uint64, 1) }
	c.relays.dialOptions, c.registryRelays.dialOptions = c.dialOptions, c.dialOptions
	c.onTimelineChange = onTimelineChange
	go c.runTimestampBatcher()
}

type timestampWaiter struct {
	ctx    context.Context
	count  int
	result chan uint64
}

func countTimestamps(waiters []timestampWaiter) (count int) {
	for _, waiter := range waiters {
		count += waiter.count
	}
	return count
}

// AllocateTimestamp returns a timestamp above every one whose allocation
// finished before this call began. Concurrent calls share one request, which is
// sent after all of them have begun: nothing is prefetched.
func (c *OracleClient) AllocateTimestamp(ctx context.Context) (uint64, error) {
	return c.AllocateTimestamps(ctx, 1)
}

// AllocateTimestamps is AllocateTimestamp for count consecutive timestamps, of which it
// returns the first.
func (c *OracleClient) AllocateTimestamps(ctx context.Context, count int) (uint64, error) {
	defer beginWait(ctx).endWait()
	waiter := timestampWaiter{ctx: ctx, count: count, result: c.timestampResults.Get().(chan uint64)}
	c.timestampWaiters.Push(waiter)
	// The batcher closes the result of every waiter that was pushed before the router
	// closed. Selecting on c.ctx would make all callers contend for one channel.
	if c.ctx.Err() != nil {
		return 0, context.Cause(c.ctx)
	}
	select {
	case timestamp, isAllocated := <-waiter.result:
		if !isAllocated {
			if refusal := c.coordinators.lastRefusal.Load(); refusal != nil && c.ctx.Err() == nil {
				return 0, *refusal
			}
			return 0, cmp.Or(context.Cause(c.ctx), ErrClosed)
		}
		c.timestampResults.Put(waiter.result)
		return timestamp, nil
	case <-ctx.Done():
		return 0, fmt.Errorf("allocate a timestamp from the coordinators: %w", context.Cause(ctx))
	}
}

// GetLastTimestamp returns the greatest timestamp that this router has allocated or recorded in
// its timeline.
func (c *CoordinatorClient) GetLastTimestamp() uint64 { return c.GetTimeline().LastTimestamp.Load() }

// RecordTimestamp tells the router of a timestamp that another process has allocated.
func (c *CoordinatorClient) RecordTimestamp(timestamp uint64) {
	c.GetTimeline().LastTimestamp.Raise(timestamp)
}

func (c *OracleClient) runTimestampBatcher() {
	batcher := requestBatcher[timestampWaiter]{
		waiters: c.timestampWaiters, laneCount: clientLaneCount, overlapDelay: clientOverlapDelay,
	}
	var lanes [clientLaneCount]clientLane
	batcher.run(c.ctx, func(laneIndex int, waiters []timestampWaiter) { c.allocateBatch(&lanes[laneIndex], waiters) })
	c.relays.close()
	closeWaiters(c.timestampWaiters.Take())
}

func closeWaiters(waiters []timestampWaiter) {
	for _, waiter := range waiters {
		close(waiter.result)
	}
}

// clientLane has the streams of one batch in flight.
type clientLane struct{ oracleStream, relayStream timestampStream }

// allocateBatch answers waiters, unless their contexts end first.
func (c *OracleClient) allocateBatch(lane *clientLane, waiters []timestampWaiter) {
	request := c.relays.newRequest(countTimestamps(waiters))
	response := c.requestFromRelay(&lane.relayStream, request)
	if response == nil {
		if response, waiters = c.retryAtOracle(&lane.oracleStream, request, waiters); response == nil {
			closeWaiters(waiters)
			return
		}
	}
	next := response.First
	for _, waiter := range waiters {
		waiter.result <- next
		next += uint64(waiter.count)
	}
}

// retryAtOracle returns the waiters whose contexts have not ended, and their timestamps.
// The response is nil if there are no such waiters, if the router is closed, or after
// ErrIncompatibleCluster.
func (c *OracleClient) retryAtOracle(
	stream *timestampStream, template *pb.TimestampRequest, waiters []timestampWaiter,
) (*pb.TimestampResponse, []timestampWaiter) {
	backoff := newBackoff()
	if len(c.relays.getList().GetRelays()) > 0 {
		backoff = rpc.Backoff{Initial: relayedRetryDelay / 4, Max: relayedRetryDelay}
	}
	for attemptIndex := 0; len(waiters) > 0; attemptIndex++ {
		request := template.CloneVT()
		request.Count = uint64(countTimestamps(waiters))
		response, err := c.requestFromOracle(stream, request, attemptIndex >= shortTimeoutAttemptCount)
		if err == nil || errors.Is(err, ErrIncompatibleCluster) {
			return response, waiters
		}
		if attemptIndex == 0 {
			c.timestampRetrySemaphore <- struct{}{}
			defer func() { <-c.timestampRetrySemaphore }()
		} else if backoff.Wait(c.ctx) != nil {
			break
		}
		waiters = slices.DeleteFunc(waiters, func(waiter timestampWaiter) bool { return waiter.ctx.Err() != nil })
	}
	return nil, waiters
}

// requestFromRelay returns nil if there is no relay to use, or if it has failed.
func (c *OracleClient) requestFromRelay(stream *timestampStream, request *pb.TimestampRequest) *pb.TimestampResponse {
	prior := c.getPriorKnowledge()
	response := callRelay(c.ctx, &c.relays,
		func(ctx context.Context, relay *relayConnection, isHedge bool) (*pb.TimestampResponse, error) {
			relayed := request.CloneVT()
			relayed.RelayNodeId, relayed.TimelineId = relay.NodeId, prior.timeline.ID[:]
			if isHedge {
				return exchangeOnce(ctx, relay.connection, relayed)
			}
			return stream.exchange(ctx, relay.connection, relayed)
		})
	if response == nil || c.checkOracleResponse(prior, request, response) != nil {
		return nil
	}
	c.relays.updateList(response.GetRelayList())
	return response
}

// requestFromOracle tries each coordinator once. After a late answer it acts as with waitsWhileLive.
func (c *OracleClient) requestFromOracle(
	stream *timestampStream, request *pb.TimestampRequest, waitsWhileLive bool,
) (response *pb.TimestampResponse, err error) {
	_, err = c.coordinators.tryEach(func(connection *grpc.ClientConn) (err error) {
		startTime, prior := time.Now(), c.getPriorKnowledge()
		request.TimelineId = prior.timeline.ID[:]
		if waitsWhileLive || c.oracleDelay.Load() != 0 {
			// This also covers a delay between the coordinator and its quorum.
			err = c.attemptWhileLive(c.ctx, connection, func(ctx context.Context) (err error) {
				response, err = exchangeOnce(ctx, connection, request)
				return err
			})
		} else {
			ctx, cancel := context.WithTimeout(c.ctx, oracleTimeout+c.getOracleTimeoutExtension(connection))
			defer cancel()
			response, err = stream.exchange(ctx, connection, request)
		}
		if err != nil {
			if code := status.Code(err); code == codes.Canceled || code == codes.DeadlineExceeded {
				c.links.ReportTimeout(rpc.GetAddress(connection))
				c.links.CheckConnection(connection)
				c.markSilent(connection)
			}
			return err
		}
		c.recordOracleDelay(time.Since(startTime))
		return c.checkOracleResponse(prior, request, response)
	})
	if err != nil {
		return nil, err
	}
	c.relays.updateList(response.GetRelayList())
	return response, nil
}

func (c *OracleClient) recordOracleDelay(delay time.Duration) {
	if delay <= oracleTimeout {
		delay = 0
	}
	c.oracleDelay.Store(int64(delay))
}

// timestampStream is open to a coordinator or a relay, until its first error or a
// request for another connection.
type timestampStream struct {
	connection *grpc.ClientConn
	stream     grpc.BidiStreamingClient[pb.TimestampRequest, pb.TimestampResponse]
	cancel     context.CancelFunc
}

// exchangeOnce sends request on a stream of its own.
func exchangeOnce(
	ctx context.Context, connection *grpc.ClientConn, request *pb.TimestampRequest,
) (*pb.TimestampResponse, error) {
	var stream timestampStream
	defer stream.close()
	return stream.exchange(ctx, connection, request)
}

// exchange closes the stream if ctx ends before the response.
func (s *timestampStream) exchange(
	ctx context.Context, connection *grpc.ClientConn, request *pb.TimestampRequest,
) (_ *pb.TimestampResponse, err error) {
	if s.connection != connection {
		s.close()
		s.connection = connection
	}
	var streamContext context.Context
	if s.stream == nil {
		streamContext, s.cancel = context.WithCancel(context.WithoutCancel(ctx))
	}
	stop := context.AfterFunc(ctx, s.cancel)
	defer func() {
		if !stop() || err != nil {
			s.close()
		}
	}()
	if s.stream == nil {
		openStream := pb.NewCoordinatorClient(connection).AllocateTimestamps
		if request.RelayNodeId != 0 {
			openStream = pb.NewStoreClient(connection).AllocateTimestamps
		}
		if s.stream, err = openStream(streamContext); err != nil {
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
