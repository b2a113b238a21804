package observer

import (
	"context"
	"runtime"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/base/queue"
)

// defaultSlotCount is the least number of slots of a worker without Options.MemoryBytes.
const defaultSlotCount = 15

// slotPool is a FIFO semaphore that bounds the memory of a worker. It has an element for each batch in progress.
type slotPool chan struct{}

func newSlotPool(options Options) slotPool {
	// A run seldom reaches the limits of both its reads and its writes. One slot is left for the excess.
	const bytesPerTransaction = 2 * client.MaxBatchReadBytes
	switch {
	case options.Concurrency != 0:
		return make(slotPool, options.Concurrency)
	case options.MemoryBytes > 0:
		return make(slotPool, max(int(options.MemoryBytes/bytesPerTransaction)-1, 1))
	default:
		return make(slotPool, max(runtime.GOMAXPROCS(0), defaultSlotCount))
	}
}

func (p slotPool) getCapacity() int { return cap(p) }

func (p slotPool) countFree() int { return cap(p) - len(p) }

// acquireSlot returns false if ctx ends first.
func (p slotPool) acquireSlot(ctx context.Context) bool { return queue.AcquireSlot(p, ctx.Done()) }

func (p slotPool) tryAcquireSlot() bool {
	select {
	case p <- struct{}{}:
		return true
	default:
		return false
	}
}

func (p slotPool) releaseSlot() { <-p }
