package transport

import (
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// maxTrackedFlushCount bounds the memory for a peer that acknowledges nothing. Only
	// the oldest flush counts, so omitting later ones loses little.
	maxTrackedFlushCount = 1024
	// appendIdleTimeout is how long after its last append a link is measured. An append
	// that a reset has lost is acknowledged only together with a later one.
	appendIdleTimeout = 2 * time.Second
)

// delivery measures the link to one peer, from fields of the batches that the two
// exchange anyway. It compares no clocks, and is independent of the peer's disk. It is
// safe for concurrent use.
type delivery struct {
	mutex sync.Mutex
	// hasReceived and receivedFlushID are for the next batch to the peer.
	hasReceived     bool
	receivedFlushID uint64
	// flushes have appends that the peer has not received, the oldest first.
	flushes       []flush
	lastFlushTime time.Time
	// delaySum and delayCount are the samples since the last takeMeanDelay.
	delaySum   time.Duration
	delayCount int64
}

// flush is the appends that one iteration of the event loop has queued for a peer.
type flush struct {
	id   uint64
	time time.Time
}

func (d *delivery) recordFlush(id uint64, now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now.Sub(d.lastFlushTime) > appendIdleTimeout {
		d.flushes = d.flushes[:0]
	}
	if d.lastFlushTime = now; len(d.flushes) < maxTrackedFlushCount {
		d.flushes = append(d.flushes, flush{id, now})
	}
}

// addAcknowledgement completes a batch to the peer.
func (d *delivery) addAcknowledgement(batch *pb.RaftBatch) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	batch.HasReceived, batch.ReceivedFlushId, d.hasReceived = d.hasReceived, d.receivedFlushID, false
}

// recordReceipt takes a batch from the peer. The age of the oldest flush that it does not
// acknowledge is a lower bound on the round trip of appends.
func (d *delivery) recordReceipt(batch *pb.RaftBatch, now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.hasReceived = true
	for _, message := range batch.Messages {
		if message.FlushId != 0 {
			d.receivedFlushID = message.FlushId
		}
	}
	d.flushes = slices.DeleteFunc(d.flushes, func(f flush) bool { return f.id <= batch.ReceivedFlushId })
	if now.Sub(d.lastFlushTime) <= appendIdleTimeout {
		if d.delayCount++; len(d.flushes) > 0 {
			d.delaySum += now.Sub(d.flushes[0].time)
		}
	}
}

func (d *delivery) takeMeanDelay() (delay time.Duration, isMeasured bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delay, isMeasured = d.delaySum/time.Duration(max(d.delayCount, 1)), d.delayCount > 0
	d.delaySum, d.delayCount = 0, 0
	return delay, isMeasured
}

func (t *Transport) getDelivery(nodeID uint64) *delivery {
	value, isKnown := t.deliveries.Load(nodeID)
	if !isKnown {
		value, _ = t.deliveries.LoadOrStore(nodeID, &delivery{})
	}
	return value.(*delivery)
}

// RecordReceipt notes the arrival of batch, for the measurement of the links.
func (t *Transport) RecordReceipt(batch *pb.RaftBatch) {
	t.getDelivery(batch.FromNodeId).recordReceipt(batch, time.Now())
}

// TakeAppendDelays returns, by node ID and in microseconds, how long appends have been
// on their way to each peer, on average since the last call. It omits the peers that
// were sent none.
func (t *Transport) TakeAppendDelays() map[uint64]int64 {
	delays := map[uint64]int64{}
	for nodeID, value := range t.deliveries.Range {
		if delay, isMeasured := value.(*delivery).takeMeanDelay(); isMeasured {
			delays[nodeID.(uint64)] = delay.Microseconds()
		}
	}
	return delays
}
