package assignment_test

import (
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/coordinator/assignment"
)

func TestLoadStepActivatesWarmWorkersOnAllHosts(t *testing.T) {
	t.Parallel()
	const storeCount, hostCount = 30, 6
	s := newSimulation(storeCount, 96)
	for id, worker := range s.workers {
		worker.hostName = strconv.Itoa(int(id % hostCount))
	}
	s.runFor(5 * time.Second)
	expected := s.listActiveWorkers()
	for id := range s.workers {
		if s.table.IsWarm("o", id) {
			expected = append(expected, id)
		}
	}
	require.Len(t, expected, 1+storeCount/3)

	s.setTotalLoad(5)
	s.runFor(5 * time.Second)
	require.Greater(t, len(s.listActiveWorkers()), 4)
	countByHost := map[string]int{}
	for _, id := range s.listActiveWorkers() {
		require.True(t, s.activatedWarmIDs[id] || slices.Contains(expected, id), "worker %d was activated without connections", id)
		countByHost[s.workers[id].hostName]++
	}
	require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(countByHost))), 3)
}

// No worker can claim rows during an election, so the first reports to the new leader show no load.
func TestNewTableMergesNoWorkersAtFirst(t *testing.T) {
	t.Parallel()
	s := newSimulation(30, 20)
	s.setTotalLoad(5)
	s.runFor(10 * time.Second)
	activeCount := len(s.listActiveWorkers())
	s.table = &assignment.Table{}
	s.setTotalLoad(0)
	s.runFor(2 * time.Second)
	require.GreaterOrEqual(t, len(s.listActiveWorkers()), activeCount)
}

func TestNewLeaderKeepsAssignmentsAndReplacesWorkersThatFailedWithItsPredecessor(t *testing.T) {
	t.Parallel()
	s := newSimulation(30, 40)
	s.setTotalLoad(5)
	s.runFor(10 * time.Second)
	activeIDs, expected := s.listActiveWorkers(), map[uint64][]uint64{}
	for index, id := range activeIDs {
		if index%3 == 0 {
			delete(s.workers, id)
		} else {
			expected[id] = s.workers[id].nodeIDs
		}
	}
	s.table, s.termStart = &assignment.Table{}, s.now
	s.runFor(300 * time.Millisecond)
	for id, worker := range s.workers {
		require.Equal(t, expected[id], worker.nodeIDs)
	}
	s.runFor(400 * time.Millisecond)
	require.Len(t, s.countWorkersByStore(), 30)
	require.Greater(t, len(s.listActiveWorkers()), len(expected))
}
