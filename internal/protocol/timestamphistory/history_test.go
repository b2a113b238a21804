package timestamphistory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestFullTimestampHistoryStillBoundsOldAllocationTimes(t *testing.T) {
	var history History
	startTime := time.Unix(1<<30, 0)
	first := uint64(startTime.Add(time.Hour).UnixMilli()) << pb.TimestampCounterBits
	for offset := range uint64(2 * maxHistoryLength) {
		history.RecordTimestamp(first+offset, startTime.Add(time.Duration(offset)*time.Second))
	}
	require.LessOrEqual(t, len(history.samples), maxHistoryLength)
	for offset := range uint64(2 * maxHistoryLength) {
		allocationTime := startTime.Add(time.Duration(offset) * time.Second)
		require.WithinRange(t, history.EstimateAllocationTime(first+offset), allocationTime, allocationTime.Add(3*time.Second))
	}
	require.WithinDuration(t, time.UnixMilli(1), history.EstimateAllocationTime(1<<pb.TimestampCounterBits), 0)
}
