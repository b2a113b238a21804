package routing

import (
	"context"
	"sync"
	"time"
)

// WaitMeter measures how long the holder of a context waits for shards and timestamps. Concurrent calls count
// once, so the remainder of an interval is time in the holder's own code. The zero value is ready for use.
type WaitMeter struct {
	mutex                  sync.Mutex
	callCount, activeCount int
	// total excludes the wait that is in progress, which began at waitStart.
	total     time.Duration
	waitStart time.Time
}

type waitMeterKey struct{}

// WithWaitMeter returns a context whose calls to the cluster are recorded in meter.
func WithWaitMeter(ctx context.Context, meter *WaitMeter) context.Context {
	return context.WithValue(ctx, waitMeterKey{}, meter)
}

// GetWaitTime returns the time during which at least one call was in progress, and the number of calls.
func (m *WaitMeter) GetWaitTime() (waitTime time.Duration, callCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.activeCount > 0 {
		return m.total + time.Since(m.waitStart), m.callCount
	}
	return m.total, m.callCount
}

// beginWait records the start of a call in the meter of ctx. It returns that meter, or nil if ctx has none.
func beginWait(ctx context.Context) *WaitMeter {
	m, _ := ctx.Value(waitMeterKey{}).(*WaitMeter)
	if m != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.callCount++
		if m.activeCount++; m.activeCount == 1 {
			m.waitStart = time.Now()
		}
	}
	return m
}

// endWait records the end of a call. m may be nil.
func (m *WaitMeter) endWait() {
	if m != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.activeCount--; m.activeCount == 0 {
			m.total += time.Since(m.waitStart)
		}
	}
}
