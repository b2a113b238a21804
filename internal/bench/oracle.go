package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/network/security"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// The batched phase sends requests for timestampsPerBatch timestamps on each of
	// batchStreamCount streams, as that many busy processes would.
	timestampsPerBatch = 1000
	batchStreamCount   = 16
	// The sample intervals keep the recording of latency from being the bottleneck.
	sharedClientSampleInterval   = 64
	separateClientSampleInterval = 4
	// callersPerClient lets each of 1,000 clients allocate 400 timestamps a second at
	// a latency of up to 80 ms.
	callersPerClient = 32
	maxOracleWarmUp  = 2500 * time.Millisecond
	// maxRecordedAllocations bounds, per phase, the memory of the check for duplicates.
	maxRecordedAllocations = 1_000_000
	// maxOracleMemoryBytes is the memory at which the load process collects its garbage.
	maxOracleMemoryBytes = 8 << 30
)

// oraclePhase is one way of allocating timestamps.
type oraclePhase struct {
	name, label string
	load        operationLoad
	// allocate returns the first of batchSize consecutive timestamps.
	batchSize uint64
	allocate  func(ctx context.Context, clientIndex int) (client.Timestamp, error)
}

func runOracle(ctx context.Context, s *session) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	clients, closeClients, err := s.openClients(ctx, s.ClientCount)
	if err != nil {
		return err
	}
	defer closeClients()
	allocateBatch, err := s.openBatchStreams(ctx)
	if err != nil {
		return err
	}
	phases := []oraclePhase{
		{"batched", "Batched", operationLoad{clientCount: batchStreamCount}, timestampsPerBatch, allocateBatch},
		{"shared_client", "One client", operationLoad{clientCount: s.ClientCount, sampleInterval: sharedClientSampleInterval}, 1,
			func(ctx context.Context, _ int) (client.Timestamp, error) { return clients[0].AllocateTimestamp(ctx) }},
		{"separate_clients", "Separate clients", operationLoad{clientCount: callersPerClient * s.ClientCount, rate: s.Rate, sampleInterval: separateClientSampleInterval}, 1,
			func(ctx context.Context, callerIndex int) (client.Timestamp, error) {
				return clients[callerIndex%len(clients)].AllocateTimestamp(ctx)
			}},
	}
	// The clients stand for separate processes with small heaps. A collection of their
	// one heap would stall them all for hundreds of milliseconds, so it is deferred.
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(maxOracleMemoryBytes))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	meter := s.newUsageMeter()
	for _, phase := range phases {
		phase.load.duration = s.Duration / 3
		runtime.GC()
		if err := phase.warmUp(ctx, s); err != nil {
			return err
		}
		s.Logf("%s: allocating timestamps from %d callers for %s", phase.label, phase.load.clientCount, phase.load.duration)
		if err := phase.measureAndCheck(ctx, s, meter); err != nil {
			return err
		}
	}
	if !s.Partition.isFirst() {
		return errPartitionFinished
	}
	s.checkNoRestart(ctx)
	metrics := s.report.Metrics
	headline := fmt.Sprintf("%s timestamps/s batched; %s/s from %d separate clients at p99 %s ms", formatNumber(metrics["batched_per_s"]),
		formatNumber(metrics["separate_clients_per_s"]), int64(s.ClientCount)*s.Partition.getCount(), formatNumber(metrics["separate_clients_p99_ms"]))
	if meter != nil {
		headline += fmt.Sprintf(" with the leader at %s cores", formatNumber(metrics["separate_clients_leader_cores"]))
	}
	s.report.setHeadline(headline)
	return nil
}

// warmUp runs the load unmeasured, until the oracle has adapted its relays to it.
func (p oraclePhase) warmUp(ctx context.Context, s *session) error {
	p.load.duration = min(p.load.duration, maxOracleWarmUp)
	p.load.runOperation = func(ctx context.Context, clientIndex int) error {
		_, err := p.allocate(ctx, clientIndex)
		return err
	}
	if p.load.rate > 0 {
		p.load.rate = max(s.Partition.getShare(p.load.rate), 1)
	}
	if err := s.waitForPartitions(ctx, p.name+" warm-up"); err != nil {
		return err
	}
	_, err := measureOperations(ctx, p.load, nil)
	return err
}

func (p oraclePhase) measureAndCheck(ctx context.Context, s *session, meter *usageMeter) error {
	var order orderCheck
	recorded := make([][]uint64, p.load.clientCount)
	p.load.runOperation = func(ctx context.Context, clientIndex int) error {
		floor := order.getFloor()
		timestamp, err := p.allocate(ctx, clientIndex)
		first := uint64(timestamp)
		order.recordOperation(floor, first, first+p.batchSize-1)
		if len(recorded[clientIndex]) < maxRecordedAllocations/int(s.Partition.getCount())/len(recorded) {
			recorded[clientIndex] = append(recorded[clientIndex], first)
		}
		return err
	}
	result, err := s.measurePartitionedOperations(ctx, p.name, p.load, meter)
	if err != nil {
		return err
	}
	if err := order.addToReport(ctx, s, p.name+" order", result.totalCount); err != nil {
		return err
	}
	partitionTimestamps, err := exchange(ctx, s, p.name+" timestamps", slices.Concat(recorded...))
	if err != nil {
		return err
	}
	report := s.report
	report.addMetric(p.name+"_per_s", p.label+": timestamps per second", result.perSecond*float64(p.batchSize), "")
	result.latencies.addMetrics(report, p.name, p.label+": latency")
	if meter != nil {
		report.addMetric(p.name+"_leader_cores", p.label+": CPU of the leader", result.getBusiestCoreCount(launcher.RoleCoordinator), "cores")
	}
	firstTimestamps := slices.Concat(partitionTimestamps...)
	overlapCount := countOverlaps(firstTimestamps, p.batchSize)
	report.addCheck(p.name+" uniqueness", overlapCount == 0, fmt.Sprintf("%d of %d allocations overlap another", overlapCount, len(firstTimestamps)))
	return nil
}

// countOverlaps sorts firstTimestamps, each of which begins a range of batchSize,
// and counts the ranges that overlap their predecessor.
func countOverlaps(firstTimestamps []uint64, batchSize uint64) (count int) {
	slices.Sort(firstTimestamps)
	for index := 1; index < len(firstTimestamps); index++ {
		if firstTimestamps[index]-firstTimestamps[index-1] < batchSize {
			count++
		}
	}
	return count
}

// openBatchStreams connects batchStreamCount streams to the oracle's leader, until
// ctx ends. The returned function allocates one batch on one of them.
func (s *session) openBatchStreams(ctx context.Context) (func(context.Context, int) (client.Timestamp, error), error) {
	address, err := s.findOracleLeader(ctx)
	if err != nil {
		return nil, err
	}
	options, err := security.LoadDialOptions(s.TLSDirectory)
	if err != nil {
		return nil, err
	}
	streams := make([]grpc.BidiStreamingClient[pb.TimestampRequest, pb.TimestampResponse], batchStreamCount)
	for index := range streams {
		connection, err := rpc.Dial(address, options)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = connection.Close() })
		if streams[index], err = pb.NewCoordinatorClient(connection).AllocateTimestamps(ctx); err != nil {
			return nil, err
		}
	}
	return func(_ context.Context, index int) (client.Timestamp, error) {
		if err := streams[index].Send(&pb.TimestampRequest{Count: timestampsPerBatch}); err != nil {
			return 0, err
		}
		response, err := streams[index].Recv()
		return client.Timestamp(response.GetFirst()), err
	}, nil
}

// findOracleLeader returns the address of the leading coordinator.
func (s *session) findOracleLeader(ctx context.Context) (string, error) {
	status, err := s.getClusterStatus(ctx)
	if err != nil {
		return "", err
	}
	for _, coordinator := range status.Coordinators {
		if coordinator.State == "leader" {
			return coordinator.Address, nil
		}
	}
	return "", errors.New("the cluster's status names no leading coordinator")
}
