package gc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestPinDoesNotYieldToOutputOfRunningCompaction(t *testing.T) {
	t.Parallel()
	const pinned, retained = 5, 100
	table, now := newPinTable(), time.Time{}
	require.NoError(t, table.update(&pb.PinRequest{PinId: 1, Timestamp: pinned}, now))
	for index, step := range []struct {
		availableBytes, overheadBytes int64
		expectedFence                 uint64
	}{{700, 200, pinned}, {300, 600, pinned}, {700, 200, pinned}, {650, 250, pinned}, {600, 200, retained}} {
		disk := &pb.DiskStatus{Level: pb.DiskStatus_FULL, AvailableBytes: step.availableBytes, OverheadBytes: step.overheadBytes, ReserveBytes: 100 * pinCostDivisor}
		table.recordDisk(1, disk, uint64(10*(index+1)))
		fence, _ := table.raiseFence(retained, now)
		require.Equal(t, step.expectedFence, fence, "step %d", index)
	}
}

func TestPinDoesNotYieldToFilesThatRestartedStoreHasYetToDelete(t *testing.T) {
	t.Parallel()
	const pinned, retained = 5, 100
	table, now := newPinTable(), time.Time{}
	require.NoError(t, table.update(&pb.PinRequest{PinId: 1, Timestamp: pinned}, now))
	for index, step := range []struct {
		availableBytes    int64
		isOverheadUnknown bool
		expectedFence     uint64
	}{{700, false, pinned}, {300, true, pinned}, {700, false, pinned}, {600, false, retained}} {
		disk := &pb.DiskStatus{Level: pb.DiskStatus_LOW, AvailableBytes: step.availableBytes, IsOverheadUnknown: step.isOverheadUnknown, ReserveBytes: 100 * pinCostDivisor}
		table.recordDisk(1, disk, uint64(10*(index+1)))
		fence, _ := table.raiseFence(retained, now)
		require.Equal(t, step.expectedFence, fence, "step %d", index)
	}
}

func TestPinYieldsOnlyToADiskThatIsLowAndFilling(t *testing.T) {
	const retained = 100
	table, now := newPinTable(), time.Time{}
	older, newer := &pb.PinRequest{PinId: 1, Timestamp: 5, Holder: "export"}, &pb.PinRequest{PinId: 2, Timestamp: 45, Holder: "backup"}
	require.NoError(t, table.update(older, now))
	require.NoError(t, table.update(newer, now))
	for index, step := range []struct {
		level          pb.DiskStatus_Level
		availableBytes int64
		expected       *pb.PinRequest
	}{
		{pb.DiskStatus_OK, 9000, older}, {pb.DiskStatus_OK, 2000, older}, {pb.DiskStatus_LOW, 1100, older}, {pb.DiskStatus_LOW, 1050, older},
		{pb.DiskStatus_LOW, 1000, newer}, {pb.DiskStatus_LOW, 1000, newer},
	} {
		table.recordDisk(1, &pb.DiskStatus{Level: step.level, AvailableBytes: step.availableBytes, ReserveBytes: 100 * pinCostDivisor}, uint64(10*(index+1)))
		fence, _ := table.raiseFence(retained, now)
		require.Equal(t, step.expected.Timestamp, fence, "step %d", index)
		require.Equal(t, step.expected.Holder, table.listHolding()[0].Holder, "step %d", index)
	}
	require.ErrorContains(t, table.update(older, now), "below the garbage collection fence")
}
