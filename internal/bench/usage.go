package bench

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/launcher"
)

const (
	usageSampleInterval = 500 * time.Millisecond
	// Status asks every shard, so a meter that depends on it samples less often.
	reportedUsageSampleInterval = 5 * time.Second
)

// processUsage holds the totals of one process since it started.
type processUsage struct {
	role    launcher.Role
	cpuTime time.Duration
	// residentBytes is the current value, or the peak if the node reported it.
	residentBytes int64
	// These are known only if the node reported them. The kernel's count of disk writes is
	// no substitute: it charges a whole folio for each small write.
	disk                        DiskTraffic
	sentMessageCount, sentBytes int64
}

// socketUsage holds the totals of one end of a TCP connection since it opened.
type socketUsage struct {
	localPort                              uint16
	sentBytes, receivedBytes, sentSegments int64
}

// usageSnapshot holds the last totals of every process and socket seen so far.
type usageSnapshot struct {
	processes map[int]processUsage
	// sockets is keyed by the kernel's socket cookie, and nil if it is unavailable.
	sockets           map[uint64]socketUsage
	loadGeneratorTime time.Duration
}

// usageMeter samples the resource usage of the nodes: from the kernel for a local
// cluster on Linux, and otherwise from their own counters. It is safe for concurrent use.
type usageMeter struct {
	session *session
	// cluster is nil if the nodes' own counters are used.
	cluster *launcher.Cluster

	mutex             sync.Mutex
	latest            usageSnapshot
	peakResidentBytes int64
}

func (s *session) newUsageMeter() *usageMeter {
	if _, err := readProcessUsage(os.Getpid()); err != nil || s.cluster == nil {
		return &usageMeter{session: s}
	}
	meter := &usageMeter{session: s, cluster: s.cluster, latest: usageSnapshot{processes: map[int]processUsage{}}}
	if _, err := readSocketUsage(nil); err != nil {
		s.Logf("Network usage is not measured: %v", err)
	} else {
		meter.latest.sockets = map[uint64]socketUsage{}
	}
	return meter
}

// takeSnapshot samples all nodes. A process or socket that is gone keeps its last totals.
func (m *usageMeter) takeSnapshot() usageSnapshot {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.cluster == nil {
		m.session.readStatus(context.Background())
		return m.session.counters.getUsage()
	}
	var pids []int
	var residentBytes int64
	for _, process := range m.cluster.ListProcesses() {
		if usage, err := readProcessUsage(process.PID); err == nil && process.Running {
			usage.role = process.Role
			m.latest.processes[process.PID], pids = usage, append(pids, process.PID)
			residentBytes += usage.residentBytes
		}
	}
	m.peakResidentBytes = max(m.peakResidentBytes, residentBytes)
	if sockets, err := readSocketUsage(pids); err == nil && m.latest.sockets != nil {
		maps.Copy(m.latest.sockets, sockets)
	}
	if usage, err := readProcessUsage(os.Getpid()); err == nil {
		m.latest.loadGeneratorTime = usage.cpuTime
	}
	return usageSnapshot{processes: maps.Clone(m.latest.processes), sockets: maps.Clone(m.latest.sockets), loadGeneratorTime: m.latest.loadGeneratorTime}
}

// startWindow resets the peak memory and samples until the returned function is
// called. That function returns the totals at both ends of the window.
func (m *usageMeter) startWindow(ctx context.Context) (endWindow func() (first, last usageSnapshot)) {
	m.peakResidentBytes = 0
	first := m.takeSnapshot()
	ctx, cancel := context.WithCancel(ctx)
	var sampler sync.WaitGroup
	sampler.Go(func() {
		interval := usageSampleInterval
		if m.cluster == nil {
			interval = reportedUsageSampleInterval
		}
		for m.session.Partition.isFirst() && sleepUntil(ctx, time.Now().Add(interval)) == nil {
			m.takeSnapshot()
		}
	})
	return sync.OnceValues(func() (usageSnapshot, usageSnapshot) {
		cancel()
		sampler.Wait()
		return first, m.takeSnapshot()
	})
}

func (s usageSnapshot) countProcesses(role launcher.Role) (count int64) {
	for _, usage := range s.processes {
		if usage.role == role {
			count++
		}
	}
	return count
}

func (s usageSnapshot) sumCPUTime() (total time.Duration) {
	for _, usage := range s.processes {
		total += usage.cpuTime
	}
	return total
}

// addMetrics reports the usage between two snapshots, for changeCount changes in elapsed.
func (m *usageMeter) addMetrics(report *Report, first, last usageSnapshot, changeCount float64, elapsed time.Duration) {
	cpuTime := last.sumCPUTime() - first.sumCPUTime()
	cpuTimeByRole := map[launcher.Role]time.Duration{}
	for pid, usage := range last.processes {
		cpuTimeByRole[usage.role] += usage.cpuTime - first.processes[pid].cpuTime
	}
	report.addMetric(metricChangesPerCPUSecond, "Changes per CPU-second", changeCount/cpuTime.Seconds(), "")
	report.addMetric("cpu_s", "Cluster CPU time", cpuTime.Seconds(), "s")
	report.addMetric("cpu_cores", "Cluster CPU, mean", cpuTime.Seconds()/elapsed.Seconds(), "cores")
	for _, role := range []launcher.Role{launcher.RoleStore, launcher.RoleWorker, launcher.RoleGateway, launcher.RoleCoordinator} {
		report.addMetric(fmt.Sprintf("cpu_%s_us_per_change", role), fmt.Sprintf("CPU per change, %ss", role), float64(cpuTimeByRole[role].Microseconds())/changeCount, "µs")
	}
	report.addMetric("load_generator_cpu_s", "Load generator CPU time, not counted", (last.loadGeneratorTime - first.loadGeneratorTime).Seconds(), "s")
	if m.cluster == nil {
		addReportedMetrics(report, first, last, changeCount, elapsed)
		return
	}
	if last.sockets != nil {
		m.addNetworkMetrics(report, first, last, changeCount)
	}
	report.addMetric("peak_memory_mib", "Peak resident memory, all nodes", float64(m.peakResidentBytes)/(1<<20), "MiB")
}

// addNetworkMetrics counts each byte once: between nodes at its sender, and
// between the gateway and its clients at the gateway.
func (m *usageMeter) addNetworkMetrics(report *Report, first, last usageSnapshot, changeCount float64) {
	var gatewayPort uint16
	for _, process := range m.cluster.ListProcesses() {
		if address, err := netip.ParseAddrPort(process.Address); err == nil && process.Role == launcher.RoleGateway {
			gatewayPort = address.Port()
		}
	}
	var clientBytes, nodeBytes, nodeSegments int64
	for cookie, usage := range last.sockets {
		before := first.sockets[cookie]
		if usage.localPort == gatewayPort {
			clientBytes += usage.sentBytes - before.sentBytes + usage.receivedBytes - before.receivedBytes
		} else {
			nodeBytes += usage.sentBytes - before.sentBytes
			nodeSegments += usage.sentSegments - before.sentSegments
		}
	}
	report.addMetric("network_bytes_per_change", "Network per change, between nodes", float64(nodeBytes)/changeCount, "bytes")
	report.addMetric("network_segments_per_change", "TCP data segments per change, between nodes", float64(nodeSegments)/changeCount, "")
	report.addMetric("client_bytes_per_change", "Network per change, with clients", float64(clientBytes)/changeCount, "bytes")
}
