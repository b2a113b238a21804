package congestion_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/observer/internal/congestion"
)

// The simulation counts work in full batches and time in seconds.
const (
	storeCount    = 400
	targetLatency = 850 * time.Millisecond
	stepSeconds   = 0.01
	// designRate is 300,000 changes a second. The slowest store could serve clusterCapacity.
	designRate, clusterCapacity = 195.0, 250.0
)

type simulatedBatch struct{ start, end, inFlight float64 }

type simulatedWorker struct {
	window congestion.Window
	// demandShare is its part of the offered load.
	storeCount           int
	demandShare, backlog float64
	batches              []simulatedBatch
	finishedCount        int
}

// simulation has stores with FIFO queues, whose speeds differ by a factor of two. Each batch needs all of them.
type simulation struct {
	random  *rand.Rand
	now     float64
	workers []*simulatedWorker
	// serviceTimes has the mean time of each store for a batch, and idleTimes the end of its queue.
	serviceTimes, idleTimes [storeCount]float64
	// baseLatency is that of the ticks, the round trips and Observe.
	baseLatency float64
	// While hasPauses is set, one store after another is paused for 300 to 800 ms.
	hasPauses bool
	pauseEnd  float64
}

func newSimulation(workerCount int) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(1, 2)), baseLatency: 0.4}
	for index := range s.serviceTimes {
		s.serviceTimes[index] = 1 / clusterCapacity / (1 + float64(index)/storeCount)
	}
	s.addObserver(workerCount)
	return s
}

func (s *simulation) addObserver(workerCount int) []*simulatedWorker {
	for range workerCount {
		worker := &simulatedWorker{storeCount: storeCount / workerCount, demandShare: 1 / float64(workerCount)}
		worker.backlog = s.random.Float64()
		s.workers = append(s.workers, worker)
	}
	return s.workers[len(s.workers)-workerCount:]
}

func (s *simulation) pauseStore(seconds float64) {
	index := s.random.IntN(storeCount)
	s.idleTimes[index], s.pauseEnd = max(s.idleTimes[index], s.now)+seconds, s.now+seconds
}

func (s *simulation) startBatch(w *simulatedWorker) {
	end := s.now
	for index, serviceTime := range s.serviceTimes {
		s.idleTimes[index] = max(s.idleTimes[index], s.now) + serviceTime*(0.5+s.random.Float64())
		end = max(end, s.idleTimes[index])
	}
	end += s.baseLatency * (0.8 + 0.4*s.random.Float64())
	w.batches = append(w.batches, simulatedBatch{s.now, end, float64(len(w.batches) + 1)})
	w.backlog--
}

func convertSeconds(seconds float64) time.Time { return time.Unix(0, int64(seconds*1e9)) }

// trace has a value for each second.
type trace struct{ rates, maxLatencies, backlogs []float64 }

func (s *simulation) runLoad(rate float64, secondCount int) (result trace) {
	for range secondCount {
		var finishedCount, maxLatency, backlog float64
		for range int(1 / stepSeconds) {
			if s.now += stepSeconds; s.hasPauses && s.now >= s.pauseEnd {
				s.pauseStore(0.3 + 0.5*s.random.Float64())
			}
			for _, w := range s.workers {
				w.batches = slices.DeleteFunc(w.batches, func(b simulatedBatch) bool {
					if b.end <= s.now {
						start, end := convertSeconds(b.start), convertSeconds(s.now)
						w.window.RecordSample(congestion.Sample{
							Start: start, End: end, StoreTime: end.Sub(start) - 100*time.Millisecond, Size: 1, InFlight: b.inFlight,
						})
						w.finishedCount++
						finishedCount, maxLatency = finishedCount+1, max(maxLatency, s.now-b.start)
					}
					return b.end <= s.now
				})
				w.backlog += rate * w.demandShare * stepSeconds
				for w.backlog >= 1 && len(w.batches) < int(math.Round(w.window.GetLimit(targetLatency, w.storeCount))) {
					s.startBatch(w)
				}
			}
		}
		for _, w := range s.workers {
			backlog += math.Floor(w.backlog)
		}
		result.rates, result.backlogs = append(result.rates, finishedCount), append(result.backlogs, backlog)
		result.maxLatencies = append(result.maxLatencies, maxLatency)
	}
	return result
}

func (s *simulation) countCongestedWorkers() (workerCount int) {
	for _, w := range s.workers {
		if w.window.IsCongested(targetLatency, false) {
			workerCount++
		}
	}
	return workerCount
}

func computeMean(values []float64) (mean float64) {
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return mean
}

func TestWindowsDoNotLimitLargeHealthyCluster(t *testing.T) {
	t.Parallel()
	s := newSimulation(40)
	require.Zero(t, slices.Max(s.runLoad(designRate, 20).backlogs[3:]))
	require.Zero(t, s.countCongestedWorkers())
}

func TestOverloadKeepsThroughputAndLatencySteadyAndEnds(t *testing.T) {
	t.Parallel()
	for _, workerCount := range []int{4, 100} {
		s := newSimulation(workerCount)
		overload := s.runLoad(2*clusterCapacity, 30)
		rates, latencies := overload.rates[5:], overload.maxLatencies[5:]
		t.Logf("%d workers: rates %.0f to %.0f, latencies %.2f to %.2f",
			workerCount, slices.Min(rates), slices.Max(rates), slices.Min(latencies), slices.Max(latencies))
		require.Greater(t, slices.Min(rates), 0.9*clusterCapacity, workerCount)
		require.Less(t, slices.Max(latencies), 1.7, workerCount)
		require.Less(t, slices.Max(latencies), 1.3*slices.Min(latencies), workerCount)
		require.Equal(t, workerCount, s.countCongestedWorkers())

		// At half of the capacity, the other half drains the backlog.
		drainSeconds := int(overload.backlogs[29]/(clusterCapacity/2)) + 5
		recovery := s.runLoad(clusterCapacity/2, drainSeconds+3)
		require.Zero(t, slices.Max(recovery.backlogs[drainSeconds:]), workerCount)
		require.Less(t, slices.Max(recovery.maxLatencies[drainSeconds:]), 1.0, workerCount)
		require.Zero(t, s.countCongestedWorkers())
	}
}

func TestPausesOfStoresDoNotShrinkWindows(t *testing.T) {
	t.Parallel()
	const rate = 0.6 * clusterCapacity
	s := newSimulation(25)
	s.runLoad(rate, 5)
	s.pauseStore(5)
	// The queue of the paused store has drained after 7 s.
	require.Greater(t, slices.Min(s.runLoad(rate, 11).rates[7:]), 0.9*clusterCapacity)

	s.runLoad(0, 10)
	s.hasPauses = true
	require.Greater(t, computeMean(s.runLoad(rate, 40).rates[10:]), 0.95*rate)
	require.False(t, s.workers[0].window.IsCongested(targetLatency, true))
}

// A slow disk or link delays each batch, although no store has a queue.
func TestLatencyAboveTargetLeavesThroughput(t *testing.T) {
	t.Parallel()
	s := newSimulation(10)
	s.baseLatency = 1.5
	require.Greater(t, computeMean(s.runLoad(designRate, 30).rates[10:]), designRate/2)
}

func TestLaterObserverGetsEqualShareOfOverloadedStores(t *testing.T) {
	t.Parallel()
	s := newSimulation(40)
	s.runLoad(2*clusterCapacity, 10)
	laterWorkers := s.addObserver(4)
	s.runLoad(2*clusterCapacity, 20)
	sumFinished := func() (finishedCount int) {
		for _, w := range laterWorkers {
			finishedCount += w.finishedCount
		}
		return finishedCount
	}
	initialCount := sumFinished()
	result := s.runLoad(2*clusterCapacity, 10)
	require.InDelta(t, 0.5, float64(sumFinished()-initialCount)/10/computeMean(result.rates), 0.2)
	require.Less(t, slices.Max(result.maxLatencies), 2.0)
}

func TestWorkerThatLacksCPUSeesNoCongestion(t *testing.T) {
	t.Parallel()
	for ownTime, expected := range map[time.Duration]bool{targetLatency / 2: true, 2 * targetLatency: false} {
		var window congestion.Window
		start := convertSeconds(0)
		window.RecordSample(congestion.Sample{
			Start: start, End: start.Add(ownTime + targetLatency), StoreTime: targetLatency, Size: 1, InFlight: 1,
		})
		require.Equal(t, expected, window.IsCongested(targetLatency, false), ownTime)
	}
}
