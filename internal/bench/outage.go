package bench

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/launcher"
)

const (
	slowSyncDelay = 500 * time.Millisecond
	slowLinkDelay = time.Second
	// recoveryPollInterval is the resolution of the duration of a catch-up or a rebuild.
	recoveryPollInterval = 250 * time.Millisecond
	conditionTimeout     = 10 * time.Minute
	// counterLagSeconds covers the heartbeat and the sample that bring a store's counters to the timeline.
	counterLagSeconds = 2
)

// outageRun is a crawl with a fault from a fifth of its duration until half of it.
type outageRun struct {
	*crawlRun
	operator *admin.Client
	// addMetrics, which the fault may set, returns the end of the headline.
	addMetrics func() string
}

// newOutageScenario returns a scenario whose injectFault starts at least two phases.
func newOutageScenario(injectFault func(*outageRun, context.Context) error) func(context.Context, *session) error {
	return func(ctx context.Context, s *session) error {
		crawl, storage, closeStorage, err := s.startFaultRun(ctx)
		if err != nil {
			return err
		}
		defer closeStorage()
		if s.Cluster.StoreCount < zoneCount || cmp.Or(s.Cluster.ReplicaCount, zoneCount) != zoneCount {
			return fmt.Errorf("%w: scenario %s needs %d replicas, and at least as many stores", ErrInvalidOptions, s.Scenario, zoneCount)
		}
		run := &outageRun{crawlRun: crawl, operator: admin.New(storage), addMetrics: func() string { return "" }}
		s.report.Phases = []Phase{{Name: "start"}}
		run.runAlongside = func(ctx context.Context) error {
			if err := sleepUntil(ctx, run.load.startTime.Add(s.Duration/5)); err != nil {
				return err
			}
			return injectFault(run, ctx)
		}
		if err := run.measureAndCheck(ctx); err != nil {
			return err
		}
		s.report.summarizeTimeline()
		s.report.setHeadline(s.report.addPhaseMetrics(3) + run.addMetrics())
		return nil
	}
}

func (r *outageRun) waitForFaultEnd(ctx context.Context) error {
	return sleepUntil(ctx, r.load.startTime.Add(r.Duration/2))
}

// interruptZone kills the stores and the coordinator of the oracle's zone, and restarts them later.
func (r *outageRun) interruptZone(ctx context.Context) error {
	oracleName, err := r.findOracleName(ctx)
	if err != nil {
		return err
	}
	r.killedNames = r.listNodeNames(func(process launcher.Process) bool {
		zone, hasZone := r.emulation.zones[process.Name]
		return hasZone && zone == r.emulation.zones[oracleName]
	})
	outage := r.startPhase("outage")
	restart, err := r.cluster.KillUntilRestart(r.killedNames...)
	if err = cmp.Or(err, r.waitForFaultEnd(ctx)); err != nil {
		return err
	}
	returned := r.startPhase("return")
	restart()
	if err := waitUntil(ctx, "all stores are ready", r.areStoresReady); err != nil {
		return err
	}
	recovered := r.startPhase("recovered")
	r.addMetrics = func() string {
		return r.report.addCatchUpMetrics(outage.StartSeconds, returned.StartSeconds, recovered.StartSeconds)
	}
	return nil
}

// addCatchUpMetrics compares the traffic that an outage saved with what its catch-up added.
func (r *Report) addCatchUpMetrics(outageSeconds, returnSeconds, recoveredSeconds float64) string {
	baseline := measureStoreTraffic(r.Timeline, counterLagSeconds, outageSeconds)
	missedMegabytes := -measureStoreTraffic(r.Timeline, outageSeconds, returnSeconds).getExcessBytes(baseline) / 1e6
	sentMegabytes := measureStoreTraffic(r.Timeline, returnSeconds, recoveredSeconds+counterLagSeconds).getExcessBytes(baseline) / 1e6
	r.addMetric("catch_up_s", "Restart until all stores are ready", recoveredSeconds-returnSeconds, "s")
	r.addMetric("missed_mb", "Traffic that the outage saved", missedMegabytes, "MB")
	r.addMetric("catch_up_mb", "Traffic that the catch-up added", sentMegabytes, "MB")
	return fmt.Sprintf("; caught up in %.1f s with %.0f snapshots, %.0f MB sent for %.0f MB missed",
		recoveredSeconds-returnSeconds, r.Metrics["event_snapshots_installed"], sentMegabytes, missedMegabytes)
}

func (r *outageRun) areStoresReady(ctx context.Context) bool {
	return !slices.ContainsFunc(r.cluster.ListProcesses(), func(process launcher.Process) bool {
		return process.Role == launcher.RoleStore && !isNodeReady(ctx, process)
	})
}

func isNodeReady(ctx context.Context, process launcher.Process) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, "http://"+process.MonitorAddress+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// replaceStore kills the store with the most leaders, declares it lost, and restarts it on an empty disk.
func (r *outageRun) replaceStore(ctx context.Context) error {
	store, err := r.findBusiestStore(ctx)
	if err != nil {
		return err
	}
	r.killedNames = []string{store.Name}
	loss := r.startPhase("loss")
	restart, err := r.cluster.KillUntilRestart(store.Name)
	if err != nil {
		return err
	}
	// The coordinators refuse while the store counts as live.
	err = waitUntil(ctx, store.Name+" is declared lost", func(ctx context.Context) bool { return r.operator.DeclareLost(ctx, store.ID) == nil })
	if err = cmp.Or(err, os.RemoveAll(filepath.Join(r.Cluster.DataDirectory, store.Name))); err != nil {
		return err
	}
	rebuild := r.startPhase("rebuild")
	restart()
	if err := waitUntil(ctx, "the replicas of "+store.Name+" are replaced", func(ctx context.Context) bool {
		status := r.readStatus(ctx)
		return status != nil && !slices.ContainsFunc(status.Cluster.Stores, func(other admin.StoreStatus) bool { return other.ID == store.ID && other.ReplicaCount > 0 })
	}); err != nil {
		return err
	}
	recovered := r.startPhase("recovered")
	r.addMetrics = func() string {
		baseline, seconds := measureStoreTraffic(r.report.Timeline, counterLagSeconds, loss.StartSeconds), recovered.StartSeconds-rebuild.StartSeconds
		sentMegabytes := measureStoreTraffic(r.report.Timeline, rebuild.StartSeconds, recovered.StartSeconds+counterLagSeconds).getExcessBytes(baseline) / 1e6
		lostMegabytes := float64(cmp.Or(store.Disk, &admin.DiskStatus{}).DataBytes) / 1e6
		r.report.addMetric("rebuild_s", "Declaration of the loss until all replicas are replaced", seconds, "s")
		r.report.addMetric("lost_mb", "Run files of the lost store", lostMegabytes, "MB")
		r.report.addMetric("rebuild_mb", "Traffic that the rebuild added", sentMegabytes, "MB")
		return fmt.Sprintf("; rebuilt in %.1f s, %.0f MB sent for %.0f MB lost", seconds, sentMegabytes, lostMegabytes)
	}
	return nil
}

func (r *outageRun) delayStoreDisk(ctx context.Context) error {
	return r.delayBusiestStore(ctx, slowSyncDelay, func(name string, delay time.Duration) error {
		profile := r.Disk
		profile.SyncDelay += delay
		return r.emulation.setDiskProfile(name, profile)
	})
}

func (r *outageRun) delayStoreLink(ctx context.Context) error {
	return r.delayBusiestStore(ctx, slowLinkDelay, func(name string, delay time.Duration) error {
		r.emulation.proxies[name].setRoundTrip(r.LinkDelay + delay)
		return nil
	})
}

func (r *outageRun) delayBusiestStore(ctx context.Context, delay time.Duration, setDelay func(name string, delay time.Duration) error) error {
	store, err := r.findBusiestStore(ctx)
	if err != nil {
		return err
	}
	r.startPhase("slow")
	if err := cmp.Or(setDelay(store.Name, delay), r.waitForFaultEnd(ctx)); err != nil {
		return err
	}
	r.startPhase("recovered")
	return setDelay(store.Name, 0)
}

// waitUntil polls isMet for at most conditionTimeout.
func waitUntil(ctx context.Context, condition string, isMet func(context.Context) bool) error {
	ctx, cancel := context.WithTimeout(ctx, conditionTimeout)
	defer cancel()
	for !isMet(ctx) {
		if err := sleepUntil(ctx, time.Now().Add(recoveryPollInterval)); err != nil {
			return fmt.Errorf("wait up to %s until %s: %w", conditionTimeout, condition, err)
		}
	}
	return nil
}
