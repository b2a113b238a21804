package routing

import (
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// With fewer than minHoldingStoreCount stores, a transaction has too few messages to be worth holding.
	minHoldingStoreCount = 9
	// A write to defaultMinPacedRequestCount shards is always paced. It would otherwise cost an entry, three fsyncs
	// and a registration in each of their stores, and wait for the slowest of them anyway.
	defaultMinPacedRequestCount = 64
	// A request above maxHeldRequestBytes costs more than its message, and its store needs the time to evaluate it.
	maxHeldRequestBytes = 32 << 10
)

// A store holds a paced write until its next tick, so sending it early gains nothing. The router
// holds it until pacing.Schedule.GetSendDelay has passed, and the concurrent transactions of
// a worker then share one message to each store.

// mayHoldRequest excludes decisions, for which all shards of a transaction wait, and conditional
// writes, which a gateway already sends once a round.
func (r *Router) mayHoldRequest(request *pb.Request, byteCount int) bool {
	switch request.Body.(type) {
	case *pb.Request_Prewrite, *pb.Request_Resolve, *pb.Request_FinishClaim:
		return request.IsPaced && byteCount <= maxHeldRequestBytes && len(r.GetDirectory().Stores) >= minHoldingStoreCount
	default:
		return false
	}
}

// holdingStreams has the streams with held requests. They share one timer.
type holdingStreams struct {
	mutex   sync.Mutex
	streams []*storeStream
}

// scheduleSend wakes the sender of stream at the next instant for held requests.
func (r *Router) scheduleSend(stream *storeStream) {
	h := &r.holdingStreams
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.streams == nil {
		time.AfterFunc(r.GetSchedule().GetSendDelay(time.Now()), h.wakeSenders)
	}
	h.streams = append(h.streams, stream)
}

func (h *holdingStreams) wakeSenders() {
	h.mutex.Lock()
	streams := h.streams
	h.streams = nil
	h.mutex.Unlock()
	for _, stream := range streams {
		queue.Signal(stream.sendSignal)
	}
}
