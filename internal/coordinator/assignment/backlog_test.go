package assignment_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

// queueModel is a fluid model of the stores' queues. A load of 1 adds 1 to a backlog each second.
type queueModel struct {
	// workerLimit bounds the throughput of each worker, and clusterLimit that of all.
	workerLimit, clusterLimit float64
	backlogs                  map[uint64]float64
	// rates has the moving mean of the throughput, by worker ID and node ID.
	rates map[[2]uint64]float64
}

// newQueueSimulation returns an idle cluster of 30 stores and 100 workers.
func newQueueSimulation(workerLimit, clusterLimit float64) *simulation {
	s := newSimulation(30, 100)
	s.queues = &queueModel{workerLimit, clusterLimit, map[uint64]float64{}, map[[2]uint64]float64{}}
	s.runFor(2 * time.Second)
	return s
}

func (q *queueModel) sumBacklogs(nodeIDs []uint64) (total float64) {
	for _, nodeID := range nodeIDs {
		total += q.backlogs[nodeID]
	}
	return total
}

func (q *queueModel) completeReport(request *pb.AssignmentRequest) {
	const batchBacklog = 0.15
	var totalBacklog float64
	for _, store := range request.Stores {
		store.Load, store.Backlog = q.rates[[2]uint64{request.WorkerId, store.NodeId}], q.backlogs[store.NodeId]
		request.Throughput += store.Load
		totalBacklog += store.Backlog
	}
	request.IsBacklogged = request.IsBacklogged || totalBacklog >= batchBacklog
}

func (s *simulation) advanceQueues(workerIDs []uint64) {
	q, stepSeconds := s.queues, simulationStep.Seconds()
	for nodeID, load := range s.loads {
		q.backlogs[nodeID] += load * stepSeconds
	}
	activeIDs := slices.DeleteFunc(slices.Clone(workerIDs), func(id uint64) bool { return len(s.workers[id].nodeIDs) == 0 })
	var totalDemand float64
	for _, id := range activeIDs {
		totalDemand += min(q.sumBacklogs(s.workers[id].nodeIDs)/stepSeconds, q.workerLimit)
	}
	for _, id := range activeIDs {
		var fraction float64
		if backlog := q.sumBacklogs(s.workers[id].nodeIDs); backlog > 0 {
			fraction = min(q.workerLimit*stepSeconds/backlog, 1) * min(q.clusterLimit/totalDemand, 1)
		}
		for _, nodeID := range s.workers[id].nodeIDs {
			key, processed := [2]uint64{id, nodeID}, fraction*q.backlogs[nodeID]
			q.backlogs[nodeID] -= processed
			q.rates[key] += processed - q.rates[key]*stepSeconds
		}
	}
}

// queueTrace has a sample for each second.
type queueTrace struct {
	activeCounts []int
	backlogs     []float64
}

func (s *simulation) recordTrace(secondCount int) (trace queueTrace) {
	for range secondCount {
		s.runFor(time.Second)
		var total float64
		for _, store := range s.directory.Stores {
			total += s.queues.backlogs[store.NodeId]
		}
		trace.activeCounts, trace.backlogs = append(trace.activeCounts, len(s.listActiveWorkers())), append(trace.backlogs, total)
	}
	return trace
}

func TestSlowWorkersFollowLoadStepAndFallingLoad(t *testing.T) {
	t.Parallel()
	const totalLoad = 5.0
	s := newQueueSimulation(0.5, 20)
	s.setTotalLoad(totalLoad)
	trace := s.recordTrace(15)
	require.Less(t, slices.Max(trace.backlogs), 2*totalLoad)
	require.Less(t, trace.backlogs[14], totalLoad/2)

	s.setTotalLoad(0.1)
	require.Equal(t, 1, s.recordTrace(45).activeCounts[44])
}

func TestOutageKeepsWorkersAndBacklogDrainsAtClusterLimit(t *testing.T) {
	t.Parallel()
	const clusterLimit = 15
	s := newQueueSimulation(1, clusterLimit)
	s.setTotalLoad(5)
	initialCount := s.recordTrace(10).activeCounts[9]

	s.queues.clusterLimit = 0.5
	outage := s.recordTrace(35)
	require.True(t, slices.IsSorted(outage.activeCounts), outage.activeCounts)
	require.LessOrEqual(t, outage.activeCounts[34], 2*initialCount)

	s.queues.clusterLimit = clusterLimit
	s.setTotalLoad(0)
	drain := s.recordTrace(int(outage.backlogs[34]/clusterLimit) + 4)
	require.InDelta(t, 0, slices.Min(drain.backlogs), 0.01)
}

// A worker whose slots are all occupied claims nothing, so it measures neither a rate nor waiting rows.
func TestNoWorkersMergeWhileOneIsStalled(t *testing.T) {
	t.Parallel()
	s := newSimulation(30, 20)
	s.setTotalLoad(5)
	s.runFor(10 * time.Second)
	expected := s.listActiveWorkers()
	s.setTotalLoad(0)
	s.workers[expected[0]].isBacklogged = true
	s.runFor(40 * time.Second)
	require.Equal(t, expected, s.listActiveWorkers())
	s.workers[expected[0]].isBacklogged = false
	s.runFor(10 * time.Second)
	require.Len(t, s.listActiveWorkers(), 1)
}

// Each further worker would open a connection to every store, and add to its queue.
func TestBacklogOfSaturatedStoresActivatesBoundedWorkers(t *testing.T) {
	t.Parallel()
	s := newQueueSimulation(1, 3)
	s.setTotalLoad(10)
	require.LessOrEqual(t, slices.Max(s.recordTrace(30).activeCounts), 15)
}

// The load of two such workers together is low enough for a merge, but exceeds the limit of one.
func TestMergesThatCauseBacklogBackOff(t *testing.T) {
	t.Parallel()
	s := newQueueSimulation(0.3, 20)
	s.setTotalLoad(0.5)
	s.runFor(50 * time.Second)
	trace := s.recordTrace(50)
	require.Len(t, slices.Compact(trace.activeCounts), 1)
}

func TestWorkersOfDrainMergeSoonWhileOneKeepsBacklog(t *testing.T) {
	t.Parallel()
	const totalLoad = 5
	s := newQueueSimulation(1, 15)
	s.setTotalLoad(3 * totalLoad)
	peakCount := s.recordTrace(8).activeCounts[7]
	s.setTotalLoad(totalLoad)
	s.workers[s.listActiveWorkers()[0]].isBacklogged = true
	trace := s.recordTrace(8)
	require.Less(t, trace.activeCounts[7], peakCount*2/3)
	require.Less(t, slices.Max(trace.backlogs[4:]), 1.0)
}
