package queue

import "sync"

// LongMutex is a mutex that may be held across a message, a timer or an fsync. Under
// testing/synctest its waiters count as blocked, whereas a wait for a sync.Mutex stops
// the clock. The zero value is unlocked.
type LongMutex struct {
	mutex    sync.Mutex
	unlocked sync.Cond
	isLocked bool
}

// Lock waits until m is unlocked, and locks it.
func (m *LongMutex) Lock() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.unlocked.L == nil {
		m.unlocked.L = &m.mutex
	}
	for m.isLocked {
		m.unlocked.Wait()
	}
	m.isLocked = true
}

// Unlock unlocks m, which must be locked.
func (m *LongMutex) Unlock() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isLocked = false
	m.unlocked.Signal()
}
