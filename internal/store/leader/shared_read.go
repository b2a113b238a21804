package leader

import (
	"cmp"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/internal/process/memory"
	"github.com/cutwater/cutwater/internal/process/timeslice"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/internal/store/concurrency"
)

const (
	// An item that takes minDiskReadTime has probably waited for the disk, unless the CPU is
	// saturated. So have consecutive ones that together exceed maxCachedReadTime each by as much.
	// Their reader then starts addedReaderCount more, so three such steps give a queue depth of 64.
	minDiskReadTime   = 250 * time.Microsecond
	maxCachedReadTime = 50 * time.Microsecond
	addedReaderCount  = 3
	// A reader keeps its slot until its request has been read, so one large get would delay all small ones.
	reservedSlotDivisor = 4
	// minLargeGetKeys is where admission.Controller.LargeGetSlots applies.
	minLargeGetKeys = 64
)

// sharedRead reads independent items. It uses one goroutine while they are in memory, and more
// while they wait for the disk.
type sharedRead struct {
	itemCount int
	// slots bounds the added readers, which leave reservedSlotCount of them for other requests.
	slots             admission.ReadSlots
	reservedSlotCount int
	// No reader is added while readMemory is over its limit: each would load the same large buffers.
	readMemory *memory.Pool
	// task is copied by each reader.
	task timeslice.Task
	// readItems is called once by each reader.
	readItems func(concurrency.ClaimItem) error

	nextIndex    atomic.Int64
	addedReaders errgroup.Group
}

// run returns once all readers have.
func (r *sharedRead) run() error {
	return cmp.Or(r.runReader(), r.addedReaders.Wait())
}

func (r *sharedRead) runReader() error {
	var lastClaimTime time.Time
	var excessTime time.Duration
	task := r.task
	return r.readItems(func(index int) bool {
		if r.nextIndex.Load() != int64(index) || !r.nextIndex.CompareAndSwap(int64(index), int64(index+1)) {
			return false
		}
		if remainingCount := r.itemCount - index - 1; remainingCount > 0 {
			if !lastClaimTime.IsZero() {
				excessTime = max(excessTime+time.Since(lastClaimTime)-maxCachedReadTime, 0)
			}
			if excessTime >= minDiskReadTime-maxCachedReadTime {
				if excessTime = 0; !task.Scheduler.IsSaturated() && !r.readMemory.IsOverLimit() {
					r.addReaders(min(addedReaderCount, remainingCount))
				}
			}
			task.Yield()
			lastClaimTime = time.Now()
		}
		return true
	})
}

func (r *sharedRead) addReaders(count int) {
	for ; count > 0 && len(r.slots) < cap(r.slots)-r.reservedSlotCount && r.slots.TryAcquire(); count-- {
		r.addedReaders.Go(func() error {
			defer r.slots.Release()
			return r.runReader()
		})
	}
}

// readForStep executes the read of step, at timestamp as in ReadEngine. Each reader has a view
// of its own. Those agree, since the operation has locked the items.
func (l *Leader) readForStep(step concurrency.Step, timestamp uint64) error {
	read := sharedRead{itemCount: step.ItemCount, slots: l.set.Admission.IndexingReadSlots, readMemory: l.set.Admission.ReadMemory, readItems: func(claim concurrency.ClaimItem) error {
		return l.ReadEngine(step.Start, step.End, timestamp, func(reader *mvcc.Reader) { step.Read(reader, claim) })
	}}
	read.task.Scheduler, read.reservedSlotCount = l.set.Admission.Scheduler, cap(read.slots)/reservedSlotDivisor
	err := read.run()
	if err == nil && step.FinishRead != nil {
		step.FinishRead()
	}
	return err
}
