package health

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/timing"
)

func listSlowStores(monitor *ClusterMonitor, now time.Time, samples map[uint64]StoreSample) []uint64 {
	statuses := monitor.ObserveStores(now, samples)
	maps.DeleteFunc(statuses, func(_ uint64, status StoreStatus) bool { return status.SlowCause == "" })
	return slices.Sorted(maps.Keys(statuses))
}

func TestStoreIsSlowOnlyWhileItAloneIsDelayed(t *testing.T) {
	t.Parallel()
	monitor := NewClusterMonitor()
	now := time.Unix(1, 0)
	listSlowAfter := func(duration time.Duration, milliseconds ...time.Duration) (nodeIDs []uint64) {
		samples := map[uint64]StoreSample{}
		for index, delay := range milliseconds {
			samples[uint64(index+1)] = StoreSample{PeakDiskDelay: delay * time.Millisecond}
		}
		for end := now.Add(duration); now.Before(end); now = now.Add(timing.PlacementInterval) {
			nodeIDs = listSlowStores(monitor, now, samples)
		}
		return nodeIDs
	}
	require.Empty(t, listSlowAfter(time.Minute, 1, 1, 90), "below the least delay")
	require.Empty(t, listSlowAfter(time.Minute, 200, 300, 900), "all stores are busy")
	for range 3 {
		require.Empty(t, listSlowAfter(lastingDelayDuration, 1, 1, 900), "one stall")
		require.Empty(t, listSlowAfter(9*time.Second, 1, 1, 1))
	}
	require.Equal(t, []uint64{3}, listSlowAfter(lastingDelayDuration+time.Second, 1, 1, 900))
	require.Equal(t, []uint64{3}, listSlowAfter(minSlowBackoff-time.Second, 1, 1, 1))
	require.Empty(t, listSlowAfter(2*time.Second, 1, 1, 1))

	require.Equal(t, []uint64{3}, listSlowAfter(lastingDelayDuration+time.Second, 1, 1, 900))
	require.Equal(t, []uint64{3}, listSlowAfter(2*minSlowBackoff-time.Second, 1, 1, 1), "a recurrence doubles the backoff")
	require.Empty(t, listSlowAfter(2*time.Second, 1, 1, 1))

	require.Equal(t, []uint64{3}, listSlowAfter(lastingDelayDuration+time.Second, 1, 1, 900, 1, 1))
	require.Equal(t, []uint64{3}, listSlowAfter(time.Minute, 1, 900, 900, 1, 1), "two of five stores cannot both be slow")
	require.Equal(t, []uint64{2}, listSlowAfter(lastingDelayDuration+time.Second, 1, 900, 1),
		"a delayed store displaces one that has recovered")
	require.Equal(t, []uint64{2}, listSlowAfter(minSlowBackoff-time.Second, 1, 1, 900), "a displaced store displaces none")

	monitor = NewClusterMonitor()
	for range 4 {
		listSlowAfter(lastingDelayDuration/2, 1, 1, 300)
		listSlowAfter(time.Second, 1, 1, 1)
	}
	require.Equal(t, []uint64{3}, listSlowAfter(time.Second, 1, 1, 1), "frequent stalls")
	require.Equal(t, []uint64{3}, listSlowAfter(time.Hour, 1, 1, 90), "a slow store has half the threshold")
}

func TestNewMonitorAdoptsSlowStatus(t *testing.T) {
	t.Parallel()
	monitor, now := NewClusterMonitor(), time.Unix(1, 0)
	require.Equal(t, []uint64{2}, listSlowStores(monitor, now, map[uint64]StoreSample{1: {}, 2: {FormerSlowCause: "disk"}, 3: {FormerSlowCause: "disk"}}))
	healthy := map[uint64]StoreSample{1: {}, 2: {}, 3: {}}
	require.Equal(t, []uint64{2}, listSlowStores(monitor, now.Add(minSlowBackoff), healthy))
	require.Empty(t, listSlowStores(monitor, now.Add(minSlowBackoff+time.Second), healthy))
}

func TestSlowLinksAreAttributedToTheirCommonStore(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isDelayed       func(senderID, receiverID uint64) bool
		catchingUpID    uint64
		expectedNodeIDs []uint64
	}{
		"inbound":     {isDelayed: func(_, receiverID uint64) bool { return receiverID == 2 }, expectedNodeIDs: []uint64{2}},
		"outbound":    {isDelayed: func(senderID, _ uint64) bool { return senderID == 2 }, expectedNodeIDs: []uint64{2}},
		"catching up": {isDelayed: func(_, receiverID uint64) bool { return receiverID == 2 }, catchingUpID: 2},
		"one pair":    {isDelayed: func(senderID, receiverID uint64) bool { return senderID+receiverID == 3 }},
		"all pairs":   {isDelayed: func(_, _ uint64) bool { return true }},
	} {
		for _, storeCount := range []uint64{3, 12} {
			samples := map[uint64]StoreSample{}
			for senderID := uint64(1); senderID <= storeCount; senderID++ {
				samples[senderID] = StoreSample{AppendDelaysMicroseconds: map[uint64]int64{}, IsCatchingUp: senderID == test.catchingUpID}
				for receiverID := uint64(1); receiverID <= storeCount; receiverID++ {
					if senderID != receiverID && test.isDelayed(senderID, receiverID) {
						samples[senderID].AppendDelaysMicroseconds[receiverID] = 400_000
					} else if senderID != receiverID {
						samples[senderID].AppendDelaysMicroseconds[receiverID] = 1000
					}
				}
			}
			monitor := NewClusterMonitor()
			require.Empty(t, listSlowStores(monitor, time.Unix(1, 0), samples))
			nodeIDs := listSlowStores(monitor, time.Unix(1, 0).Add(meanDelayDuration), samples)
			require.Equal(t, test.expectedNodeIDs, nodeIDs, "%s, %d stores", name, storeCount)
		}
	}
}

func TestPeersShowSlowLinkOfStoreWithOverdueHeartbeat(t *testing.T) {
	t.Parallel()
	delayed := StoreSample{AppendDelaysMicroseconds: map[uint64]int64{3: 900_000}}
	for name, test := range map[string]struct {
		samples         map[uint64]StoreSample
		expectedNodeIDs []uint64
	}{
		"delayed": {map[uint64]StoreSample{1: delayed, 2: delayed, 3: {IsOverdue: true}}, []uint64{3}},
		"down":    {map[uint64]StoreSample{1: {PeakDiskDelay: time.Second}, 2: {}, 3: {IsOverdue: true}}, nil},
	} {
		monitor := NewClusterMonitor()
		require.Empty(t, listSlowStores(monitor, time.Unix(1, 0), test.samples))
		nodeIDs := listSlowStores(monitor, time.Unix(1, 0).Add(lastingDelayDuration), test.samples)
		require.Equal(t, test.expectedNodeIDs, nodeIDs, name)
	}
}

func TestBalancingIsSuspendedAfterSlowTransferAndDuringCatchUp(t *testing.T) {
	t.Parallel()
	monitor, now := NewClusterMonitor(), time.Unix(1, 0)
	for index, step := range []struct {
		// transferDuration is that of a transfer to store 1, which elapsed follows.
		transferDuration, elapsed time.Duration
		isSuspended               bool
	}{
		{timing.TransferTimeout - 1, 0, false},
		{timing.TransferTimeout, 0, true},
		// Concurrent transfers count as one.
		{timing.TransferTimeout, minTransferBackoff, true},
		{0, time.Second, false},
		{timing.TransferTimeout, 2 * minTransferBackoff, true},
		{0, time.Second, false},
		{0, maxStoreBackoff, false},
		{timing.TransferTimeout, minTransferBackoff + time.Second, false},
	} {
		monitor.RecordTransfer(now, 1, step.transferDuration)
		now = now.Add(step.elapsed)
		expected := map[uint64]StoreStatus{1: {IsBalancingSuspended: step.isSuspended}, 2: {}, 3: {IsBalancingSuspended: true}}
		require.Equal(t, expected, monitor.ObserveStores(now, map[uint64]StoreSample{1: {}, 2: {}, 3: {IsCatchingUp: true}}), "step %d", index)
	}
}

func TestMeanSyncDurationMakesStoreSlow(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		milliseconds  []time.Duration
		expectedDelay time.Duration
	}{
		"far above the others":      {[]time.Duration{5, 5, 500}, meanDelayDuration},
		"six times the others":      {[]time.Duration{5, 5, 30}, lastingDelayDuration},
		"too short to matter":       {[]time.Duration{1, 1, 20}, time.Minute},
		"all disks are slow":        {[]time.Duration{200, 300, 900}, time.Minute},
		"most stores write nothing": {[]time.Duration{0, 0, 0, 0, 0, 0, 40, 40, 40}, time.Minute},
	} {
		samples, monitor := map[uint64]StoreSample{}, NewClusterMonitor()
		for index, duration := range test.milliseconds {
			samples[uint64(index+1)] = StoreSample{MeanSyncDuration: duration * time.Millisecond}
		}
		var delay time.Duration
		for delay < time.Minute && len(listSlowStores(monitor, time.Unix(1, 0).Add(delay), samples)) == 0 {
			delay += timing.PlacementInterval
		}
		require.Equal(t, test.expectedDelay, delay, name)
	}
}

func TestLateHeartbeatMakesStoreSlowOnlyIfNextIsLateToo(t *testing.T) {
	t.Parallel()
	monitor, now := NewClusterMonitor(), time.Unix(1, 0)
	listSlowAfterPasses := func(passCount int, addedDelay time.Duration) (nodeIDs []uint64) {
		for range passCount {
			now = now.Add(timing.PlacementInterval)
			nodeIDs = listSlowStores(monitor, now, map[uint64]StoreSample{1: {}, 2: {}, 3: {AddedHeartbeatDelay: addedDelay}})
		}
		return nodeIDs
	}
	require.Empty(t, listSlowAfterPasses(2, time.Second))
	require.Empty(t, listSlowAfterPasses(4, 0))
	require.Equal(t, []uint64{3}, listSlowAfterPasses(3, 300*time.Millisecond))
}

func TestFrequentPausesMakeStoreSlow(t *testing.T) {
	t.Parallel()
	for pause, expectedNodeIDs := range map[time.Duration][]uint64{500 * time.Millisecond: nil, time.Second: {3}} {
		monitor, samples := NewClusterMonitor(), map[uint64]StoreSample{1: {}, 2: {}, 3: {PeakLoopDelay: pause}}
		require.Empty(t, listSlowStores(monitor, time.Unix(1, 0), samples))
		require.Equal(t, expectedNodeIDs, listSlowStores(monitor, time.Unix(1, 0).Add(lastingDelayDuration), samples))
	}
}

func TestHungDiskMakesSaturatedStoreSlow(t *testing.T) {
	t.Parallel()
	saturated := StoreSample{PeakLoopDelay: 550 * time.Millisecond, MeanSyncDuration: timing.StallTimeout}
	monitor, samples := NewClusterMonitor(), map[uint64]StoreSample{
		1: {MeanSyncDuration: time.Millisecond}, 2: {MeanSyncDuration: time.Millisecond}, 3: saturated,
	}
	require.Empty(t, listSlowStores(monitor, time.Unix(1, 0), samples))
	require.Equal(t, []uint64{3}, listSlowStores(monitor, time.Unix(1, 0).Add(meanDelayDuration), samples))
}

// A coordinator that lacks CPU responds to some stores much later than to others.
func TestSaturatedCoordinatorMakesNoStoreSlow(t *testing.T) {
	t.Parallel()
	for loopDelay, expectedNodeIDs := range map[time.Duration][]uint64{0: {3}, 200 * time.Millisecond: nil} {
		late := StoreSample{CoordinatorLoopDelay: loopDelay, RoundTrip: time.Second, AddedHeartbeatDelay: time.Second}
		monitor, samples := NewClusterMonitor(), map[uint64]StoreSample{1: {}, 2: {}, 3: late}
		require.Empty(t, listSlowStores(monitor, time.Unix(1, 0), samples))
		require.Equal(t, expectedNodeIDs, listSlowStores(monitor, time.Unix(1, 0).Add(lastingDelayDuration), samples))
	}
}
