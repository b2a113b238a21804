package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/security"
)

// clientStartTime delays a schedule, so that starting its goroutines is not taken for latency.
const clientStartTime = 5 * time.Microsecond

// operationLoad repeats one operation from concurrent clients.
type operationLoad struct {
	clientCount int
	// rate is the scheduled number of operations per second, and latency counts from
	// the scheduled time. With zero, each client repeats without pause.
	rate     int
	duration time.Duration
	// sampleInterval, unless zero, records the latency of only one in so many operations.
	sampleInterval int
	// runOperation is not called concurrently for one clientIndex. An error ends the load.
	runOperation func(ctx context.Context, clientIndex int) error
}

// operationResult is the measurement of an operationLoad.
type operationResult struct {
	// totalCount includes the operations that finished after the duration, and
	// perSecond does not.
	totalCount int64
	perSecond  float64
	elapsed    time.Duration
	// longestPause is the longest time between the ends of two operations of one process.
	longestPause time.Duration
	latencies    latencies
	// firstUsage and lastUsage are zero if usage is not measured.
	firstUsage, lastUsage usageSnapshot
}

// pauseMeter finds the longest time in which no operation ends, to a millisecond.
type pauseMeter struct {
	mutex   sync.Mutex
	lastEnd atomic.Int64
	longest time.Duration
}

func (m *pauseMeter) recordEnd(elapsed time.Duration) {
	if elapsed-time.Duration(m.lastEnd.Load()) < time.Millisecond {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if pause := elapsed - time.Duration(m.lastEnd.Load()); pause > 0 {
		m.longest = max(m.longest, pause)
		m.lastEnd.Store(int64(elapsed))
	}
}

// measureOperations returns once the duration has passed and every operation has
// finished. Each client that has a scheduled operation runs at least one. meter may be nil.
func measureOperations(ctx context.Context, load operationLoad, meter *usageMeter) (*operationResult, error) {
	result := &operationResult{}
	if meter != nil {
		result.firstUsage = meter.takeSnapshot()
	}
	ctx, cancel := context.WithTimeout(ctx, load.duration+stallTimeout)
	defer cancel()
	startTime := time.Now().Add(time.Duration(load.clientCount) * clientStartTime)
	var claimedCount, totalCount, timelyCount atomic.Int64
	var pauses pauseMeter
	group, ctx := errgroup.WithContext(ctx)
	for clientIndex := range load.clientCount {
		group.Go(func() error {
			// A context per client keeps them from contending on one Done channel.
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			if err := sleepUntil(ctx, startTime); err != nil {
				return err
			}
			var count, lateCount int64
			for elapsed := time.Since(startTime); lateCount == 0; count++ {
				scheduled := elapsed
				if load.rate > 0 {
					if scheduled = getScheduledTime(startTime, claimedCount.Add(1)-1, load.rate).Sub(startTime); scheduled >= load.duration {
						break
					}
					if scheduled > elapsed && sleepUntil(ctx, startTime.Add(scheduled)) != nil {
						return context.Cause(ctx)
					}
				}
				if err := load.runOperation(ctx, clientIndex); err != nil {
					return err
				}
				if elapsed = time.Since(startTime); elapsed > load.duration {
					lateCount++
				}
				pauses.recordEnd(elapsed)
				if (count+int64(clientIndex))%int64(max(load.sampleInterval, 1)) == 0 {
					result.latencies.addSample(elapsed - scheduled)
				}
			}
			totalCount.Add(count)
			timelyCount.Add(count - lateCount)
			return nil
		})
	}
	err := group.Wait()
	result.elapsed, result.totalCount = time.Since(startTime), totalCount.Load()
	result.longestPause = pauses.longest
	result.perSecond = float64(timelyCount.Load()) / load.duration.Seconds()
	if meter != nil {
		result.lastUsage = meter.takeSnapshot()
	}
	return result, err
}

// addMetrics reports the rate, latency and CPU cost under names that start with prefix.
func (r *operationResult) addMetrics(report *Report, prefix, label string) {
	report.addMetric(prefix+"_per_s", label+" per second", r.perSecond, "")
	r.latencies.addMetrics(report, prefix, label+", latency")
	report.addMetric(prefix+"_longest_pause_ms", label+", longest pause", convertToMilliseconds(r.longestPause), "ms")
	if r.lastUsage.processes == nil {
		return
	}
	clusterTime := r.lastUsage.sumCPUTime() - r.firstUsage.sumCPUTime()
	clientTime := r.lastUsage.loadGeneratorTime - r.firstUsage.loadGeneratorTime
	report.addMetric(prefix+"_per_cpu_s", label+" per CPU-second, cluster only", float64(r.totalCount)/clusterTime.Seconds(), "")
	report.addMetric(prefix+"_per_cpu_s_with_client", label+" per CPU-second, with the client", float64(r.totalCount)/(clusterTime+clientTime).Seconds(), "")
	report.addMetric(prefix+"_cpu_cores", label+", cluster CPU", clusterTime.Seconds()/r.elapsed.Seconds(), "cores")
	if before, after := r.firstUsage.sumDiskTraffic(), r.lastUsage.sumDiskTraffic(); after != (DiskTraffic{}) {
		report.addMetric(prefix+"_disk_read_bytes", label+", disk reads for each", float64(after.ReadBytes-before.ReadBytes)/float64(r.totalCount), "bytes")
		report.addMetric(prefix+"_file_reads", label+", file reads for each", float64(after.FileReadCount-before.FileReadCount)/float64(r.totalCount), "")
	}
}

// getBusiestCoreCount returns the mean cores of the busiest process of role, or 0.
func (r *operationResult) getBusiestCoreCount(role launcher.Role) (coreCount float64) {
	for pid, usage := range r.lastUsage.processes {
		if usage.role == role {
			coreCount = max(coreCount, (usage.cpuTime-r.firstUsage.processes[pid].cpuTime).Seconds()/r.elapsed.Seconds())
		}
	}
	return coreCount
}

// getClusterStatus fails if the gateway cannot describe the cluster.
func (s *session) getClusterStatus(ctx context.Context) (*admin.Status, error) {
	status, _, err := retryRequest(ctx, s.gateway.GetStatus)
	if err != nil {
		return nil, fmt.Errorf("get the cluster's status: %w", err)
	}
	return status.Cluster, nil
}

func listCoordinatorAddresses(status *admin.Status) (addresses []string) {
	for _, coordinator := range status.Coordinators {
		addresses = append(addresses, coordinator.Address)
	}
	return addresses
}

// openRouter returns a connection to the cluster for calls that package client lacks.
func (s *session) openRouter(status *admin.Status) (*routing.Router, error) {
	options, err := security.LoadDialOptions(s.TLSDirectory)
	if err != nil {
		return nil, err
	}
	return routing.New(listCoordinatorAddresses(status), options)
}

// openClients returns count clients of the transaction API, each with connections
// of its own, and a function that closes them.
func (s *session) openClients(ctx context.Context, count int) (clients []*client.Client, closeClients func(), err error) {
	status, err := s.getClusterStatus(ctx)
	if err != nil {
		return nil, nil, err
	}
	config := client.Config{Coordinators: listCoordinatorAddresses(status), TLSDirectory: s.TLSDirectory}
	opened := make([]*client.Client, 0, count)
	closeClients = func() {
		for _, current := range opened {
			_ = current.Close()
		}
	}
	for range count {
		current, err := client.Open(config)
		if err == nil {
			opened = append(opened, current)
			// This connects to the oracle's leader before any measurement.
			_, err = current.AllocateTimestamp(ctx)
		}
		if err != nil {
			closeClients()
			return nil, nil, err
		}
	}
	return opened, closeClients, nil
}

// newTableName returns the name of a table that no earlier run has used.
func newTableName() string {
	return fmt.Sprintf("bench_%d", time.Now().UnixNano())
}
