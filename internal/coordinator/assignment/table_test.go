package assignment_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/coordinator/assignment"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const simulationStep = 10 * time.Millisecond

type simulatedWorker struct {
	nodeIDs  []uint64
	nextCall time.Time
	// failingNodeID is a store that the worker cannot reach, or zero.
	failingNodeID        uint64
	unreachableAddresses []string
	isStarved            bool
	isBacklogged         bool
	hostName             string
}

// simulation runs workers that call the table when it tells them to.
type simulation struct {
	table          *assignment.Table
	directory      *pb.Directory
	random         *rand.Rand
	now, termStart time.Time
	workers        map[uint64]*simulatedWorker
	// loads has the true load of each store, which its workers share equally.
	loads     map[uint64]float64
	callCount int
	// queues, unless nil, replaces the reported loads by those of workers with a limited throughput.
	queues *queueModel
	// activatedIDs has the workers that have ever had a store.
	activatedIDs map[uint64]bool
	// activatedWarmIDs has those that were warm at an activation.
	activatedWarmIDs map[uint64]bool
}

func newSimulation(storeCount, workerCount int) *simulation {
	s := &simulation{
		table: &assignment.Table{}, directory: &pb.Directory{}, random: rand.New(rand.NewPCG(1, 2)),
		now: time.Unix(1_000_000, 0), workers: map[uint64]*simulatedWorker{}, loads: map[uint64]float64{}, activatedIDs: map[uint64]bool{}, activatedWarmIDs: map[uint64]bool{},
	}
	for index := range storeCount {
		s.directory.Stores = append(s.directory.Stores, &pb.StoreRecord{NodeId: uint64(index + 1), Address: strconv.Itoa(index + 1)})
	}
	for index := range workerCount {
		s.workers[uint64(index+1)] = &simulatedWorker{}
	}
	return s
}

// setTotalLoad spreads total unevenly over the stores.
func (s *simulation) setTotalLoad(total float64) {
	for _, store := range s.directory.Stores {
		s.loads[store.NodeId] = 2 * s.random.Float64() * total / float64(len(s.directory.Stores))
	}
}

func (s *simulation) countWorkersByStore() map[uint64]int {
	counts := map[uint64]int{}
	for _, worker := range s.workers {
		for _, nodeID := range worker.nodeIDs {
			counts[nodeID]++
		}
	}
	return counts
}

func (s *simulation) listActiveWorkers() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.workers)), func(id uint64) bool { return len(s.workers[id].nodeIDs) == 0 })
}

func (s *simulation) callTable(id uint64, isLeaving bool, workerCounts map[uint64]int) {
	worker := s.workers[id]
	request := &pb.AssignmentRequest{WorkerId: id, Observer: "o", IsLeaving: isLeaving, UnreachableAddresses: worker.unreachableAddresses, IsBacklogged: worker.isBacklogged, HostName: worker.hostName}
	request.IsStarved = worker.isStarved
	for _, nodeID := range worker.nodeIDs {
		request.Stores = append(request.Stores, &pb.StoreLoad{NodeId: nodeID, Load: s.loads[nodeID] / float64(workerCounts[nodeID]), IsFailing: nodeID == worker.failingNodeID})
	}
	if s.queues != nil {
		s.queues.completeReport(request)
	}
	var delay time.Duration
	wasWarm := s.table.IsWarm(request.Observer, id)
	worker.nodeIDs, delay = s.table.Assign(request, assignment.Stores{Directory: s.directory, TermStart: s.termStart, IsLive: func(uint64) bool { return true }, IsLeader: func(nodeID uint64) bool { return nodeID > 1 }}, s.now)
	worker.nextCall = s.now.Add(delay - time.Duration(s.random.Int64N(int64(delay/2+1))))
	if s.callCount++; len(worker.nodeIDs) > 0 {
		s.activatedIDs[id], s.activatedWarmIDs[id] = true, s.activatedWarmIDs[id] || wasWarm
	}
}

// runFor returns the least number of stores that had a worker after any step.
func (s *simulation) runFor(duration time.Duration) (minServedCount int) {
	minServedCount = len(s.directory.Stores)
	ids, workerCounts := slices.Sorted(maps.Keys(s.workers)), s.countWorkersByStore()
	for end := s.now.Add(duration); s.now.Before(end); s.now = s.now.Add(simulationStep) {
		for _, id := range ids {
			if !s.workers[id].nextCall.After(s.now) {
				s.callTable(id, false, workerCounts)
			}
		}
		workerCounts = s.countWorkersByStore()
		if s.queues != nil {
			s.advanceQueues(ids)
		}
		minServedCount = min(minServedCount, len(workerCounts))
	}
	return minServedCount
}

func (s *simulation) getHighestLoad() (highest float64) {
	workerCounts := s.countWorkersByStore()
	for _, worker := range s.workers {
		var load float64
		for _, nodeID := range worker.nodeIDs {
			load += s.loads[nodeID] / float64(workerCounts[nodeID])
		}
		highest = max(highest, load)
	}
	return highest
}

func TestActiveWorkersFollowLoadWithoutUnservedStores(t *testing.T) {
	t.Parallel()
	const storeCount, totalLoad = 400, 15
	s := newSimulation(storeCount, 1000)
	require.Equal(t, storeCount, s.runFor(6*time.Second))
	require.Len(t, s.listActiveWorkers(), 1)

	s.setTotalLoad(totalLoad)
	require.Equal(t, storeCount, s.runFor(3*time.Second))
	require.Less(t, s.getHighestLoad(), 1.2)
	s.callCount = 0
	require.Equal(t, storeCount, s.runFor(10*time.Second))
	require.LessOrEqual(t, len(s.listActiveWorkers()), 2*totalLoad+2)
	require.Less(t, s.callCount/10, 500, "calls per second")

	s.setTotalLoad(0)
	require.Equal(t, storeCount, s.runFor(50*time.Second))
	require.Len(t, s.listActiveWorkers(), 1)
}

func TestBusyStoreGetsSeveralWorkers(t *testing.T) {
	t.Parallel()
	s := newSimulation(3, 20)
	s.loads[2] = 5
	s.runFor(10 * time.Second)
	require.GreaterOrEqual(t, s.countWorkersByStore()[2], 5)
	require.LessOrEqual(t, len(s.listActiveWorkers()), 12)
}

func TestTooFewWorkersShareTheLoad(t *testing.T) {
	t.Parallel()
	s := newSimulation(48, 4)
	s.setTotalLoad(20)
	s.runFor(10 * time.Second)
	require.Less(t, s.getHighestLoad(), 8.0)
}

func TestStoresOfSilentWorkersAreReassigned(t *testing.T) {
	t.Parallel()
	s := newSimulation(100, 200)
	s.setTotalLoad(10)
	s.runFor(5 * time.Second)
	for _, id := range s.listActiveWorkers() {
		delete(s.workers, id)
	}
	s.runFor(timing.ClaimTTL)
	require.Len(t, s.countWorkersByStore(), 100)
	require.Less(t, s.getHighestLoad(), 1.2)
	require.Len(t, s.table.ListWorkers(s.now), len(s.workers))
}

func TestLeavingWorkerIsReplacedBeforeItsLeaseEnds(t *testing.T) {
	t.Parallel()
	s := newSimulation(3, 2)
	s.runFor(time.Second)
	id := s.listActiveWorkers()[0]
	s.callTable(id, true, s.countWorkersByStore())
	delete(s.workers, id)
	s.runFor(300 * time.Millisecond)
	require.Len(t, s.countWorkersByStore(), 3)
}

func TestActiveWorkersKeepTheirStoresUnderNewLeader(t *testing.T) {
	t.Parallel()
	s := newSimulation(100, 200)
	s.setTotalLoad(10)
	s.runFor(10 * time.Second)
	expected := s.listActiveWorkers()
	s.table = &assignment.Table{}
	require.Equal(t, 100, s.runFor(3*time.Second))
	require.InDelta(t, len(expected), len(s.listActiveWorkers()), 3)
	require.Equal(t, 1, slices.Max(slices.Collect(maps.Values(s.countWorkersByStore()))))
}

func TestFailingStoreGetsOneMoreWorker(t *testing.T) {
	t.Parallel()
	s := newSimulation(3, 10)
	s.runFor(time.Second)
	s.workers[s.listActiveWorkers()[0]].failingNodeID = 2
	s.runFor(5 * time.Second)
	require.Equal(t, map[uint64]int{1: 1, 2: 2, 3: 1}, s.countWorkersByStore())
	for _, worker := range s.workers {
		worker.failingNodeID = 2
	}
	s.runFor(5 * time.Second)
	require.Equal(t, map[uint64]int{1: 1, 2: 2, 3: 1}, s.countWorkersByStore())
}

func TestWorkerThatCannotReachLeaderGivesBackItsStores(t *testing.T) {
	t.Parallel()
	s := newSimulation(3, 2)
	cutOffActiveWorker := func(address string, duration time.Duration) (previousIDs []uint64) {
		previousIDs = s.listActiveWorkers()
		s.workers[previousIDs[0]].unreachableAddresses = []string{address}
		s.runFor(duration)
		s.workers[previousIDs[0]].unreachableAddresses = nil
		s.runFor(time.Second)
		require.Equal(t, map[uint64]int{1: 1, 2: 1, 3: 1}, s.countWorkersByStore())
		return previousIDs
	}
	s.runFor(time.Second)
	require.Equal(t, cutOffActiveWorker("1", 5*time.Second), s.listActiveWorkers(), "the store leads no shard")
	require.Equal(t, cutOffActiveWorker("2", time.Second), s.listActiveWorkers(), "the store may have died")
	require.NotEqual(t, cutOffActiveWorker("2", 2*time.Second), s.listActiveWorkers())
	require.Equal(t, cutOffActiveWorker("2", 5*time.Second), s.listActiveWorkers(), "no other worker is better")
}

// Failure: all three workers are excluded, and the two that are still cut off keep the stores.
func TestHealedWorkerReplacesTwoThatAreCutOff(t *testing.T) {
	t.Parallel()
	s := newSimulation(3, 3)
	s.runFor(time.Second)
	for _, worker := range s.workers {
		worker.unreachableAddresses, worker.failingNodeID = []string{"2"}, 2
	}
	s.runFor(10 * time.Second)
	require.Len(t, s.listActiveWorkers(), 2)
	healedID := slices.DeleteFunc([]uint64{1, 2, 3}, func(id uint64) bool { return len(s.workers[id].nodeIDs) > 0 })[0]
	s.workers[healedID].unreachableAddresses, s.workers[healedID].failingNodeID = nil, 0
	s.runFor(5 * time.Second)
	require.Equal(t, []uint64{healedID}, s.listActiveWorkers())
	require.Equal(t, []uint64{1, 2, 3}, s.workers[healedID].nodeIDs)
}

func TestLostStoreIsUnassigned(t *testing.T) {
	t.Parallel()
	s := newSimulation(3, 2)
	s.runFor(time.Second)
	s.directory.Stores[0].IsLost = true
	s.runFor(time.Second)
	require.Equal(t, map[uint64]int{2: 1, 3: 1}, s.countWorkersByStore())
}

// Each new worker would open a connection to every store of a cluster that is already failing.
func TestFailuresActivateOnlyOneMoreWorker(t *testing.T) {
	t.Parallel()
	s := newSimulation(50, 100)
	for nodeID := range uint64(50) {
		for _, worker := range s.workers {
			worker.failingNodeID = nodeID + 1
		}
		s.runFor(500 * time.Millisecond)
	}
	require.LessOrEqual(t, len(s.activatedIDs), 2)
}

func TestWorkersThatWereActiveAreActivatedFirst(t *testing.T) {
	t.Parallel()
	s := newSimulation(100, 300)
	var firstCount int
	for cycle := range 3 {
		s.setTotalLoad(10)
		if s.runFor(5 * time.Second); cycle == 0 {
			firstCount = len(s.activatedIDs)
		}
		s.setTotalLoad(0)
		s.runFor(40 * time.Second)
	}
	require.Less(t, len(s.activatedIDs), 3*firstCount/2)
}
