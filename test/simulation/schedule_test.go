package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/test/faults/operator"
)

// These streams of a seed's random numbers do not depend on the execution, so a seed keeps
// its configuration and its planned faults when the code under test changes.
const (
	configStream = iota
	scheduleStream
	sustainedStream
	stalledWriteStream
	scenarioStream
	fileFaultStream
)

// faultType is a row of a table of faults.
type faultType struct {
	name string
	// inject returns once the fault is healed.
	inject func(*fault)
}

// fault is one injection, with a generator of its own for its parameters.
type fault struct {
	*simulation
	name   string
	random *rand.Rand
	// ctx ends when all faults must heal.
	ctx context.Context
}

func splitRandom(random *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }

// drawSubset returns count of values, in random order.
func drawSubset[T any](random *rand.Rand, values []T, count int) (subset []T) {
	for _, index := range random.Perm(len(values))[:count] {
		subset = append(subset, values[index])
	}
	return subset
}

// injectFaults returns once faultPhaseDuration has passed and every fault is healed. A seed
// uses only some types of fault, so that those meet each other often, and others do not
// mask them.
func (s *simulation) injectFaults() {
	ctx, cancel := context.WithTimeout(context.Background(), faultPhaseDuration)
	defer cancel()
	var group sync.WaitGroup
	defer group.Wait()
	random := rand.New(rand.NewPCG(s.seed, scheduleStream))
	planFault := func(start time.Duration, types []faultType) {
		chosen := operator.Choose(random, types...)
		f := &fault{simulation: s, name: chosen.name, random: splitRandom(random), ctx: ctx}
		group.Go(func() {
			if rpc.Sleep(ctx, start) == nil {
				chosen.inject(f)
			}
		})
	}

	// An episode is up to three faults that begin close together.
	types := drawSubset(random, clusterFaults, 2+random.IntN(5))
	for start := drawSeconds(random, 0.2, 1); start < faultPhaseDuration; start += drawSeconds(random, 1, 4) {
		for range 1 + random.IntN(3) {
			planFault(start+drawSeconds(random, 0, operator.Choose(random, 0.02, 1.5)), types)
		}
	}
	for start := drawSeconds(random, 1, 8); start < faultPhaseDuration; start += drawSeconds(random, 2, 8) {
		planFault(start, commitFaults)
	}
	for start := drawSeconds(random, 0.2, 14); start < faultPhaseDuration; start += drawSeconds(random, 4, 12) {
		planFault(start, storeDiskFaults)
	}
	// The status does not show when a coordinator has caught up, so at most one loses data.
	planFault(drawSeconds(random, 0.2, 30), coordinatorDiskFaults)
	group.Go(func() { s.operator.SplitLargeShards(ctx, s.SplitBytes) })
	for range 1 + random.IntN(3) {
		random := splitRandom(random)
		group.Go(func() {
			time.Sleep(drawSeconds(random, 0, 0.5))
			s.operator.ForceTopologyChanges(ctx, random, s.countFault)
		})
	}
	group.Go(func() { s.operator.ForceMoves(ctx, rand.New(rand.NewPCG(s.seed, 100)), s.countFault) })
	// About a third of the seeds begin this fault within the phase.
	random = rand.New(rand.NewPCG(s.seed, stalledWriteStream))
	planFault(drawSeconds(random, 0.2, 30), []faultType{{"stalled_write", (*fault).stallWrites}})
	random = rand.New(rand.NewPCG(s.seed, fileFaultStream))
	planFault(drawSeconds(random, 1, 16), fileFaults)
}

func (s *simulation) countFault(name string) { s.counts["fault "+name]++ }

func drawSeconds(random *rand.Rand, low, high float64) time.Duration {
	return time.Duration((low + random.Float64()*(high-low)) * float64(time.Second))
}

// recordStart counts and logs the fault, and returns the function that logs its end.
func (f *fault) recordStart(targets []*process, attributes ...any) (recordEnd func()) {
	f.countFault(f.name)
	logger := f.logger.With("fault", f.name, "targets", listNames(targets))
	logger.Info("fault begins", attributes...)
	return func() { logger.Info("fault ends") }
}

func (f *fault) sleepSeconds(low, high float64) {
	_ = rpc.Sleep(f.ctx, drawSeconds(f.random, low, high))
}

// waitForHealing sleeps for less than an election, for about one, or beyond deadStoreTimeout.
func (f *fault) waitForHealing() { f.sleepSeconds(0, operator.Choose(f.random, 0.1, 1, 4, 4, 8)) }

func (f *fault) drawProcesses(count int, roles ...role) []*process {
	return drawSubset(f.random, f.listProcesses(roles...), count)
}

// findCoordinatorLeader returns the last known leader.
func (s *simulation) findCoordinatorLeader() []*process {
	coordinators := s.listProcesses(roleCoordinator)
	index := max(slices.IndexFunc(coordinators, func(p *process) bool { return s.operator.IsCoordinatorLeader(p.node.Address) }), 0)
	return []*process{coordinators[index]}
}

func (f *fault) drawTargets() []*process {
	switch f.random.IntN(10) {
	case 0, 1, 2, 3, 4:
		return f.drawProcesses(1, roleStore)
	case 5:
		return f.drawProcesses(2, roleStore)
	case 6:
		return f.findCoordinatorLeader()
	case 7:
		return f.drawProcesses(1+f.random.IntN(2), roleCoordinator)
	default:
		return f.drawProcesses(1+f.random.IntN(4), allRoles...)
	}
}

var clusterFaults = []faultType{
	{"kill", func(f *fault) { f.restartProcesses(f.drawTargets(), (*process).Kill) }},
	{"kill_all", func(f *fault) { f.restartProcesses(f.drawWholeRoles(), (*process).Kill) }},
	{"terminate", func(f *fault) { f.restartProcesses(f.drawTargets(), (*process).Shutdown) }},
	{"power_loss", func(f *fault) { f.cutPowerDuringSync(f.drawTargets()) }},
	{"power_loss_all", func(f *fault) { f.cutPowerDuringSync(f.drawWholeRoles()) }},
	{"pause", (*fault).pauseProcesses},
	{"deposed_leader", (*fault).deposeLeader},
	{"slow_disk", (*fault).slowDisk},
	{"clock_step", (*fault).stepClock},
	{"partition", (*fault).partitionNetwork},
	{"one_way_partition", (*fault).partitionOneWay},
	{"link_cut", (*fault).cutLink},
	{"slow_link", (*fault).slowLinks},
	{"message_delay", (*fault).delayMessages},
	{"message_duplication", (*fault).duplicateMessages},
	{"message_loss", (*fault).dropMessages},
}
