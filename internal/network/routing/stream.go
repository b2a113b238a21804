package routing

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/pacing"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// minUploadBytesPerSecond extends timing.StreamIdleTimeout while requests or responses are large.
	minUploadBytesPerSecond = 4 << 20
	silenceCheckInterval    = 250 * time.Millisecond
	// A message costs as much CPU as ten small requests, or a hundred between virtual
	// machines. So a busy router leaves an interval between its messages to each store,
	// which is the least of these, and applies from minSendInterval on.
	sendIntervalPerRequest = 10 * time.Microsecond
	sendIntervalPerStore   = 350 * time.Microsecond
	maxSendInterval        = 5 * time.Millisecond
	minSendInterval        = time.Millisecond
)

var errStoreSilent = errors.New("store does not respond")

// storeClient multiplexes all requests to one address over one stream.
type storeClient struct {
	router     *Router
	connection *grpc.ClientConn

	mutex  sync.Mutex
	stream *storeStream
	// lastError is why the previous stream ended. While it is set, requests fail
	// at once, and do not wait for a store that is probably still down.
	lastError error
}

type storeStream struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	// sendSignal has the sender take unsentIDs.
	sendSignal chan struct{}
	// hasReceived and uploadedBytes are reset by the silence check.
	hasReceived   atomic.Bool
	uploadedBytes atomic.Int64
	// downloadBytes is the size of the next batch, if the store has announced it.
	downloadBytes atomic.Int64
	// sentID is that of the last request that has been written to the connection.
	sentID atomic.Uint64

	// The mutex of the storeClient guards these fields.
	lastID    uint64
	pending   map[uint64]*exchange
	isWatched bool
	// unsentIDs are those of the requests to send, which may have left pending.
	unsentIDs []uint64
	// countedRequests is the stream's part of Router.unansweredCount.
	countedRequests int
	// getUploadState is nil until the stream is open.
	getUploadState func() rpc.UploadState
}

// exchange is one request to one store, and its result.
type exchange struct {
	// Once ctx has ended, nothing waits for done, and the request need not be sent.
	ctx context.Context
	// done receives the exchange once it has a result, and must have room for it.
	done chan<- *exchange
	// err is a *pb.Failure, or else the store's answer is unknown.
	response *pb.Response
	err      error
	// unsent is the request, of unsentBytes, until it is in a batch or abandoned. The mutex of
	// the storeClient guards them.
	unsent      *pb.Request
	unsentBytes int
	// checkCount counts the silence checks at which it was pending, under the same mutex.
	checkCount int
	// endOffset is the UploadState.WrittenBytes of the first check after it was sent, or zero, under the same mutex.
	endOffset int64
	// These fields are the sender's. route is nil in a request that is not for a shard's leader.
	route         *route
	nodeID        uint64
	subrangeIndex int
}

func (e *exchange) finish(response *pb.Response, err error) {
	e.response, e.err = response, err
	if response.GetFailure() != nil {
		e.response, e.err = nil, response.Failure
	}
	e.done <- e
}

// send does not wait for the result.
func (c *storeClient) send(request *pb.Request, e *exchange) {
	request = &pb.Request{Id: math.MaxUint64, Start: request.Start, End: request.End, IsPaced: request.IsPaced, Body: request.Body}
	// The size allows for the longest ID.
	byteCount := request.SizeVT()
	mayHold := c.router.mayHoldRequest(request, byteCount)
	c.mutex.Lock()
	if c.stream == nil {
		c.stream = c.startStream()
	}
	stream, err := c.stream, c.lastError
	if !stream.isWatched {
		stream.isWatched = true
		go c.enforceIdleTimeout(stream)
	}
	if err != nil {
		c.mutex.Unlock()
		e.finish(nil, err)
		return
	}
	stream.lastID++
	id := stream.lastID
	request.Id, e.unsent, e.unsentBytes, e.endOffset = id, request, byteCount, 0
	stream.pending[id], stream.unsentIDs = e, append(stream.unsentIDs, id)
	isFirst := len(stream.unsentIDs) == 1
	c.mutex.Unlock()
	if !mayHold {
		queue.Signal(stream.sendSignal)
	} else if isFirst {
		c.router.scheduleSend(stream)
	}
}

func (c *storeClient) startStream() *storeStream {
	stream := &storeStream{sendSignal: make(chan struct{}, 1), pending: map[uint64]*exchange{}}
	stream.ctx, stream.cancel = context.WithCancelCause(c.router.ctx)
	go func() {
		stream.cancel(fmt.Errorf("store at %s: %w", c.connection.Target(), c.runStream(stream)))
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.stream, c.lastError = nil, context.Cause(stream.ctx)
		for _, e := range stream.pending {
			e.finish(nil, c.lastError)
		}
		clear(stream.pending)
		c.countUnanswered(stream)
	}()
	return stream
}

func (c *storeClient) runStream(stream *storeStream) error {
	transport, err := pb.NewStoreClient(c.connection).Execute(stream.ctx)
	if err != nil {
		return err
	}
	// On a slow link, one batch may take longer than any fixed timeout.
	rpc.ObserveReceivedBytes(transport.Context(), func() { stream.hasReceived.Store(true) })
	c.mutex.Lock()
	stream.getUploadState = func() rpc.UploadState { return rpc.GetUploadState(transport.Context()) }
	c.mutex.Unlock()
	go c.sendRequests(stream, transport)
	var answered []*exchange
	var timelineID []byte
	for {
		batch, err := transport.Recv()
		if err != nil {
			return err
		}
		stream.downloadBytes.Store(int64(batch.NextBatchBytes))
		stream.hasReceived.Store(true)
		raiseTimestamp(&c.router.history.startTimestamp, batch.HistoryStartTimestamp)
		if len(batch.TimelineId) > 0 && !bytes.Equal(batch.TimelineId, timelineID) {
			timelineID = bytes.Clone(batch.TimelineId)
			c.router.reportStoreTimeline(timelineID)
		}
		c.mutex.Lock()
		c.lastError = nil
		for _, response := range batch.Responses {
			answered = append(answered, stream.pending[response.Id])
			delete(stream.pending, response.Id)
		}
		c.countUnanswered(stream)
		c.mutex.Unlock()
		// The callers that this wakes need the mutex for their next requests.
		for index, e := range answered {
			switch response := batch.Responses[index]; {
			case response.Announcement != nil:
				c.router.receiveAnnouncement(response.Announcement)
			case e == nil:
			case response.HeldResponseId != 0:
				go c.fetchResponse(response.HeldResponseId, e)
			default:
				e.finish(response, nil)
			}
		}
		clear(answered)
		answered = answered[:0]
	}
}

func (c *storeClient) sendRequests(s *storeStream, transport grpc.BidiStreamingClient[pb.RequestBatch, pb.ResponseBatch]) {
	var takenIDs []uint64
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.sendSignal:
		}
		c.mutex.Lock()
		takenIDs, s.unsentIDs = s.unsentIDs, takenIDs[:0]
		c.mutex.Unlock()
		if len(takenIDs) == 0 {
			continue
		}
		for requestIDs := takenIDs; len(requestIDs) > 0; {
			var batch []*pb.Request
			if batch, requestIDs = c.takeBatch(s, requestIDs); len(batch) == 0 {
				continue
			}
			// A request above rpc.MaxBatchBytes is alone in its batch.
			byteCount := batch[0].SizeVT()
			if byteCount > rpc.MaxItemBytes {
				c.refuseRequest(s, batch[0].Id, pb.NewFailure(pb.Failure_INVALID, "request has %d bytes; the limit is %d", byteCount, rpc.MaxItemBytes))
				continue
			}
			s.uploadedBytes.Store(int64(max(byteCount, rpc.MaxBatchBytes)))
			// Recv reports why a Send failed.
			if transport.Send(c.router.newRequestBatch(batch)) != nil {
				return
			}
			s.sentID.Store(batch[len(batch)-1].Id)
		}
		c.mutex.Lock()
		unansweredCount := c.countUnanswered(s)
		c.mutex.Unlock()
		time.Sleep(computeSendInterval(unansweredCount, len(c.router.GetDirectory().Stores)))
	}
}

func (r *Router) newRequestBatch(requests []*pb.Request) *pb.RequestBatch {
	timeline := r.GetTimeline()
	return &pb.RequestBatch{
		Requests: requests, ClusterId: r.history.clusterID.Load(), HistoryStartTimestamp: r.GetHistoryStart(),
		LastTimestamp: timeline.LastTimestamp.Load(), TimelineId: timeline.ID[:],
	}
}

// refuseRequest fails a pending request that has not been sent.
func (c *storeClient) refuseRequest(stream *storeStream, requestID uint64, failure *pb.Failure) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if e := stream.pending[requestID]; e != nil {
		delete(stream.pending, requestID)
		e.finish(nil, failure)
	}
}

// takeBatch returns the first requests that fit rpc.MaxBatchBytes, at least one unless all
// are abandoned, and the IDs of the rest.
func (c *storeClient) takeBatch(stream *storeStream, requestIDs []uint64) (batch []*pb.Request, remainingIDs []uint64) {
	batch = make([]*pb.Request, 0, len(requestIDs))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	byteCount := 0
	for index, id := range requestIDs {
		e := stream.pending[id]
		if e == nil {
			continue
		}
		if e.dropIfAbandoned(); e.unsent == nil {
			delete(stream.pending, id)
			continue
		}
		if byteCount += e.unsentBytes; byteCount > rpc.MaxBatchBytes && len(batch) > 0 {
			return batch, requestIDs[index:]
		}
		batch, e.unsent = append(batch, e.unsent), nil
	}
	return batch, nil
}

// dropIfAbandoned frees an unsent request whose context has ended. On a slow store or network,
// retries then neither wait behind the attempts that they replace, nor add to their memory.
func (e *exchange) dropIfAbandoned() {
	if e.unsent != nil && e.ctx.Err() != nil {
		e.unsent = nil
	}
}

// countUnanswered updates and returns the number of unanswered requests of all the
// router's streams. The caller holds the mutex.
func (c *storeClient) countUnanswered(stream *storeStream) int {
	change := len(stream.pending) - stream.countedRequests
	stream.countedRequests += change
	return int(c.router.unansweredCount.Add(int64(change)))
}

func computeSendInterval(unansweredCount, storeCount int) time.Duration {
	interval := time.Duration(unansweredCount) * sendIntervalPerRequest
	if interval < minSendInterval {
		return 0
	}
	return min(interval, max(time.Duration(storeCount)*sendIntervalPerStore, minSendInterval), maxSendInterval)
}

// enforceIdleTimeout ends a stream to a store that is paused or cut off, and returns once
// nothing is pending. It counts its own checks, so that a pause of this process is
// not taken for silence.
func (c *storeClient) enforceIdleTimeout(stream *storeStream) {
	var silence, uploadTime time.Duration
	for {
		// The checks of all streams share a wake-up.
		delay := pacing.GetAlignedDelay(time.Now(), silenceCheckInterval)
		if rpc.Sleep(stream.ctx, delay) != nil {
			return
		}
		c.redirectOverdue()
		c.mutex.Lock()
		for _, e := range stream.pending {
			e.dropIfAbandoned()
		}
		isWaiting := len(stream.pending) > 0 || c.lastError != nil
		stream.isWatched = isWaiting
		hasReceived := stream.hasReceived.Swap(false)
		if hasReceived {
			stream.reportUploadProgress()
		}
		c.mutex.Unlock()
		if !isWaiting {
			return
		}
		if hasReceived {
			silence, uploadTime = 0, 0
			continue
		}
		uploadTime = max(uploadTime, time.Duration(stream.uploadedBytes.Load()+stream.downloadBytes.Load())*time.Second/minUploadBytesPerSecond)
		if silence += delay; silence >= timing.StreamIdleTimeout+uploadTime+c.router.getStoreTimeoutExtension(c.connection) {
			stream.cancel(fmt.Errorf("store at %s: %w", c.connection.Target(), errStoreSilent))
			c.router.links.ReportStall(rpc.GetAddress(c.connection))
			c.router.links.CheckConnection(c.connection)
		}
	}
}
