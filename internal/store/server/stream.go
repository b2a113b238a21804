package server

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/internal/store/commit"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// maxStreamRequests bounds the pending requests of one client. Past it the
	// store stops reading from that client, so the calls that wait for the coordinators must not reach it.
	maxStreamRequests = 4 * leader.MaxUnconfirmedCalls
	// maxIdleGoroutines of a stream serve its usual concurrency. A new goroutine copies
	// its stack several times during its first read of the engine.
	maxIdleGoroutines = 4
)

// clientStream is the state of one Execute stream.
type clientStream struct {
	server   *Server
	openTime time.Time
	// ctx ends with the stream.
	ctx    context.Context
	cancel context.CancelFunc
	// sendSlot is held during each call of send.
	sendSlot  chan struct{}
	send      func(*pb.ResponseBatch) error
	tasks     sync.WaitGroup
	pool      *queue.GoroutinePool
	responses *queue.Queue[*pb.Response]
	// sentSignal is signalled after pendingCount has decreased.
	pendingCount atomic.Int64
	sentSignal   chan struct{}
	budget       *admission.StreamBudget
	keepAlive    *keepAliveTimer
	// isReceiving is set if bytes have arrived since the last whole batch or keep-alive.
	isReceiving atomic.Bool
}

// Execute implements pb.StoreServer.
func (s *Server) Execute(transport grpc.BidiStreamingServer[pb.RequestBatch, pb.ResponseBatch]) error {
	ctx, cancel := context.WithCancel(transport.Context())
	stream := &clientStream{server: s, openTime: time.Now(), budget: s.Admission.OpenStreamBudget(), ctx: ctx, cancel: cancel, responses: queue.New[*pb.Response](), sentSignal: make(chan struct{}, 1)}
	stream.send, stream.sendSlot = transport.Send, make(chan struct{}, 1)
	stream.pool = queue.NewGoroutinePool(ctx, maxIdleGoroutines)
	stream.keepAlive = newKeepAliveTimer(func() bool { return stream.isReceiving.Load() || stream.pendingCount.Load() > 0 })
	// On a slow link, the upload of one batch must not reach the client's idle timeout.
	rpc.ObserveReceivedBytes(ctx, func() {
		stream.isReceiving.Store(true)
		stream.keepAlive.start()
	})
	defer s.Leaders.WatchNewLeaders(stream.announceLeader)()
	defer stream.budget.Close()
	defer stream.tasks.Wait()
	defer cancel()
	stream.tasks.Go(func() {
		defer cancel()
		stream.runSender()
	})
	for {
		batch, err := transport.Recv()
		if err != nil {
			return err
		}
		stream.isReceiving.Store(false)
		// The address may have passed from a store of the client's cluster to this one.
		if batch.ClusterId != 0 && batch.ClusterId != s.ClusterID {
			return fmt.Errorf("requests for cluster %x reached store %q of cluster %x", batch.ClusterId, s.StoreName, s.ClusterID)
		}
		s.Router.RecordSenderTimestamp(batch)
		for requests := range slices.Chunk(batch.Requests, commit.MaxChangesPerEntry) {
			for stream.pendingCount.Load()+int64(len(requests)) > maxStreamRequests {
				select {
				case <-stream.sentSignal:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
			stream.pendingCount.Add(int64(len(requests)))
			stream.keepAlive.start()
			stream.scheduleRequests(stream.refuseUnknownHistory(batch.HistoryStartTimestamp, requests))
		}
	}
}

// refuseUnknownHistory answers the requests that fail CheckSenderHistory, and returns the others.
func (s *clientStream) refuseUnknownHistory(historyStart uint64, requests []*pb.Request) []*pb.Request {
	return slices.DeleteFunc(requests, func(request *pb.Request) bool {
		failure := s.server.Router.CheckSenderHistory(historyStart, request)
		if failure != nil {
			s.responses.Push(&pb.Response{Id: request.Id, Failure: s.server.newFailure(request.Start, failure)})
		}
		return failure != nil
	})
}

// StartTask runs task concurrently. Execute waits for it.
func (s *clientStream) StartTask(task func()) {
	s.tasks.Add(1)
	s.pool.StartTask(func() {
		defer s.tasks.Done()
		task()
	})
}

// runSender runs until the stream fails. It begins with an empty message, which tells a
// client that had lost the store that it is back.
func (s *clientStream) runSender() {
	for err := s.sendInTurn(nil); err == nil; {
		select {
		case <-s.ctx.Done():
			return
		case <-s.keepAlive.timer.C:
			if s.isReceiving.Swap(false) || s.pendingCount.Load() > 0 {
				err = s.sendInTurn(nil)
			} else {
				s.keepAlive.restart()
			}
		case <-s.responses.Ready():
			if pending := s.responses.Take(); len(pending) > 0 {
				err = s.sendInTurn(pending)
			}
		}
	}
}

func (s *clientStream) sendInTurn(responses []*pb.Response) error {
	if !queue.AcquireSlot(s.sendSlot, s.ctx.Done()) {
		return s.ctx.Err()
	}
	return s.sendAndReleaseSlot(responses)
}

// sendOrEnqueue saves the wake-up of runSender if that is idle, and may then block.
func (s *clientStream) sendOrEnqueue(response *pb.Response) {
	select {
	case s.sendSlot <- struct{}{}:
		if s.sendAndReleaseSlot([]*pb.Response{response}) != nil {
			s.cancel()
		}
	default:
		s.responses.Push(response)
	}
}

// sendAndReleaseSlot sends an empty message if pending is empty.
func (s *clientStream) sendAndReleaseSlot(pending []*pb.Response) (err error) {
	defer func() {
		s.keepAlive.restart()
		<-s.sendSlot
	}()
	if len(pending) == 0 {
		return s.send(&pb.ResponseBatch{})
	}
	for len(pending) > 0 && err == nil {
		count := queue.CountPrefix(pending, rpc.MaxBatchBytes, (*pb.Response).SizeVT)
		if count == 1 {
			pending[0] = s.prepareUnbatchedResponse(pending[0], s.send)
		}
		err = s.send(s.server.newResponseBatch(pending[:count]))
		s.budget.ReleaseResponses(pending[:count])
		pending = pending[count:]
		s.pendingCount.Add(-int64(count))
		queue.Signal(s.sentSignal)
	}
	return err
}
