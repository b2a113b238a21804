package routing

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// silenceTimeout is how long a store with unanswered requests may send
	// nothing. A live store sends at least twice a second.
	silenceTimeout = 1500 * time.Millisecond
	// minUploadBytesPerSecond extends silenceTimeout while requests are large.
	minUploadBytesPerSecond = 4 << 20
	silenceCheckInterval    = 250 * time.Millisecond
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

	// The mutex of the storeClient guards these fields.
	lastID  uint64
	pending map[uint64]chan *pb.Response
}

// send returns an error only if the store's answer is unknown.
func (c *storeClient) send(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	result := make(chan *pb.Response, 1)
	c.mutex.Lock()
	if c.stream == nil {
		c.stream = c.startStream()
	}
	stream, err := c.stream, c.lastError
	if err != nil {
		c.mutex.Unlock()
		return nil, err
	}
	stream.lastID++
	id := stream.lastID
	stream.pending[id] = result
	c.mutex.Unlock()

	stream.requests.Push(&pb.Request{Id: id, Start: request.Start, End: request.End, Body: request.Body})
	select {
	case response, isAnswered := <-result:
		if !isAnswered {
			return nil, context.Cause(stream.ctx)
		}
		return response, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (c *storeClient) startStream() *storeStream {
	stream := &storeStream{requests: queue.New[*pb.Request](), pending: map[uint64]chan *pb.Response{}}
	stream.ctx, stream.cancel = context.WithCancelCause(c.router.ctx)
	go c.watchSilence(stream)
	go func() {
		stream.cancel(fmt.Errorf("store at %s: %w", c.connection.Target(), c.runStream(stream)))
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.stream, c.lastError = nil, context.Cause(stream.ctx)
		for _, result := range stream.pending {
			close(result)
		}
	}()
	return stream
}

func (c *storeClient) runStream(stream *storeStream) error {
	transport, err := pb.NewStoreClient(c.connection).Execute(stream.ctx)
	if err != nil {
		return err
	}
	go stream.sendRequests(transport)
	for {
		batch, err := transport.Recv()
		if err != nil {
			return err
		}
		stream.hasReceived.Store(true)
		c.mutex.Lock()
		c.lastError = nil
		for _, response := range batch.Responses {
			if result, isPending := stream.pending[response.Id]; isPending {
				result <- response
				delete(stream.pending, response.Id)
			}
		}
		c.mutex.Unlock()
	}
}

func (s *storeStream) sendRequests(transport grpc.BidiStreamingClient[pb.RequestBatch, pb.ResponseBatch]) {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.requests.Ready():
		}
		for requests := s.requests.Take(); len(requests) > 0; {
			count := queue.CountPrefix(requests, rpc.MaxBatchBytes, (*pb.Request).SizeVT)
			s.uploadedBytes.Store(int64(max(requests[0].SizeVT(), rpc.MaxBatchBytes)))
			// Recv reports why a Send failed.
			if transport.Send(&pb.RequestBatch{Requests: requests[:count]}) != nil {
				return
			}
			requests = requests[count:]
		}
	}
}

// watchSilence ends a stream to a store that is paused or cut off. It counts
// its own checks, so that a pause of this process is not taken for silence.
func (c *storeClient) watchSilence(stream *storeStream) {
	var silence, uploadTime time.Duration
	rpc.Repeat(stream.ctx, silenceCheckInterval, func() {
		c.mutex.Lock()
		isWaiting := len(stream.pending) > 0 || c.lastError != nil
		c.mutex.Unlock()
		if stream.hasReceived.Swap(false) || !isWaiting {
			silence, uploadTime = 0, 0
			return
		}
		uploadTime = max(uploadTime, time.Duration(stream.uploadedBytes.Load())*time.Second/minUploadBytesPerSecond)
		if silence += silenceCheckInterval; silence >= silenceTimeout+uploadTime {
			stream.cancel(fmt.Errorf("store at %s: %w", c.connection.Target(), errStoreSilent))
		}
	})
}
