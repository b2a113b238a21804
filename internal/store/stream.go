package store

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/internal/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// waitTimeout is how long a request waits for a lock, or for rows to claim,
	// before the client has to ask again. It makes cancellation unnecessary.
	waitTimeout = time.Second
	// maxStreamRequests bounds the unanswered requests of one client. Past it the
	// store stops reading from that client.
	maxStreamRequests = 16 << 10
	// maxPrewriteBytes bounds the prewrites that a store is serving at once, under the
	// default memory budget. The last one may exceed it, so that any size is admitted.
	maxPrewriteBytes  = 256 << 20
	keepAliveInterval = timing.StreamKeepAliveInterval

	// A larger prewrite or get has a goroutine of its own.
	maxSharedPrewriteBytes = 2 << 10
	maxSharedKeyCount      = 8
	// maxSharedGetCount bounds the gets of one goroutine, since each may read the disk.
	maxSharedGetCount = 32
	// maxIdleGoroutines of a stream serve its usual concurrency. A new goroutine copies
	// its stack several times during its first read of the engine.
	maxIdleGoroutines = 4
)

// call is one request being served.
type call struct {
	*pb.Request
	*clientStream
	// deadline is when a waiting request is answered with errPending.
	deadline time.Time
	// isInline is set while an operation runs on the goroutine that reads the stream.
	isInline bool
	// detach, if set, moves the calls that wait for this one's goroutine to another.
	detach func()
	// confirm is leader.confirm. Gets that arrived together share its result.
	confirm func() error
}

// clientStream is the state of one Execute stream.
type clientStream struct {
	store *store
	// ctx ends with the stream.
	ctx       context.Context
	tasks     sync.WaitGroup
	pool      *queue.GoroutinePool
	responses *queue.Queue[*pb.Response]
	// sentSignal is signalled after unansweredCount has decreased.
	unansweredCount atomic.Int64
	sentSignal      chan struct{}
	// unsentBytes is the size of the large responses to reads that wait to be sent.
	unsentBytes atomic.Int64
	// heldBytes is the size of those that wait for the client to fetch them.
	heldBytes atomic.Int64
	// keepAliveTimer runs only while isTimerArmed is set, so an idle stream costs nothing.
	keepAliveTimer *time.Timer
	isTimerArmed   atomic.Bool
	// isReceiving is set if bytes have arrived since the last whole batch or keep-alive.
	isReceiving atomic.Bool
}

// Execute implements pb.StoreServer.
func (s *store) Execute(transport grpc.BidiStreamingServer[pb.RequestBatch, pb.ResponseBatch]) error {
	ctx, cancel := context.WithCancel(transport.Context())
	stream := &clientStream{store: s, ctx: ctx, responses: queue.New[*pb.Response](), sentSignal: make(chan struct{}, 1)}
	stream.pool = queue.NewGoroutinePool(ctx, maxIdleGoroutines)
	stream.keepAliveTimer = time.NewTimer(keepAliveInterval)
	// On a slow link, the client must not take the upload of one batch for silence.
	rpc.ObserveReceivedBytes(ctx, func() {
		stream.isReceiving.Store(true)
		stream.armKeepAlive()
	})
	defer func() { s.unsentBytes.Add(-stream.unsentBytes.Load()) }()
	defer stream.tasks.Wait()
	defer cancel()
	stream.tasks.Go(func() {
		defer cancel()
		stream.sendResponses(transport)
	})
	for {
		batch, err := transport.Recv()
		if err != nil {
			return err
		}
		stream.isReceiving.Store(false)
		// The address may have passed from a store of the client's cluster to this one.
		if batch.ClusterId != 0 && batch.ClusterId != s.GetClusterID() {
			return fmt.Errorf("requests for cluster %x reached store %q of cluster %x", batch.ClusterId, s.Name, s.GetClusterID())
		}
		s.router.RecordHistoryStart(batch.HistoryStartTimestamp)
		for requests := range slices.Chunk(batch.Requests, maxChangesPerEntry) {
			for stream.unansweredCount.Load()+int64(len(requests)) > maxStreamRequests {
				select {
				case <-stream.sentSignal:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
			stream.unansweredCount.Add(int64(len(requests)))
			stream.armKeepAlive()
			stream.dispatchRequests(requests)
		}
	}
}

// dispatchRequests evaluates small writes itself, and starts one goroutine for the
// small gets of each shard. Any other request has a goroutine of its own, and so has
// one that must wait: it delays no other.
func (s *clientStream) dispatchRequests(requests []*pb.Request) {
	deadline := time.Now().Add(waitTimeout)
	defer s.store.startProposals()
	writes, gets := map[*leader][]call{}, map[*leader][]call{}
	for _, request := range requests {
		c := call{Request: request, clientStream: s, deadline: deadline}
		if c.deferLargePrewrite() {
			continue
		}
		if byteCount := c.countWriteBytes(); byteCount > 0 && s.store.prewriteBytes.Add(byteCount)-byteCount >= s.store.MemoryBudget.Scale(maxPrewriteBytes) {
			c.respond(nil, errPending)
			continue
		}
		switch l := s.store.findLeader(request); {
		case l != nil && l.isReady() && isSmallWrite(request):
			writes[l] = append(writes[l], c)
		case l != nil && isSmallGet(request):
			gets[l] = append(gets[l], c)
		default:
			c.start(l)
		}
	}
	for l, calls := range writes {
		l.runWrites(calls)
	}
	for l, calls := range gets {
		for chunk := range slices.Chunk(calls, maxSharedGetCount) {
			s.startTask(func() { l.runGets(chunk) })
		}
	}
}

// startTask runs task concurrently. Execute waits for it.
func (s *clientStream) startTask(task func()) {
	s.tasks.Add(1)
	s.pool.StartTask(func() {
		defer s.tasks.Done()
		task()
	})
}

func isSmallWrite(request *pb.Request) bool {
	return isOperation(request) && len(request.GetPrewrite().GetRows()) <= maxSharedPrewriteBytes
}

func isSmallGet(request *pb.Request) bool {
	keyCount := len(request.GetRead().GetKeys())
	return keyCount > 0 && keyCount <= maxSharedKeyCount
}

// runWrites evaluates small writes without those of another stream in between. Streams
// that interleave on a hot shard pass its mutex and its indexes from core to core.
func (l *leader) runWrites(calls []call) {
	l.writeBatchMutex.Lock()
	defer l.writeBatchMutex.Unlock()
	for _, c := range calls {
		c.isInline = true
		l.serveOperation(c)
	}
}

// runGets serves gets that have all arrived, with one confirmation of leadership.
// Those that need none go first, so that they never wait for a quorum.
func (l *leader) runGets(calls []call) {
	stable := l.getStableTimestamp()
	confirm := sync.OnceValue(l.confirmWithWrites)
	ordered := make([]call, 0, len(calls))
	for _, isAboveStable := range [...]bool{false, true} {
		for _, c := range calls {
			if read := c.GetRead(); isAboveStable == (max(read.Timestamp, read.MinTimestamp, read.PreferredTimestamp) > stable) {
				c.confirm = confirm
				ordered = append(ordered, c)
			}
		}
	}
	l.runInOrder(ordered)
}

// runInOrder runs calls on one goroutine, until one of them has to wait. The rest then
// go on in a new one.
func (l *leader) runInOrder(calls []call) {
	detach := func() {
		if rest := calls; len(rest) > 0 {
			calls = nil
			rest[0].startTask(func() { l.runInOrder(rest) })
		}
	}
	for len(calls) > 0 {
		c := calls[0]
		calls, c.detach = calls[1:], detach
		c.run(l)
	}
}

// prepareToWait must precede a wait, so that it delays no other call.
func (c call) prepareToWait() {
	if c.detach != nil {
		c.detach()
	}
}

// start runs the call on a goroutine of its own. l is the result of findLeader.
func (c call) start(l *leader) {
	c.confirm = l.confirm
	c.startTask(func() { c.run(l) })
}

func (c call) run(l *leader) {
	if l != nil && isOperation(c.Request) {
		l.serveOperation(c)
		return
	}
	if l != nil && c.GetConditionalWrite() != nil {
		l.serveConditionalWrite(c)
		return
	}
	response := &pb.Response{}
	c.respond(response, c.store.serve(c, l, response))
}

func (c call) countWriteBytes() int64 {
	return int64(len(c.GetPrewrite().GetRows()) + len(c.GetConditionalWrite().GetRows()))
}

// respond answers the call, with a failure if err is not nil. It is called once.
func (c call) respond(response *pb.Response, err error) {
	if byteCount := c.countWriteBytes(); byteCount > 0 {
		c.store.prewriteBytes.Add(-byteCount)
	}
	if err != nil {
		response = &pb.Response{Failure: c.store.newFailure(c.Start, err)}
	} else if c.GetRead() != nil {
		response = c.holdIfLarge(response)
	}
	c.sampleLatency()
	response.Id = c.Id
	c.responses.Push(response)
}

func (s *clientStream) armKeepAlive() {
	if s.isTimerArmed.CompareAndSwap(false, true) {
		s.keepAliveTimer.Reset(keepAliveInterval)
	}
}

// sendResponses runs until the stream fails. Its first message is empty, and tells a
// client that had lost the store that it is back.
func (s *clientStream) sendResponses(transport grpc.BidiStreamingServer[pb.RequestBatch, pb.ResponseBatch]) {
	for err := transport.Send(&pb.ResponseBatch{}); err == nil; {
		select {
		case <-s.ctx.Done():
			return
		case <-s.keepAliveTimer.C:
			if s.isTimerArmed.Store(false); s.isReceiving.Swap(false) || s.unansweredCount.Load() > 0 {
				s.armKeepAlive()
				err = transport.Send(&pb.ResponseBatch{})
			}
		case <-s.responses.Ready():
			for pending := s.responses.Take(); len(pending) > 0 && err == nil; {
				count := queue.CountPrefix(pending, rpc.MaxBatchBytes, (*pb.Response).SizeVT)
				if count == 1 {
					pending[0] = s.prepareLoneResponse(pending[0], transport.Send)
				}
				err = transport.Send(&pb.ResponseBatch{Responses: pending[:count], HistoryStartTimestamp: s.store.router.GetHistoryStart()})
				s.releaseResponses(pending[:count])
				pending = pending[count:]
				s.unansweredCount.Add(-int64(count))
				queue.Signal(s.sentSignal)
			}
		}
	}
}
