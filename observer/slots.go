package observer

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/base/queue"
)

const (
	// minSlotLimit keeps a worker claiming, computing and committing at the same time.
	minSlotLimit = 4
	// defaultSlotCount bounds a burst, and a worker without Options.MemoryBytes.
	defaultSlotCount = 15
	// targetBatchTime keeps the locks of a batch below the age at which stores check their owner.
	// Beyond it, further batches would only queue, while no other worker can claim their rows.
	targetBatchTime = 1500 * time.Millisecond
	// maxUncongestedCommitTime leaves half of that for Observe and the release of the locks.
	maxUncongestedCommitTime = targetBatchTime / 2
)

// slotPool is a FIFO semaphore for the batches in progress. Memory bounds its capacity. Within
// that, its limit is a congestion window: the full batches that commit within targetBatchTime. By
// Little's law, it grows while a batch takes less than that time, and shrinks otherwise.
type slotPool struct {
	// tokens has an element for each batch in progress, and withheldCount more.
	tokens   chan struct{}
	minLimit int

	mutex                sync.Mutex
	limit, withheldCount int
	// window is as of windowTime, and decays with the time constant targetBatchTime.
	window     float64
	windowTime time.Time
}

func newSlotPool(options Options) *slotPool {
	// A run seldom reaches the limits of both its reads and its writes. One slot is left for the excess.
	const bytesPerTransaction = 2 * client.MaxBatchReadBytes
	capacity := max(runtime.GOMAXPROCS(0), defaultSlotCount)
	if options.Concurrency != 0 {
		capacity = options.Concurrency
	} else if options.MemoryBytes > 0 {
		capacity = max(int(options.MemoryBytes/bytesPerTransaction)-1, 1)
	}
	p := &slotPool{tokens: make(chan struct{}, capacity), minLimit: cmp.Or(options.Concurrency, minSlotLimit)}
	p.limit = min(p.minLimit, capacity)
	p.applyLimit()
	return p
}

func (p *slotPool) getCapacity() int { return cap(p.tokens) }

func (p *slotPool) countFree() int { return cap(p.tokens) - len(p.tokens) }

func (p *slotPool) getLimit() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.limit
}

// acquireSlot returns false if ctx ends first.
func (p *slotPool) acquireSlot(ctx context.Context) bool {
	return queue.AcquireSlot(p.tokens, ctx.Done())
}

func (p *slotPool) tryAcquireSlot() bool {
	select {
	case p.tokens <- struct{}{}:
		return true
	default:
		return false
	}
}

func (p *slotPool) releaseSlot() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.withheldCount++
	p.applyLimit()
}

// commitSample describes a transaction that has committed.
type commitSample struct {
	// fillRatio is its share of the rows of a full batch.
	fillRatio               float64
	observeTime, commitTime time.Duration
}

func (s commitSample) isObserverBound() bool { return s.observeTime > 2*s.commitTime }

// getBurstLimit returns how many batches could start at once without queueing. It lets a worker
// follow a load step before its window has grown.
func (s commitSample) getBurstLimit() int {
	if s.isObserverBound() {
		return runtime.GOMAXPROCS(0)
	}
	if s.commitTime > maxUncongestedCommitTime {
		return 0
	}
	// The calls of Observe may share one core.
	return int(min(s.fillRatio*targetBatchTime.Seconds()/s.observeTime.Seconds(), defaultSlotCount))
}

func (p *slotPool) recordCommit(sample commitSample) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.window, p.windowTime = p.window*math.Exp(-time.Since(p.windowTime).Seconds()/targetBatchTime.Seconds())+sample.fillRatio, time.Now()
	p.limit = min(max(int(p.window), sample.getBurstLimit(), p.minLimit), cap(p.tokens))
	p.applyLimit()
}

// applyLimit withholds the free tokens above the limit, and returns all others. The caller holds the mutex.
func (p *slotPool) applyLimit() {
	for ; p.withheldCount > cap(p.tokens)-p.limit; p.withheldCount-- {
		<-p.tokens
	}
	for p.withheldCount < cap(p.tokens)-p.limit && p.tryAcquireSlot() {
		p.withheldCount++
	}
}
