package gc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestInheritedLeaseEndsWithItsRelease(t *testing.T) {
	t.Parallel()
	now, earlier, later := time.Now(), newPinTable(), newPinTable()
	require.NoError(t, earlier.update(&pb.PinRequest{PinId: 1, Timestamp: 10, TtlNs: time.Hour.Nanoseconds()}, now))
	// The lease with the least timestamp among these is not listed under its own ID.
	for index := range int64(2 * maxListedLeases) {
		require.NoError(t, earlier.update(&pb.PinRequest{PinId: uint64(2 + index), Timestamp: uint64(20 + index), TtlNs: time.Minute.Nanoseconds() + index}, now))
	}
	later.inheritLeases(earlier.listLeases(now), now)
	requireFence := func(expected uint64, delay time.Duration) {
		t.Helper()
		fence, _ := later.raiseFence(1000, now.Add(delay))
		require.Equal(t, expected, fence)
	}
	requireFence(10, time.Minute)
	require.NoError(t, later.update(&pb.PinRequest{PinId: 1}, now))
	requireFence(20, time.Minute)
	requireFence(1000, time.Minute+leaseSlack+time.Second)
}

func TestInheritedLeaseLastsForItsTTL(t *testing.T) {
	t.Parallel()
	now, table := time.Now(), newPinTable()
	table.inheritLeases([]*pb.PinRequest{{PinId: 1, Timestamp: 10, TtlNs: time.Hour.Nanoseconds()}}, now)
	fence, _ := table.raiseFence(1000, now.Add(time.Hour))
	require.EqualValues(t, 10, fence)
	fence, _ = table.raiseFence(1000, now.Add(time.Hour+time.Second))
	require.EqualValues(t, 1000, fence)
}

func TestChangesOfLeaderDoNotExtendSummary(t *testing.T) {
	t.Parallel()
	const termDuration = 10 * time.Second
	now, table, pinID := time.Now(), newPinTable(), uint64(0)
	for termIndex := range uint64(20) {
		for range 2 * maxListedLeases {
			pinID++
			require.NoError(t, table.update(&pb.PinRequest{PinId: pinID, Timestamp: 1 + termIndex, TtlNs: time.Minute.Nanoseconds()}, now))
		}
		leases := table.listLeases(now)
		table = newPinTable()
		table.inheritLeases(leases, now)
		now = now.Add(termDuration)
	}
	fence, _ := table.raiseFence(1000, now)
	require.EqualValues(t, 21-(time.Minute+leaseSlack)/termDuration, fence)
}

func TestManyLongLeasesCanBeReleasedAfterChangeOfLeader(t *testing.T) {
	t.Parallel()
	const leaseCount = 3 * maxListedLeases
	now, earlier, later := time.Now(), newPinTable(), newPinTable()
	for pinID := range uint64(leaseCount) {
		require.NoError(t, earlier.update(&pb.PinRequest{PinId: pinID, Timestamp: 10, TtlNs: time.Hour.Nanoseconds()}, now))
	}
	later.inheritLeases(earlier.listLeases(now), now)
	for pinID := range uint64(leaseCount) {
		require.NoError(t, later.update(&pb.PinRequest{PinId: pinID}, now))
	}
	fence, _ := later.raiseFence(1000, now)
	require.EqualValues(t, 1000, fence)
}
