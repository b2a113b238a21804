package policy

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func requirePermutation(t *testing.T, values []int, count int) {
	t.Helper()
	require.Len(t, values, count)
	for index, value := range slices.Sorted(slices.Values(values)) {
		require.Equal(t, index, value)
	}
}

func TestOrderIsPermutationThatSeparatesNeighbors(t *testing.T) {
	for _, taskCount := range []int{1, 2, 3, 4, 6, 10, 30, 64, 210, 1000, 65_536} {
		var order []int
		for position := range taskCount {
			order = append(order, GetTaskIndex(position, taskCount))
		}
		requirePermutation(t, order, taskCount)
	}
	isShardUsed := map[int]bool{}
	for position := range 100 {
		isShardUsed[GetTaskIndex(position, 65_536)/64] = true
	}
	require.Len(t, isShardUsed, 100)
}

// simulatePartitions returns the positions and the end time of each partition. One that takes
// durations[index] for a task starts at startTimes[index].
func simulatePartitions(taskCount int, startTimes, durations []int) (positions [][]int, endTimes []int) {
	count := len(durations)
	// A zero Share stands for a partition that has not started: it has nothing to take.
	shares, positions, endTimes := make([]Share, count), make([][]int, count), slices.Clone(startTimes)
	for {
		next := -1
		for index := range shares {
			if !shares[index].IsSealed && (next < 0 || endTimes[index] < endTimes[next]) {
				next = index
			}
		}
		if next < 0 {
			return positions, endTimes
		}
		share := &shares[next]
		if len(positions[next]) == 0 {
			*share = NewShare(next, count, taskCount)
		}
		if !share.ClaimHome() {
			share.TakeOrSeal(shares, count, taskCount)
		}
		if position, exists := share.GetClaim(len(positions[next])); exists {
			positions[next], endTimes[next] = append(positions[next], position), endTimes[next]+durations[next]
		}
	}
}

func TestPartitionsClaimEachTaskOnceAndAtMostTwiceTheMean(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		taskCount, partitionCount := 1+random.IntN(100), 1+random.IntN(12)
		var startTimes, durations []int
		for range partitionCount {
			startTimes, durations = append(startTimes, random.IntN(50)), append(durations, 1+random.IntN(30))
		}
		positions, _ := simulatePartitions(taskCount, startTimes, durations)
		requirePermutation(t, slices.Concat(positions...), taskCount)
		for _, own := range positions {
			require.LessOrEqual(t, len(own), max(2*taskCount/partitionCount, 1), "seed %d", seed)
		}
		for index := range partitionCount {
			var homeOffsets []int
			home := NewShare(index, partitionCount, taskCount)
			for position := home.Start; position < home.End; position++ {
				homeOffsets = append(homeOffsets, GetClaimedTask(position, partitionCount, taskCount)-home.Start)
			}
			requirePermutation(t, homeOffsets, home.End-home.Start)
		}
	}
}

func TestConcurrentPartitionsEndTogetherAndSerialOnesGetEqualShares(t *testing.T) {
	_, endTimes := simulatePartitions(400, []int{0, 0, 0, 0}, []int{10, 15, 20, 30})
	require.LessOrEqual(t, slices.Max(endTimes)-slices.Min(endTimes), 30, "they differ by at most one task")

	positions, _ := simulatePartitions(30, []int{0, 1000, 2000}, []int{1, 5, 9})
	for _, own := range positions {
		require.Len(t, own, 10)
	}
}

func TestStallTimeoutFollowsTasksAndDoubles(t *testing.T) {
	policy := StallPolicy{MinTimeout: time.Second}
	require.Equal(t, time.Second, policy.GetTimeout(0))
	policy.RecordCompletion(2 * time.Second)
	policy.RecordCompletion(4 * time.Second)
	require.Equal(t, 6*time.Second, policy.GetTimeout(0))
	require.Equal(t, 24*time.Second, policy.GetTimeout(2))
	require.Positive(t, policy.GetTimeout(1000))
}

func TestOwnerFailsOnlyAfterTimeoutWithoutHeartbeat(t *testing.T) {
	var monitor OwnerMonitor
	startTime := time.Unix(1, 0)
	require.False(t, monitor.HasOwnerFailed(7, startTime))
	require.False(t, monitor.HasOwnerFailed(8, startTime.Add(TakeoverTimeout)))
	require.False(t, monitor.HasOwnerFailed(8, startTime.Add(2*TakeoverTimeout-1)))
	require.True(t, monitor.HasOwnerFailed(8, startTime.Add(2*TakeoverTimeout)))
}

func TestMeterEstimatesFromRecentSamplesOfThePhase(t *testing.T) {
	var meter Meter
	measure := func(seconds int64, phase string, count int64) Progress {
		progress := Progress{Phase: phase, Count: count, Fraction: float64(count) / 10_000}
		return meter.AddEstimates(progress, time.Unix(seconds, 0))
	}
	// A resumed job does not count its earlier work as its rate.
	require.Zero(t, measure(0, "first", 5000).RemainingMilliseconds)
	progress := measure(10, "first", 6000)
	require.InDelta(t, 100, progress.Rate, 1e-6)
	require.InDelta(t, 40_000, progress.RemainingMilliseconds, 1)

	measure(100, "first", 6000)
	progress = measure(200, "first", 6000)
	require.Zero(t, progress.Rate)
	require.Zero(t, progress.RemainingMilliseconds, "a stalled job has no estimate")
	require.Zero(t, measure(201, "second", 7000).Rate)
}
