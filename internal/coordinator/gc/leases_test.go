package gc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/knownbug"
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
	requireFence(10, maxInheritedTTL)
	require.NoError(t, later.update(&pb.PinRequest{PinId: 1}, now))
	requireFence(20, maxInheritedTTL)
	requireFence(1000, maxInheritedTTL+time.Second)
}

func TestInheritedLeaseLastsForItsTTL(t *testing.T) {
	t.Parallel()
	now, table := time.Now(), newPinTable()
	table.inheritLeases([]*pb.PinRequest{{PinId: 1, Timestamp: 10, TtlNs: time.Hour.Nanoseconds()}}, now)
	fence, _ := table.raiseFence(1000, now.Add(time.Minute))
	knownbug.ExpectFailure(t, "cursor-of-stopped-gateway-ends-after-failover", func(t require.TestingT) { require.EqualValues(t, 10, fence) })
}
