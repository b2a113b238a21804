package store

import (
	"errors"
	"sync"
)

// latchTable orders the operations on the primary row of one transaction. A latch is
// held until the operation's command is applied. Other transactions on that row are
// not delayed. The zero value is empty.
type latchTable struct {
	mutex sync.Mutex
	// held has an entry for each latch, by start timestamp. Its channel is nil until a
	// second operation waits, and is closed on release.
	held map[uint64]chan struct{}
}

// acquire fails, with errMustWait, only if c is shared.
func (t *latchTable) acquire(c call, startTimestamp uint64) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.held == nil {
		t.held = map[uint64]chan struct{}{}
	}
	for {
		released, isHeld := t.held[startTimestamp]
		switch {
		case !isHeld:
			t.held[startTimestamp] = nil
			return nil
		case c.isShared:
			return errMustWait
		case released == nil:
			released = make(chan struct{})
			t.held[startTimestamp] = released
		}
		t.mutex.Unlock()
		<-released
		t.mutex.Lock()
	}
}

func (t *latchTable) release(startTimestamp uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if released := t.held[startTimestamp]; released != nil {
		close(released)
	}
	delete(t.held, startTimestamp)
}

// releaseUnlessSubmitted ends an operation that returns err. One that has submitted
// a change releases its latch in the change's onDone.
func (t *latchTable) releaseUnlessSubmitted(startTimestamp uint64, err error) {
	if !errors.Is(err, errSubmitted) {
		t.release(startTimestamp)
	}
}
