// Package iobudget paces the background writes of a store by their effect on its Raft log.
// Compactions, shipped files, catch-up and rebuilds share one Budget. Receivers pull files only
// as fast as they write them, so it also paces their network traffic.
package iobudget

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
)

const (
	// delayPauseFactor is how many times as long as they have delayed the log background writes pause.
	delayPauseFactor = 4
	// maxPauseFactor bounds a pause by the duration of the write before it, so that background
	// writes have at least a third of the time.
	maxPauseFactor = 2
	// baselineSampleCount is the span of the moving average of undisturbed log syncs.
	baselineSampleCount = 8
)

// Budget is safe for concurrent use. A nil Budget delays nothing.
type Budget struct {
	// turn has an element during a write and the pause before it. Its waiters are served in order.
	turn chan struct{}

	mutex sync.Mutex
	// baseline is the mean duration of the log syncs that overlap no background write.
	baseline time.Duration
	// logDelay is by how much the overlapping ones have exceeded it, since the last pause.
	logDelay     time.Duration
	isWriting    bool
	lastEndTime  time.Time
	lastDuration time.Duration
}

// New returns a Budget that delays nothing until the log is delayed.
func New() *Budget { return &Budget{turn: make(chan struct{}, 1)} }

// RecordLogSync takes the duration of a sync of the log that has just ended.
func (b *Budget) RecordLogSync(duration time.Duration) {
	if b == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isWriting || time.Since(b.lastEndTime) < duration {
		b.logDelay += max(duration-b.baseline, 0)
	} else {
		b.baseline = cmp.Or(b.baseline, duration)
		b.baseline += (duration - b.baseline) / baselineSampleCount
	}
}

// RunWrite calls syncFile in its turn, unless ctx ends first.
func (b *Budget) RunWrite(ctx context.Context, syncFile func() error) error {
	if b == nil {
		return syncFile()
	}
	select {
	case b.turn <- struct{}{}:
		defer func() { <-b.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if rpc.Sleep(ctx, b.takePause()) != nil {
		return ctx.Err()
	}
	b.mutex.Lock()
	b.isWriting = true
	b.mutex.Unlock()
	startTime := time.Now()
	err := syncFile()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isWriting, b.lastEndTime, b.lastDuration = false, time.Now(), time.Since(startTime)
	return err
}

// takePause returns the rest of the pause after the last write. A log sync that was queued
// behind that write ends after this call, and so counts toward the next pause.
func (b *Budget) takePause() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	pause := min(delayPauseFactor*b.logDelay, maxPauseFactor*b.lastDuration)
	b.logDelay = 0
	return max(time.Until(b.lastEndTime.Add(pause)), 0)
}
