package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/linkindex"
)

// stablePollInterval is the resolution of the time until orphaned locks are gone.
const stablePollInterval = 20 * time.Millisecond

// killRun is the crawl scenario with a kill after a third of its duration.
type killRun struct {
	*crawlRun
	selectVictims func(context.Context) ([]string, error)
	storage       *client.Client

	killTime time.Time
	// unlockTime runs from the kill until no shard has a lock from before it.
	unlockTime time.Duration
	// commitTime runs from the kill until every shard has committed a write sent after it.
	commitTime time.Duration
}

func runKillStore(ctx context.Context, s *session) error {
	return runKill(ctx, s, func(ctx context.Context) ([]string, error) {
		store, err := s.findBusiestStore(ctx)
		return []string{store.Name}, err
	})
}

// findBusiestStore returns the store with the most leaders.
func (s *session) findBusiestStore(ctx context.Context) (admin.StoreStatus, error) {
	status, err := s.getClusterStatus(ctx)
	if err != nil {
		return admin.StoreStatus{}, err
	}
	return slices.MaxFunc(status.Stores, func(first, second admin.StoreStatus) int { return cmp.Compare(first.LeaderCount, second.LeaderCount) }), nil
}

func runKillOracle(ctx context.Context, s *session) error {
	return runKill(ctx, s, func(ctx context.Context) ([]string, error) {
		name, err := s.findOracleName(ctx)
		return []string{name}, err
	})
}

func (s *session) findOracleName(ctx context.Context) (string, error) {
	address, err := s.findOracleLeader(ctx)
	if err != nil {
		return "", err
	}
	for _, process := range s.cluster.ListProcesses() {
		if s.Cluster.GetAdvertiseAddress(process.Address) == address {
			return process.Name, nil
		}
	}
	return "", fmt.Errorf("no node has the address %s of the leading coordinator", address)
}

func runKillWorkers(ctx context.Context, s *session) error {
	return runKill(ctx, s, func(ctx context.Context) ([]string, error) {
		status, err := s.getClusterStatus(ctx)
		if err != nil {
			return nil, err
		}
		// The active workers go first: the loss of one that stands by has no effect.
		names, activeNames := s.listWorkerNames(), listActiveWorkers(status)
		names = append(activeNames, slices.DeleteFunc(names, func(name string) bool { return slices.Contains(activeNames, name) })...)
		return names[:(len(names)+1)/2], nil
	})
}

func (s *session) listWorkerNames() []string {
	return s.listNodeNames(func(process launcher.Process) bool { return process.Role == launcher.RoleWorker })
}

func listActiveWorkers(status *admin.Status) (names []string) {
	for _, worker := range status.Workers {
		if worker.Observer == linkindex.ObserverName && worker.StoreCount > 0 {
			names = append(names, worker.Name)
		}
	}
	return names
}

func (s *session) listNodeNames(matches func(launcher.Process) bool) (names []string) {
	for _, process := range s.cluster.ListProcesses() {
		if matches(process) {
			names = append(names, process.Name)
		}
	}
	return names
}

// startFaultRun returns a crawl that sends its whole schedule, and a client of its cluster.
func (s *session) startFaultRun(ctx context.Context) (run *crawlRun, storage *client.Client, closeStorage func(), err error) {
	if s.cluster == nil {
		return nil, nil, nil, fmt.Errorf("%w: scenario %s cannot signal a node behind an endpoint", ErrInvalidOptions, s.Scenario)
	}
	if err := s.requireFixedRate(); err != nil {
		return nil, nil, nil, err
	}
	clients, closeClients, err := s.openClients(ctx, 1)
	if err != nil {
		return nil, nil, nil, err
	}
	return &crawlRun{session: s, sendsLateChanges: true}, clients[0], closeClients, nil
}

func runKill(ctx context.Context, s *session, selectVictims func(context.Context) ([]string, error)) error {
	crawl, storage, closeStorage, err := s.startFaultRun(ctx)
	if err != nil {
		return err
	}
	defer closeStorage()
	run := &killRun{crawlRun: crawl, selectVictims: selectVictims, storage: storage}
	run.runAlongside = run.killNodes
	if err := run.measureAndCheck(ctx); err != nil {
		return err
	}
	run.addRecoveryMetrics()
	return nil
}

// killNodes returns once the locks that the victims left are resolved.
func (r *killRun) killNodes(ctx context.Context) (err error) {
	if err := sleepUntil(ctx, r.load.startTime.Add(r.Duration/3)); err != nil {
		return err
	}
	if r.killedNames, err = r.selectVictims(ctx); err != nil {
		return err
	}
	status, err := r.getClusterStatus(ctx)
	if err != nil {
		return err
	}
	r.killTime = time.Now()
	for _, name := range r.killedNames {
		if err := r.cluster.KillProcess(name); err != nil {
			return err
		}
	}
	r.Logf("Killed %v", r.killedNames)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		err := commitToEachShard(ctx, r.storage, status.Shards)
		r.commitTime = time.Since(r.killTime)
		return err
	})
	group.Go(func() error {
		err := waitUntilStable(ctx, r.storage)
		r.unlockTime = time.Since(r.killTime)
		return err
	})
	return group.Wait()
}

// waitUntilStable returns once the stable timestamp of every shard has passed the call.
// A lock, or the lack of a leader, holds it below every later timestamp.
func waitUntilStable(ctx context.Context, storage *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	timestamp, err := storage.AllocateTimestamp(ctx)
	for err == nil {
		stable, stableErr := storage.GetStableTimestamp(ctx)
		if stableErr == nil && stable >= timestamp || stableErr != nil && !client.IsTransient(stableErr) {
			return stableErr
		}
		err = sleepUntil(ctx, time.Now().Add(stablePollInterval))
	}
	return fmt.Errorf("wait until the locks from before the fault are resolved: %w", err)
}

func (r *killRun) addRecoveryMetrics() {
	report, recovery := r.report, computeRecovery(r.prober.results, r.killTime)
	headline := "no change was scheduled after the kill"
	if recovery.hasLaterChange {
		report.addMetric("commit_resume_s", "Kill until every shard has committed a later write", r.commitTime.Seconds(), "s")
		report.addMetric("index_resume_s", "Kill until a later change is indexed", recovery.indexTime.Seconds(), "s")
		headline = fmt.Sprintf("commits resume after %s s and indexing after %s s; ", formatNumber(r.commitTime.Seconds()), formatNumber(recovery.indexTime.Seconds()))
		if recovery.isFreshAtEnd {
			report.addMetric("freshness_recovery_s", "Kill until p99 freshness stays under 2 s", recovery.freshnessTime.Seconds(), "s")
			headline += fmt.Sprintf("p99 freshness under 2 s after %s s", formatNumber(recovery.freshnessTime.Seconds()))
		} else {
			headline += "p99 freshness still over 2 s at the end"
		}
	}
	report.addMetric("unlock_s", "Kill until no earlier lock remains", r.unlockTime.Seconds(), "s")
	report.setHeadline(fmt.Sprintf("%s; no orphaned lock after %s s", headline, formatNumber(r.unlockTime.Seconds())))
}

// recoveryTimes holds durations from a kill.
type recoveryTimes struct {
	// indexTime ends when the first change that was scheduled after the kill is visible.
	// It is valid if hasLaterChange is set.
	indexTime      time.Duration
	hasLaterChange bool
	// freshnessTime ends when all changes are visible that were scheduled in a second
	// whose p99 freshness exceeds the target. It is valid if isFreshAtEnd is set.
	freshnessTime time.Duration
	isFreshAtEnd  bool
}

func computeRecovery(probes []probe, killTime time.Time) (times recoveryTimes) {
	for _, current := range probes {
		if current.scheduledTime.Before(killTime) {
			continue
		}
		if indexTime := current.visibleTime.Sub(killTime); !times.hasLaterChange || indexTime < times.indexTime {
			times.indexTime, times.hasLaterChange = indexTime, true
		}
	}
	times.isFreshAtEnd = true
	for _, span := range listStaleSpans(probes, killTime) {
		times.freshnessTime, times.isFreshAtEnd = max(times.freshnessTime, time.Duration(span.VisibleSeconds*float64(time.Second))), span.IsRecovered
	}
	return times
}
