package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoreIsSlowOnlyWhileItAloneIsDelayed(t *testing.T) {
	t.Parallel()
	var detector slowStoreDetector
	now := time.Unix(1, 0)
	listSlowAfter := func(duration time.Duration, milliseconds ...time.Duration) (nodeIDs []uint64) {
		delays := map[uint64]time.Duration{}
		for index, delay := range milliseconds {
			delays[uint64(index+1)] = delay * time.Millisecond
		}
		for end := now.Add(duration); now.Before(end); now = now.Add(planInterval) {
			detector.update(now, delays)
		}
		for nodeID := range delays {
			if detector.isSlow(nodeID) {
				nodeIDs = append(nodeIDs, nodeID)
			}
		}
		return nodeIDs
	}
	require.Empty(t, listSlowAfter(time.Minute, 1, 1, 90), "below the least delay")
	require.Empty(t, listSlowAfter(time.Minute, 200, 300, 900), "all stores are busy")
	for range 3 {
		require.Empty(t, listSlowAfter(slowDuration, 1, 1, 900), "one stall")
		require.Empty(t, listSlowAfter(time.Second, 1, 1, 1))
	}
	require.Equal(t, []uint64{3}, listSlowAfter(slowDuration+time.Second, 1, 1, 900))
	require.Equal(t, []uint64{3}, listSlowAfter(slowHoldDuration-time.Second, 1, 900, 1), "two of three stores cannot both be slow")
	require.Empty(t, listSlowAfter(2*time.Second, 1, 1, 1))
}
