package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/timing"
)

// Stores 1 to 3 have the same shards, whose load delays the first of them that may lead.
func TestDelayThatFollowsLeadersEndsWithNoSlowStore(t *testing.T) {
	t.Parallel()
	monitor, now := NewClusterMonitor(), time.Unix(1, 0)
	var slowNodeIDs []uint64
	runFor := func(duration, delay time.Duration) (maxSlowCount int) {
		for end := now.Add(duration); now.Before(end); now = now.Add(timing.PlacementInterval) {
			samples := map[uint64]StoreSample{}
			for nodeID := range uint64(12) {
				samples[nodeID+1] = StoreSample{PeakDiskDelay: 10 * time.Millisecond}
			}
			leaderID := uint64(len(slowNodeIDs) + 1)
			appendDelays := map[uint64]int64{leaderID%3 + 1: 0, (leaderID+1)%3 + 1: 0}
			samples[leaderID] = StoreSample{PeakDiskDelay: delay, AppendDelaysMicroseconds: appendDelays}
			slowNodeIDs = listSlowStores(monitor, now, samples)
			maxSlowCount = max(maxSlowCount, len(slowNodeIDs))
		}
		return maxSlowCount
	}
	require.Equal(t, 1, runFor(10*time.Second, 200*time.Millisecond))
	require.Zero(t, runFor(time.Hour, 200*time.Millisecond))
	runFor(lastingDelayDuration+time.Second, 2*time.Second+time.Millisecond)
	require.Equal(t, []uint64{1}, slowNodeIDs, "a severe delay makes an overloaded store slow")
}

const moderateSyncDuration = 60 * time.Millisecond

// syncScenario has six stores, of which the first three have the same shards.
type syncScenario struct {
	monitor *ClusterMonitor
	now     time.Time
}

func newSyncScenario() *syncScenario { return &syncScenario{NewClusterMonitor(), time.Unix(1, 0)} }

// observeSyncs returns the slow stores after duration. The stores beyond syncDurations have fsyncs of 1 ms.
func (s *syncScenario) observeSyncs(duration time.Duration, syncDurations ...time.Duration) (slowNodeIDs []uint64) {
	for end := s.now.Add(duration); s.now.Before(end); s.now = s.now.Add(timing.PlacementInterval) {
		samples := map[uint64]StoreSample{}
		for index := range uint64(6) {
			firstID := index/3*3 + 1
			sample := StoreSample{MeanSyncDuration: time.Millisecond, AppendDelaysMicroseconds: map[uint64]int64{firstID + (index+1)%3: 0, firstID + (index+2)%3: 0}}
			if int(index) < len(syncDurations) {
				sample.MeanSyncDuration = syncDurations[index]
			}
			samples[index+1] = sample
		}
		slowNodeIDs = listSlowStores(s.monitor, s.now, samples)
	}
	return slowNodeIDs
}

func TestSlowStoreSharesLeadersUnlessItsDelayWasSevere(t *testing.T) {
	t.Parallel()
	expectations := map[time.Duration][]uint64{moderateSyncDuration: nil, 200 * time.Millisecond: {1}}
	for firstDuration, expectedNodeIDs := range expectations {
		s := newSyncScenario()
		require.Equal(t, []uint64{1}, s.observeSyncs(10*time.Second, firstDuration))
		require.Equal(t, expectedNodeIDs, s.observeSyncs(10*time.Second, moderateSyncDuration, moderateSyncDuration), "first fsyncs of %s", firstDuration)
	}
}

func TestStoreWithSlowSyncsIsSlowAgainAfterItsPeerRecovers(t *testing.T) {
	t.Parallel()
	s := newSyncScenario()
	require.Empty(t, s.observeSyncs(time.Hour, moderateSyncDuration, moderateSyncDuration))
	require.Equal(t, []uint64{1}, s.observeSyncs(minSharingBackoff+time.Second, moderateSyncDuration))
}

// Failure: the median omits idle stores, so the delay of the other two is no longer severe.
func TestSeverelyDelayedStoresStaySlowWhileOthersAreIdle(t *testing.T) {
	t.Parallel()
	const severeDuration = 300 * time.Millisecond
	s := newSyncScenario()
	require.Equal(t, []uint64{1, 2}, s.observeSyncs(10*time.Second, severeDuration, severeDuration))
	slowNodeIDs := s.observeSyncs(time.Minute, severeDuration, severeDuration, time.Millisecond, 0, 0, 0)
	require.Equal(t, []uint64{1, 2}, slowNodeIDs)
}
