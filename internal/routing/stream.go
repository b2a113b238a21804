package routing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/pacing"
	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// silenceTimeout is how long a store with unanswered requests may send
	// nothing. A live store sends at least twice a second, also while a request is arriving.
	silenceTimeout = 1500 * time.Millisecond
	// minUploadBytesPerSecond extends silenceTimeout while requests or responses are large.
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
	ctx      context.Context
	cancel   context.CancelCauseFunc
	requests *queue.Queue[*pb.Request]
	// hasReceived and uploadedBytes are reset by the silence check.
	hasReceived   atomic.Bool
	uploadedBytes atomic.Int64
	// downloadBytes is the size of the next batch, if the store has announced it.
	downloadBytes atomic.Int64

	// The mutex of the storeClient guards these fields.
	lastID    uint64
	pending   map[uint64]*exchange
	isWatched bool
	// countedRequests is the stream's part of Router.unansweredCount.
	countedRequests int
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
	// These fields are the sender's.
	route      *route
	nodeID     uint64
	pieceIndex int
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
	c.mutex.Lock()
	if c.stream == nil {
		c.stream = c.startStream()
	}
	stream, err := c.stream, c.lastError
	if !stream.isWatched {
		stream.isWatched = true
		go c.watchSilence(stream)
	}
	if err != nil {
		c.mutex.Unlock()
		e.finish(nil, err)
		return
	}
	stream.lastID++
	id := stream.lastID
	stream.pending[id] = e
	c.mutex.Unlock()
	stream.requests.Push(&pb.Request{Id: id, Start: request.Start, End: request.End, IsPaced: pacing.IsPaced(e.ctx), Body: request.Body})
}

func (c *storeClient) startStream() *storeStream {
	stream := &storeStream{requests: queue.New[*pb.Request](), pending: map[uint64]*exchange{}}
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
	go c.sendRequests(stream, transport)
	var answered []*exchange
	for {
		batch, err := transport.Recv()
		if err != nil {
			return err
		}
		stream.downloadBytes.Store(int64(batch.NextBatchBytes))
		stream.hasReceived.Store(true)
		raiseTimestamp(&c.router.history.startTimestamp, batch.HistoryStartTimestamp)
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
			if e != nil {
				e.finish(batch.Responses[index], nil)
			}
		}
		clear(answered)
		answered = answered[:0]
	}
}

func (c *storeClient) sendRequests(s *storeStream, transport grpc.BidiStreamingClient[pb.RequestBatch, pb.ResponseBatch]) {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.requests.Ready():
		}
		for requests := s.requests.Take(); len(requests) > 0; {
			count := queue.CountPrefix(requests, rpc.MaxBatchBytes, (*pb.Request).SizeVT)
			batch := c.dropAbandonedRequests(s, requests[:count])
			requests = requests[count:]
			if len(batch) == 0 {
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
			if transport.Send(&pb.RequestBatch{Requests: batch, ClusterId: c.router.history.clusterID.Load(), HistoryStartTimestamp: c.router.GetHistoryStart()}) != nil {
				return
			}
		}
		c.mutex.Lock()
		unansweredCount := c.countUnanswered(s)
		c.mutex.Unlock()
		time.Sleep(computeSendInterval(unansweredCount, len(c.router.GetDirectory().Stores)))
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

// dropAbandonedRequests keeps retries from waiting behind the attempts that they replace,
// when the store or the network is slow.
func (c *storeClient) dropAbandonedRequests(stream *storeStream, requests []*pb.Request) []*pb.Request {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(requests, func(request *pb.Request) bool {
		e := stream.pending[request.Id]
		isAbandoned := e == nil || e.ctx.Err() != nil
		if isAbandoned {
			delete(stream.pending, request.Id)
		}
		return isAbandoned
	})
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

// watchSilence ends a stream to a store that is paused or cut off, and returns once
// nothing is pending. It counts its own checks, so that a pause of this process is
// not taken for silence.
func (c *storeClient) watchSilence(stream *storeStream) {
	var silence, uploadTime time.Duration
	for rpc.Sleep(stream.ctx, silenceCheckInterval) == nil {
		c.mutex.Lock()
		isWaiting := len(stream.pending) > 0 || c.lastError != nil
		stream.isWatched = isWaiting
		hasReceived := stream.hasReceived.Swap(false)
		c.mutex.Unlock()
		if !isWaiting {
			return
		}
		if hasReceived {
			silence, uploadTime = 0, 0
			continue
		}
		uploadTime = max(uploadTime, time.Duration(stream.uploadedBytes.Load()+stream.downloadBytes.Load())*time.Second/minUploadBytesPerSecond)
		if silence += silenceCheckInterval; silence >= silenceTimeout+uploadTime {
			stream.cancel(fmt.Errorf("store at %s: %w", c.connection.Target(), errStoreSilent))
			c.router.links.ReportStall(rpc.GetAddress(c.connection))
		}
	}
}
