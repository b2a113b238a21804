package bench

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/proto/pb"
)

// The events that the figures are computed from.
const (
	eventClaimedRows   = "claimed_rows"
	eventProcessedRows = "processed_rows"
	eventRepeatedRows  = "repeated_rows"
	eventFlushedBytes  = "flushed_bytes"
	eventRollbacks     = "resolver_rollbacks"
	eventRollForwards  = "resolver_roll_forwards"

	metricRedundantRuns = "redundant_runs_percent"
)

// counterTracker keeps the last totals that each process has reported in a status,
// so that sums never fall when one restarts. It is safe for concurrent use.
type counterTracker struct {
	mutex     sync.Mutex
	processes []trackedProcess
	indexes   map[processKey]int
	// gateway is the one that answered the last status.
	gateway admin.ProcessUsage
}

type processKey struct {
	role      launcher.Role
	processID string
}

type trackedProcess struct {
	role   launcher.Role
	usage  admin.ProcessUsage
	events map[string]uint64
}

// readStatus records the gateway's status, and returns it, or nil if there is no answer.
func (s *session) readStatus(ctx context.Context) *api.StatusResponse {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	status, err := s.gateway.GetStatus(ctx)
	if err != nil || status.Cluster == nil {
		return nil
	}
	for _, coordinator := range status.Cluster.Coordinators {
		s.counters.recordProcess(launcher.RoleCoordinator, coordinator.Usage, nil)
	}
	for _, store := range status.Cluster.Stores {
		s.counters.recordProcess(launcher.RoleStore, store.Usage, store.Events)
	}
	for _, worker := range status.Cluster.Workers {
		// The process of a second stage also has a worker of the first.
		if worker.Observer != linkindex.RankingObserverName {
			s.counters.recordProcess(launcher.RoleWorker, worker.Usage, map[string]uint64{eventRepeatedRows: worker.RepeatedRowCount})
		}
	}
	s.counters.recordProcess(launcher.RoleGateway, status.Usage, nil)
	s.counters.mutex.Lock()
	defer s.counters.mutex.Unlock()
	s.counters.gateway = status.Usage
	return status
}

// recordProcess ignores totals that are older than the ones it has.
func (t *counterTracker) recordProcess(role launcher.Role, usage admin.ProcessUsage, events map[string]uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key, process := processKey{role, usage.ProcessID}, trackedProcess{role, usage, events}
	switch index, isKnown := t.indexes[key]; {
	case usage.CPUMicroseconds == 0:
	case !isKnown:
		if t.indexes == nil {
			t.indexes = map[processKey]int{}
		}
		t.indexes[key], t.processes = len(t.processes), append(t.processes, process)
	case usage.CPUMicroseconds >= t.processes[index].usage.CPUMicroseconds:
		t.processes[index] = process
	}
}

func (t *counterTracker) getGatewayUsage() admin.ProcessUsage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.gateway
}

func (t *counterTracker) sumEvents() map[string]int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	totals := map[string]int64{}
	for _, process := range t.processes {
		for name, count := range process.events {
			totals[name] += int64(count)
		}
	}
	return totals
}

func (t *counterTracker) getUsage() usageSnapshot {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	snapshot := usageSnapshot{processes: map[int]processUsage{}, loadGeneratorTime: time.Duration(admin.ReadProcessUsage().CPUMicroseconds) * time.Microsecond}
	for index, process := range t.processes {
		usage := process.usage
		snapshot.processes[index] = processUsage{
			role: process.role, cpuTime: time.Duration(usage.CPUMicroseconds) * time.Microsecond,
			disk:          DiskTraffic{usage.DiskBytesWritten, usage.DiskBytesRead, usage.FileReadCount},
			residentBytes: usage.PeakResidentBytes, sentMessageCount: usage.SentMessageCount, sentBytes: usage.SentBytes,
		}
	}
	return snapshot
}

// addReportedMetrics adds the figures that only the nodes' own counters give.
func addReportedMetrics(report *Report, first, last usageSnapshot, changeCount float64, elapsed time.Duration) {
	var messageCount, byteCount, residentBytes int64
	for index, usage := range last.processes {
		before := first.processes[index]
		messageCount += usage.sentMessageCount - before.sentMessageCount
		byteCount += usage.sentBytes - before.sentBytes
		residentBytes += usage.residentBytes
	}
	report.addMetric("messages_per_change", "Messages per change, between nodes", float64(messageCount)/changeCount, "")
	report.addMetric("network_bytes_per_change", "Network per change, between nodes", float64(byteCount)/changeCount, "bytes")
	report.addMetric("peak_memory_mib", "Sum of the nodes' peak resident memory", float64(residentBytes)/(1<<20), "MiB")
	window := operationResult{firstUsage: first, lastUsage: last, elapsed: elapsed}
	for _, role := range []launcher.Role{launcher.RoleStore, launcher.RoleWorker, launcher.RoleGateway, launcher.RoleCoordinator} {
		report.addMetric(string(role)+"_processes", "Processes, "+string(role)+"s", float64(last.countProcesses(role)), "")
		report.addMetric("busiest_"+string(role)+"_cores", "CPU of the busiest "+string(role), window.getBusiestCoreCount(role), "cores")
	}
}

// addEventMetrics reports the events since the start of the load. The cluster must
// have settled, since the counts arrive with heartbeats.
func (r *crawlRun) addEventMetrics(ctx context.Context) {
	r.readStatus(ctx)
	counts := r.countEventsSinceStart()
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if counts[name] > 0 {
			r.report.addMetric("event_"+name, "Events: "+name, float64(counts[name]), "")
		}
	}
	r.load.classifyRetriedChanges(counts[pb.FormatObserverEvent(pb.EventNotifiedChanges, linkindex.ObserverName)])
	r.report.addMetric("indexed_percent", "Changes indexed by a run of their own", min(100*float64(counts[eventProcessedRows])/r.countEffectiveChanges(), 100), "%")
	// A run is needed if it clears a notification. A claim that is lost before its run
	// begins counts too, so the figure is an upper bound.
	runCount := float64(counts[eventClaimedRows] + counts[eventRepeatedRows])
	r.report.addMetric(metricRedundantRuns, "Redundant observer runs, at most", 100*max(runCount-float64(counts[eventProcessedRows]), 0)/runCount, "%")
}

func (r *crawlRun) countEventsSinceStart() map[string]int64 {
	counts := r.counters.sumEvents()
	for name, count := range r.firstCounts {
		counts[name] -= count
	}
	return counts
}
