package drainrate

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runClusterSizes calls test with a simulation of each size.
func runClusterSizes(t *testing.T, test func(*testing.T, *simulation)) {
	t.Helper()
	for _, size := range []struct{ storeCount, gatewayCount, meanCapacity int }{
		{3, 1, 3000}, {12, 4, 800}, {12, 16, 800}, {400, 32, 150},
	} {
		t.Run(fmt.Sprintf("%d stores, %d gateways", size.storeCount, size.gatewayCount), func(t *testing.T) {
			t.Parallel()
			test(t, newSimulation(size.storeCount, size.gatewayCount, float64(size.meanCapacity)))
		})
	}
}

// sumResults returns the mean of claimedCount, and the sums or maxima of the other fields.
func sumResults(seconds []secondResult) (sum secondResult) {
	for _, second := range seconds {
		sum.claimedCount += second.claimedCount
		sum.refusalCount += second.refusalCount
		sum.maxWait, sum.rankingLag = max(sum.maxWait, second.maxWait), max(sum.rankingLag, second.rankingLag)
		sum.meanWait = max(sum.meanWait, second.meanWait)
	}
	sum.claimedCount /= len(seconds)
	return sum
}

// requireSteady checks every nine seconds on their own, which an oscillation would fail. That is a whole number of
// rounds.
func requireSteady(t *testing.T, seconds []secondResult, minRate float64) {
	t.Helper()
	for part := range slices.Chunk(seconds, 9) {
		require.Greater(t, float64(sumResults(part).claimedCount), minRate)
	}
}

func TestStepFromIdleToCapacityIsNotRefused(t *testing.T) {
	runClusterSizes(t, func(t *testing.T, s *simulation) {
		s.run(5)
		s.offerLoad(0.95)
		result := sumResults(s.run(20))
		require.Zero(t, result.refusalCount)
		require.Greater(t, float64(result.claimedCount), 0.9*s.getCapacity())
	})
}

func TestStallBelowCapacityIsNotRefused(t *testing.T) {
	runClusterSizes(t, func(t *testing.T, s *simulation) {
		s.offerLoad(0.5)
		s.run(5)
		s.isStalled = true
		s.run(2)
		s.isStalled = false
		s.run(10)
		require.Zero(t, sumResults(s.seconds).refusalCount)
		require.Less(t, sumResults(s.run(2)).maxWait, time.Second)
	})
}

func TestOverloadIsSteadyAndFairAndEnds(t *testing.T) {
	for _, multiple := range []float64{2, 10} {
		t.Run(fmt.Sprint(multiple), func(t *testing.T) {
			runClusterSizes(t, func(t *testing.T, s *simulation) {
				s.offerLoad(multiple)
				s.run(30)
				for _, client := range s.clients {
					client.admittedCount = 0
				}
				seconds := s.run(18)
				requireSteady(t, seconds, 0.9*s.getCapacity())
				require.Less(t, sumResults(seconds).meanWait, 2*time.Second)
				// Clients that follow Retry-After are refused about once for each request.
				require.Less(t, float64(sumResults(seconds).refusalCount), 2*18*s.getCapacity()/requestPages)
				for _, client := range s.clients {
					require.Greater(t, float64(client.admittedCount), 0.4*18*s.getCapacity()/float64(len(s.clients)))
				}

				s.offerLoad(0.5)
				s.run(25)
				result := sumResults(s.run(5))
				require.Zero(t, result.refusalCount)
				require.Less(t, result.maxWait, time.Second)
			})
		})
	}
}

// A limit on the time from admission to indexing would shrink to nothing here.
func TestSlowCommitsDoNotStopIngest(t *testing.T) {
	s := newSimulation(12, 4, 800)
	s.commitTicks = int(1500 * time.Millisecond / tick)
	s.offerLoad(3)
	s.run(30)
	requireSteady(t, s.run(45), 0.7*s.getCapacity())
}

func TestClientWithFewRequestsIsSlowedAndNotRefused(t *testing.T) {
	s := newSimulation(3, 1, 3000)
	s.clients[0].rate, s.clients[0].concurrency = 10*s.getCapacity(), 16
	requireSteady(t, s.run(32)[5:], 0.95*s.getCapacity())
	require.Zero(t, s.clients[0].refusalCount)
	require.Less(t, s.gateways[0].GetStatus(s.getTime()).BytesPerSecond, 2*pageBytes*s.getCapacity())
}

func TestRateFollowsCapacity(t *testing.T) {
	s := newSimulation(12, 4, 800)
	s.offerLoad(4)
	s.run(20)
	for _, factor := range []float64{0.25, 8} {
		for _, store := range s.stores {
			store.capacity *= factor
		}
		s.run(25)
		seconds := s.run(9)
		requireSteady(t, seconds, 0.9*s.getCapacity())
		require.Less(t, sumResults(seconds).meanWait, 1500*time.Millisecond)
	}
}

func TestIngestResumesAfterLongStall(t *testing.T) {
	s := newSimulation(12, 4, 800)
	s.offerLoad(0.7)
	s.run(5)
	s.isStalled = true
	s.run(300)
	// The requests that probe the stores add little to the backlog.
	require.Less(t, float64(s.stores[0].unclaimed.pageCount), 15*s.stores[0].capacity)
	s.isStalled = false
	s.run(25)
	requireSteady(t, s.run(9), 0.65*s.getCapacity())
}

func TestHotOrUnavailableShardLimitsOnlyItsOwnClients(t *testing.T) {
	for _, isUnavailable := range []bool{false, true} {
		s := newSimulation(12, 2, 800)
		s.offerLoad(0.6)
		hot := s.stores[2]
		hot.isUnavailable = isUnavailable
		others := slices.Clone(s.clients)
		for _, client := range others {
			client.stores = slices.DeleteFunc(client.stores, func(index int) bool { return index == 2 })
			s.clients = append(s.clients, &simulatedClient{
				gateway: client.gateway, stores: []int{2}, rate: 5 * hot.capacity, concurrency: 16,
			})
		}
		s.run(40)
		expectedRate := 0.58 * s.getCapacity()
		if !isUnavailable {
			expectedRate += 0.85 * hot.capacity
		}
		result := sumResults(s.run(20))
		require.Greater(t, float64(result.claimedCount), expectedRate)
		require.Less(t, result.maxWait, 3*time.Second)
		for _, client := range others {
			require.Zero(t, client.refusalCount)
		}
	}
}

// The latencies are those of a cluster whose connections have a round trip of 20 ms.
func TestDistantZonesDoNotLowerTheRate(t *testing.T) {
	s := newSimulation(12, 4, 800)
	s.commitTicks, s.runTicks = int(400*time.Millisecond/tick), int(1400*time.Millisecond/tick)
	for _, gateway := range s.gateways {
		gateway.RecordWriteLatency(220 * time.Millisecond)
	}
	s.offerLoad(2)
	s.run(15)
	requireSteady(t, s.run(18), 0.85*s.getCapacity())
}

func TestRankingLagSettlesAtItsLimit(t *testing.T) {
	s := newSimulation(12, 4, 800)
	s.offerLoad(0.9)
	s.rankingRate = 0.6 * s.getCapacity()
	require.Zero(t, sumResults(s.run(25)).refusalCount)
	s.run(45)
	seconds := s.run(27)
	requireSteady(t, seconds, 0.9*s.rankingRate)
	require.InDelta(t, 10, sumResults(seconds).rankingLag.Seconds(), 1.5)

	s.rankingRate = 0
	s.offerLoad(0.7)
	s.run(40)
	require.Zero(t, sumResults(s.run(5)).refusalCount)
}

// The latency without load is just below the target, so the backlog alone would raise the rate slowly.
func TestRateRecoversSoonAfterSlowPeriod(t *testing.T) {
	for _, isFirstLoad := range []bool{false, true} {
		s := newSimulation(12, 4, 800)
		s.runTicks = int(700 * time.Millisecond / tick)
		scaleCapacity := func(factor float64) {
			for _, store := range s.stores {
				store.capacity *= factor
			}
		}
		if !isFirstLoad {
			s.offerLoad(2)
			s.run(15)
		}
		scaleCapacity(0.1)
		s.offerLoad(2)
		s.run(30)
		scaleCapacity(10)
		s.offerLoad(2)
		s.run(12)
		requireSteady(t, s.run(18), 0.9*s.getCapacity())
	}
}

func TestGatewayThatStartsDuringStallReachesCapacity(t *testing.T) {
	s := newSimulation(12, 2, 800)
	s.isStalled = true
	s.offerLoad(0.8)
	s.run(30)
	s.isStalled = false
	s.run(18)
	requireSteady(t, s.run(9), 0.8*s.getCapacity())
}

// Failure: a shard without a measured capacity admits one page of a request for each probe.
func TestProbeAdmitsManyPages(t *testing.T) {
	now, controller := time.Unix(1e9, 0), NewController(Config{})
	controller.getShard(1).activate(now)
	for range 2 {
		pageCount := 0
		for controller.AdmitPage(1, pageBytes, pageCount == 0, now).isAdmitted() {
			pageCount++
		}
		require.InDelta(t, minContinuedBytes/pageBytes, pageCount, 1)
		now = now.Add(minRetryAfter)
	}
}
