package iobudget

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	writeDuration   = 20 * time.Millisecond
	logSyncDuration = time.Millisecond
	testDuration    = 10 * time.Second
)

// runWriters returns the share of the time that each of two background writers has had, and the
// share for which the log has waited for them.
func runWriters(logInterval time.Duration, queueDepth int) (writerShares [2]float64, logDelayShare float64) {
	ctx, cancel := context.WithTimeout(context.Background(), testDuration)
	defer cancel()
	budget, diskQueue := New(), make(chan struct{}, queueDepth)
	occupyDisk := func(duration time.Duration) {
		diskQueue <- struct{}{}
		time.Sleep(duration)
		<-diskQueue
	}
	budget.RecordLogSync(logSyncDuration)
	var writers sync.WaitGroup
	for index := range writerShares {
		writers.Go(func() {
			for budget.RunWrite(ctx, func() error { occupyDisk(writeDuration); return ctx.Err() }) == nil {
				writerShares[index] += writeDuration.Seconds() / testDuration.Seconds()
			}
		})
	}
	for ctx.Err() == nil {
		time.Sleep(logInterval)
		startTime := time.Now()
		occupyDisk(logSyncDuration)
		budget.RecordLogSync(time.Since(startTime))
		logDelayShare += (time.Since(startTime) - logSyncDuration).Seconds() / testDuration.Seconds()
	}
	writers.Wait()
	return writerShares, logDelayShare
}

func TestBackgroundShareFollowsDelayOfLog(t *testing.T) {
	for name, test := range map[string]struct {
		logInterval                time.Duration
		queueDepth                 int
		minShare, maxLogDelayShare float64
	}{
		"parallel disk":    {time.Millisecond, 2, 0.99, 0},
		"occasional syncs": {150 * time.Millisecond, 1, 0.7, 0.1},
		"continuous syncs": {0, 1, 0.32, 0.35},
	} {
		synctest.Test(t, func(t *testing.T) {
			shares, logDelayShare := runWriters(test.logInterval, test.queueDepth)
			t.Log(name, shares, logDelayShare)
			require.GreaterOrEqual(t, min(shares[0], shares[1]), test.minShare/2, name)
			require.LessOrEqual(t, logDelayShare, test.maxLogDelayShare, name)
		})
	}
}
