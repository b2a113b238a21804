package bench

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/internal/timing"
)

const (
	// A cluster is quiet once it writes less than quietBytesPerSecond for every three
	// stores for one second: no flush, compaction or garbage collection is running.
	quietBytesPerSecond = 4 << 20
	maxCompactionTime   = 5 * time.Minute
)

// settling describes the wait for the work that earlier writes cause.
type settling struct {
	// isComplete is false if the safe point did not pass the writes, or the nodes kept writing.
	isComplete bool
	// compactionTime is the part of totalTime for which the nodes kept writing after the
	// wait for the safe point.
	totalTime, compactionTime time.Duration
}

// waitUntilSettled waits until the safe point has passed all writes so far, and the
// collections and compactions that are then due have run.
func (s *session) waitUntilSettled(ctx context.Context) (result settling, err error) {
	startTime := time.Now()
	hasPassed, err := s.waitForSafePoint(ctx)
	if err != nil {
		return result, err
	}
	result.compactionTime, err = s.waitUntilQuiet(ctx)
	result.isComplete, result.totalTime = hasPassed && result.compactionTime < maxCompactionTime, time.Since(startTime)
	return result, err
}

// waitForSafePoint gives up on a cluster whose retention is longer than the options say.
func (s *session) waitForSafePoint(ctx context.Context) (hasPassed bool, err error) {
	indexed, err := s.waitForSnapshot(ctx)
	if err != nil {
		return false, err
	}
	timeout := 2*s.Cluster.Retention + timing.PinTTL
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		if status := s.readStatus(ctx); status != nil && status.Cluster.SafePoint >= indexed {
			return true, nil
		}
		if err := sleepUntil(ctx, time.Now().Add(time.Second)); err != nil {
			return false, err
		}
	}
	s.Logf("The safe point has not passed the last write within %s, so some collection is not counted; --gc-retention must be that of the cluster", timeout)
	return false, nil
}

// waitUntilQuiet returns how long the nodes kept writing, at most about maxCompactionTime.
func (s *session) waitUntilQuiet(ctx context.Context) (time.Duration, error) {
	s.readStatus(ctx)
	startTime, previous := time.Now(), s.counters.getUsage()
	for {
		elapsed := time.Since(startTime).Round(time.Second)
		if err := sleepUntil(ctx, time.Now().Add(time.Second)); err != nil {
			return 0, err
		}
		s.readStatus(ctx)
		current := s.counters.getUsage()
		if current.sumDiskTraffic().WrittenBytes-previous.sumDiskTraffic().WrittenBytes < quietBytesPerSecond*max(current.countProcesses(launcher.RoleStore)/3, 1) || elapsed >= maxCompactionTime || s.sharesProcess {
			return elapsed, nil
		}
		previous = current
	}
}
