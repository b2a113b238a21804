package assignment_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Failure: the lease ends between two calls, which resets the exclusion, and each call
// takes the stores back from the healthy worker.
func TestWorkerWhoseCallsOutlastItsLeaseIsExcluded(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{1100 * time.Millisecond, 1600 * time.Millisecond, 2200 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(3, 2)
			s.runFor(time.Second)
			require.Equal(t, []uint64{1}, s.listActiveWorkers())
			delayedWorker := s.workers[1]
			delayedWorker.unreachableAddresses = []string{"2"}
			runDelayedCall := func() {
				s.callTable(1, false, s.countWorkersByStore())
				delayedWorker.nextCall = s.now.Add(roundTrip + 250*time.Millisecond)
				s.runFor(delayedWorker.nextCall.Sub(s.now))
			}
			runDelayedCall()
			for range 10 {
				runDelayedCall()
				require.Empty(t, delayedWorker.nodeIDs)
				require.Equal(t, []uint64{1, 2, 3}, s.workers[2].nodeIDs)
			}

			delete(s.workers, 2)
			for range 3 {
				runDelayedCall()
			}
			require.Equal(t, []uint64{1, 2, 3}, delayedWorker.nodeIDs, "no other worker can serve")
		})
	}
}

// Failure: each worker that has served during the fault stands by for 5 minutes, beside an overloaded one.
func TestExclusionEndsSoonAfterLastReportOfFault(t *testing.T) {
	t.Parallel()
	s := newSimulation(4, 2)
	s.setTotalLoad(4)
	s.runFor(10 * time.Second)
	require.Equal(t, []uint64{1, 2}, s.listActiveWorkers())
	s.workers[1].unreachableAddresses = []string{"2", "3"}
	for range 20 {
		s.runFor(3 * time.Second)
		require.Equal(t, []uint64{2}, s.listActiveWorkers())
	}
	s.workers[1].unreachableAddresses = nil
	s.runFor(20 * time.Second)
	require.Equal(t, []uint64{1, 2}, s.listActiveWorkers())
}

// Failure: a worker without CPU renews its lease, and keeps its stores beside an idle one.
func TestStarvedWorkerStandsByIfAnotherCanServe(t *testing.T) {
	t.Parallel()
	s := newSimulation(3, 2)
	s.runFor(time.Second)
	s.workers[1].isStarved = true
	s.runFor(time.Second)
	require.Equal(t, []uint64{1}, s.listActiveWorkers(), "a short delay moves no store")
	s.runFor(time.Second)
	require.Equal(t, []uint64{2}, s.listActiveWorkers())

	s.workers[2].isStarved = true
	require.Equal(t, 3, s.runFor(time.Minute), "stores that have a worker while all are starved")
	s.workers[1].isStarved = false
	s.runFor(20 * time.Second)
	require.Equal(t, []uint64{1}, s.listActiveWorkers())
}
