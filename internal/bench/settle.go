package bench

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/internal/protocol/timing"
)

const (
	// A cluster is quiet once it writes less than quietBytesPerSecond for every three
	// stores in each of quietSecondCount seconds: no flush, compaction or garbage collection is
	// running, and the stores have measured their files since the last one.
	quietBytesPerSecond = 4 << 20
	quietSecondCount    = 3
	maxCompactionTime   = 5 * time.Minute
)

// settling describes the wait for the work that earlier writes cause.
type settling struct {
	// isComplete is false if the safe point did not pass the writes, or the nodes kept writing.
	isComplete bool
	// compactionTime is the part of totalTime for which the nodes kept writing after the
	// wait for the safe point.
	totalTime, compactionTime time.Duration
	// disks has a sample for each second of the wait.
	disks []DiskSample
}

func (s *settling) recordDisks(status *api.StatusResponse) {
	if status != nil {
		s.disks = append(s.disks, summarizeDisks(status.Cluster, 0))
	}
}

// waitUntilSettled waits until the safe point has passed all writes so far, and the
// collections and compactions that are then due have run.
func (s *session) waitUntilSettled(ctx context.Context) (result settling, err error) {
	startTime := time.Now()
	hasPassed, err := s.waitForSafePoint(ctx, result.recordDisks)
	if err != nil {
		return result, err
	}
	result.compactionTime, err = s.waitUntilQuiet(ctx, result.recordDisks)
	result.isComplete, result.totalTime = hasPassed && result.compactionTime < maxCompactionTime, time.Since(startTime)
	return result, err
}

// waitForSafePoint gives up on a cluster whose retention is longer than the options say.
func (s *session) waitForSafePoint(ctx context.Context, onStatus func(*api.StatusResponse)) (hasPassed bool, err error) {
	indexed, err := s.waitForSnapshot(ctx)
	if err != nil {
		return false, err
	}
	timeout := 2*s.Cluster.Retention + timing.PinTTL
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		status := s.readStatus(ctx)
		if onStatus(status); status != nil && status.Cluster.SafePoint >= indexed {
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
func (s *session) waitUntilQuiet(ctx context.Context, onStatus func(*api.StatusResponse)) (time.Duration, error) {
	s.readStatus(ctx)
	startTime, previous := time.Now(), s.counters.getUsage()
	var writingTime time.Duration
	for quietCount := 0; quietCount < quietSecondCount && writingTime < maxCompactionTime; {
		if err := sleepUntil(ctx, time.Now().Add(time.Second)); err != nil {
			return 0, err
		}
		if onStatus(s.readStatus(ctx)); s.sharesProcess {
			break
		}
		current := s.counters.getUsage()
		if quietCount++; current.sumDiskTraffic().WrittenBytes-previous.sumDiskTraffic().WrittenBytes >= quietBytesPerSecond*max(current.countProcesses(launcher.RoleStore)/3, 1) {
			quietCount, writingTime = 0, time.Since(startTime).Round(time.Second)
		}
		previous = current
	}
	return writingTime, nil
}
