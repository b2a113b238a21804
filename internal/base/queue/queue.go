// Package queue provides the batching queue behind every group commit and
// coalesced send: many producers push, and one consumer takes all at once.
package queue

import "sync"

// Queue is a multi-producer, single-consumer queue. Push never blocks, so the
// producers must bound what they have outstanding.
type Queue[T any] struct {
	mutex sync.Mutex
	items []T
	spare []T
	ready chan struct{}
}

// New returns an empty queue.
func New[T any]() *Queue[T] {
	return &Queue[T]{ready: make(chan struct{}, 1)}
}

// Push appends items, which the consumer will take together.
func (q *Queue[T]) Push(items ...T) {
	q.mutex.Lock()
	wasEmpty := len(q.items) == 0
	q.items = append(q.items, items...)
	q.mutex.Unlock()
	if wasEmpty {
		Signal(q.ready)
	}
}

// Ready returns a channel that receives a value after a Push to an empty queue.
func (q *Queue[T]) Ready() <-chan struct{} { return q.ready }

// Take removes and returns all items. The slice is valid until the next Take.
func (q *Queue[T]) Take() []T {
	clear(q.spare)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items, q.spare = q.spare[:0], q.items
	return q.spare
}

// Signal sends on a channel of capacity one, unless a signal is already pending.
func Signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// AcquireSlot takes a slot of a semaphore, unless cancelled is closed first.
func AcquireSlot(slots chan<- struct{}, cancelled <-chan struct{}) bool {
	select {
	case slots <- struct{}{}:
		return true
	case <-cancelled:
		return false
	}
}

// CountPrefix returns how many of the first items have sizes that sum to at
// most maxBytes, but at least one.
func CountPrefix[T any](items []T, maxBytes int, getSize func(T) int) int {
	for index, item := range items {
		if maxBytes -= getSize(item); maxBytes < 0 {
			return max(index, 1)
		}
	}
	return len(items)
}
