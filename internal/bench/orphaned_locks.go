package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/protocol/timing"
)

const (
	orphanVictimCount = 30
	// lockPollInterval separates the looks for a worker's locks. The signal follows
	// within maxSignalDelay of seeing one, so it falls on both sides of the commit point.
	lockPollInterval = time.Millisecond
	maxSignalDelay   = 20 * time.Millisecond
	// pauseDuration outlasts a lock's TTL and its resolution.
	pauseDuration = 2 * timing.LockTTL
	// viewShardPrefix starts the rows of a table that only workers write.
	viewShardPrefix = "ln:"
)

// orphanRun is the crawl scenario while active workers are stopped in mid-commit. Only a
// few are active at a time, so it repeats until orphanVictimCount have been hit.
type orphanRun struct {
	*crawlRun
	storage *client.Client
	signal  syscall.Signal

	victimCount int
	// unlockTimes run from each signal until no shard has a lock from before it.
	unlockTimes latencies
}

func runKillCommitting(ctx context.Context, s *session) error {
	return runOrphanedLocks(ctx, s, syscall.SIGKILL)
}

func runPauseCommitting(ctx context.Context, s *session) error {
	return runOrphanedLocks(ctx, s, syscall.SIGSTOP)
}

func runOrphanedLocks(ctx context.Context, s *session, signal syscall.Signal) error {
	crawl, storage, closeStorage, err := s.startFaultRun(ctx)
	if err != nil {
		return err
	}
	defer closeStorage()
	run := &orphanRun{crawlRun: crawl, storage: storage, signal: signal}
	run.runAlongside = run.signalWorkers
	if err := run.measureAndCheck(ctx); err != nil {
		return err
	}
	report, counts := s.report, run.countEventsSinceStart()
	report.addMetric("victims", "Workers signaled", float64(run.victimCount), "")
	run.unlockTimes.addMetrics(report, "unlock", "Signal until no earlier lock remains")
	report.setHeadline(fmt.Sprintf("%d workers left %d rollbacks and %d roll-forwards, all resolved within %s ms; the slowest count query took %s ms",
		run.victimCount, counts[eventRollbacks], counts[eventRollForwards], formatNumber(report.Metrics["unlock_max_ms"]), formatNumber(report.Metrics["count_query_max_ms"])))
	return nil
}

func (r *orphanRun) signalWorkers(ctx context.Context) error {
	for stopTime := r.load.startTime.Add(r.Duration); r.victimCount < orphanVictimCount; {
		names, err := r.waitForCommittingWorkers(ctx, stopTime)
		if err != nil || len(names) == 0 {
			return err
		}
		names = names[:min(len(names), orphanVictimCount-r.victimCount)]
		signalTime := time.Now()
		if err := r.signalAll(names, r.signal); err != nil {
			return err
		}
		if r.victimCount += len(names); r.signal == syscall.SIGKILL {
			r.killedNames = append(r.killedNames, names...)
		}
		if err := waitUntilStable(ctx, r.storage); err != nil {
			return err
		}
		r.unlockTimes.addSample(time.Since(signalTime))
		// By then the coordinator no longer lists the victims as active.
		if err := sleepUntil(ctx, signalTime.Add(timing.LockTTL)); err != nil {
			return err
		}
		if r.signal == syscall.SIGSTOP {
			_ = sleepUntil(ctx, signalTime.Add(pauseDuration))
			if err := r.signalAll(names, syscall.SIGCONT); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *orphanRun) signalAll(names []string, signal syscall.Signal) error {
	for _, name := range names {
		if err := r.cluster.SignalProcess(name, signal); err != nil {
			return err
		}
	}
	return nil
}

// waitForCommittingWorkers returns the active workers shortly after one of them held
// a lock, or none after stopTime.
func (r *orphanRun) waitForCommittingWorkers(ctx context.Context, stopTime time.Time) ([]string, error) {
	for time.Now().Before(stopTime) {
		status, err := admin.New(r.storage).GetStatus(ctx)
		if err != nil {
			return nil, err
		}
		isLocked := slices.ContainsFunc(status.Shards, func(shard admin.ShardStatus) bool {
			return strings.HasPrefix(shard.Start, viewShardPrefix) && shard.LockCount > 0
		})
		if names := listActiveWorkers(status); isLocked && len(names) > 0 {
			return names, sleepUntil(ctx, time.Now().Add(rand.N(maxSignalDelay>>rand.N(4))))
		}
		if err := sleepUntil(ctx, time.Now().Add(lockPollInterval)); err != nil {
			return nil, err
		}
	}
	return nil, nil
}
