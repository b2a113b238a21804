package admission

import (
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

// The size of a read is unknown until it has run. So a store bounds the reads that run
// at once, and discards a large response while too many others wait to be sent.
const (
	// maxEngineReads applies under the default memory budget.
	maxEngineReads = 64
	// minIndexingReads applies under any budget, since other limits bound the memory of claims and writes.
	minIndexingReads = 32
	// readsPerLargeGet leaves slots to small reads even while the added readers of gets have three quarters.
	readsPerLargeGet = 8
	// MaxUnsentBytes bounds the large responses of all streams, under that budget.
	MaxUnsentBytes = 256 << 20
	// maxReadBufferBytes is the limit of Controller.ReadMemory, under that budget.
	maxReadBufferBytes = 256 << 20
	// maxReadRequestBytes bounds the large read requests that are waiting or running, under that
	// budget. The last one may exceed it, so that any size is admitted.
	maxReadRequestBytes = 128 << 20
	// minCountedBytes exempts small requests and responses, whose number a stream bounds.
	minCountedBytes = 64 << 10
	// RetryDelay passes before the client is told to repeat a discarded read or write.
	RetryDelay = 100 * time.Millisecond
)

// GetCountedBytes returns the size with which response counts, which is zero for a small one.
func GetCountedBytes(response *pb.ReadResponse) int64 {
	if byteCount := response.SizeVT(); byteCount >= minCountedBytes {
		return int64(byteCount)
	}
	return 0
}

// AdmitRead counts request until release is called. If it is not admitted, the client must repeat it
// after RetryDelay. Queries and indexing each have the limit, so that neither delays the other.
func (c *Controller) AdmitRead(request *pb.ReadRequest) (release func(), isAdmitted bool) {
	byteCount, total := int64(request.SizeVT()), &c.queryRequestBytes
	if byteCount < minCountedBytes {
		return func() {}, true
	} else if request.IsIndexing {
		total = &c.indexingRequestBytes
	}
	if total.Add(byteCount)-byteCount >= c.MemoryBudget.Scale(maxReadRequestBytes) {
		total.Add(-byteCount)
		return nil, false
	}
	return func() { total.Add(-byteCount) }, true
}

// ReadSlots is a semaphore of reads of the engine.
type ReadSlots chan struct{}

// Acquire waits until a read may start.
func (s ReadSlots) Acquire() { s <- struct{}{} }

// TryAcquire is Acquire, but returns false instead of waiting.
func (s ReadSlots) TryAcquire() bool {
	select {
	case s <- struct{}{}:
		return true
	default:
		return false
	}
}

// Release undoes Acquire.
func (s ReadSlots) Release() { <-s }

// GetUnsentBytes returns the size of the large responses of all streams.
func (c *Controller) GetUnsentBytes() int64 { return c.unsentBytes.Load() }

// StreamBudget counts the large responses of one client stream.
type StreamBudget struct {
	controller *Controller
	// unsentBytes is the size of those that wait to be sent.
	unsentBytes atomic.Int64
	// heldBytes is the size of those that wait for the client to fetch them.
	heldBytes atomic.Int64
}

// OpenStreamBudget returns a budget that must be closed.
func (c *Controller) OpenStreamBudget() *StreamBudget { return &StreamBudget{controller: c} }

// Close releases the responses that the stream has not sent.
func (s *StreamBudget) Close() { s.controller.unsentBytes.Add(-s.unsentBytes.Load()) }

// AdmitResponse counts response as unsent, unless it must be discarded. Each stream may
// have one large response, so that a client that has stalled does not stop the others.
func (s *StreamBudget) AdmitResponse(response *pb.ReadResponse) bool {
	byteCount := GetCountedBytes(response)
	if byteCount == 0 {
		return true
	}
	if s.unsentBytes.Load()+s.heldBytes.Load() > 0 && s.controller.unsentBytes.Load() >= s.controller.MemoryBudget.Scale(MaxUnsentBytes) {
		return false
	}
	s.addUnsentBytes(byteCount)
	return true
}

func (s *StreamBudget) addUnsentBytes(byteCount int64) {
	s.unsentBytes.Add(byteCount)
	s.controller.unsentBytes.Add(byteCount)
}

// ReleaseResponses is called once responses have been passed to the transport.
func (s *StreamBudget) ReleaseResponses(responses []*pb.Response) {
	if s.unsentBytes.Load() > 0 {
		for _, response := range responses {
			s.addUnsentBytes(-GetCountedBytes(response.Read))
		}
	}
	clear(responses)
}

// HoldBytes counts byteCount of the admitted responses as held, until release. The store's total stays.
func (s *StreamBudget) HoldBytes(byteCount int64) (release func()) {
	s.heldBytes.Add(byteCount)
	s.unsentBytes.Add(-byteCount)
	return func() {
		s.heldBytes.Add(-byteCount)
		s.controller.unsentBytes.Add(-byteCount)
	}
}
