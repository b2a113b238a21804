package coordinator

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/timing"
)

func TestStoreIsSlowOnlyWhileItAloneIsDelayed(t *testing.T) {
	t.Parallel()
	var detector slowStoreDetector
	now := time.Unix(1, 0)
	listSlowAfter := func(duration time.Duration, milliseconds ...time.Duration) (nodeIDs []uint64) {
		heartbeats := map[uint64]heartbeat{}
		for index, delay := range milliseconds {
			heartbeats[uint64(index+1)] = heartbeat{delay: delay * time.Millisecond}
		}
		for end := now.Add(duration); now.Before(end); now = now.Add(timing.PlacementInterval) {
			nodeIDs = slices.Sorted(maps.Keys(detector.update(now, heartbeats)))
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

	require.Equal(t, []uint64{3}, listSlowAfter(slowDuration+time.Second, 1, 1, 900))
	require.Equal(t, []uint64{3}, listSlowAfter(2*slowHoldDuration-time.Second, 1, 1, 1), "a relapse doubles the hold")
	require.Empty(t, listSlowAfter(2*time.Second, 1, 1, 1))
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
			heartbeats := map[uint64]heartbeat{}
			for senderID := uint64(1); senderID <= storeCount; senderID++ {
				heartbeats[senderID] = heartbeat{appendDelaysMicroseconds: map[uint64]int64{}, isCatchingUp: senderID == test.catchingUpID}
				for receiverID := uint64(1); receiverID <= storeCount; receiverID++ {
					if senderID != receiverID && test.isDelayed(senderID, receiverID) {
						heartbeats[senderID].appendDelaysMicroseconds[receiverID] = 400_000
					} else if senderID != receiverID {
						heartbeats[senderID].appendDelaysMicroseconds[receiverID] = 1000
					}
				}
			}
			var detector slowStoreDetector
			require.Empty(t, detector.update(time.Unix(1, 0), heartbeats))
			causes := detector.update(time.Unix(1, 0).Add(slowLinkDuration), heartbeats)
			require.Equal(t, test.expectedNodeIDs, slices.Sorted(maps.Keys(causes)), "%s, %d stores", name, storeCount)
		}
	}
}
