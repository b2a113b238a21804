package recorder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

var startTime = time.UnixMilli(1_700_000_000_000)

func newCluster(workers ...*pb.WorkerStatus) *pb.ClusterStatus {
	return &pb.ClusterStatus{Workers: workers, Shards: []*pb.ShardStatus{{Report: &pb.ShardReport{Shard: &pb.ShardDescriptor{Id: 1, Membership: pb.NewMembership([]uint64{1})}}}}}
}

func reportWatermark(tracker *lagTracker, storeName string, watermarkTime, now time.Time) {
	tracker.recordWatermarks(&pb.HeartbeatRequest{
		Store: &pb.StoreRecord{Name: storeName}, ShardWatermarks: map[uint64]uint64{1: uint64(watermarkTime.UnixMilli()) << pb.TimestampCounterBits},
	}, now, now)
}

func TestWatermarkOfDeposedLeaderRecordsNoLag(t *testing.T) {
	t.Parallel()
	tracker, cluster, now := &lagTracker{}, newCluster(&pb.WorkerStatus{Name: "worker"}), startTime.Add(20*time.Second)
	reportWatermark(tracker, "successor", now, now)
	reportWatermark(tracker, "resumed", startTime, now)
	require.Empty(t, tracker.observeCluster(cluster, now, now).Events)
	reportWatermark(tracker, "successor", now, now.Add(5*time.Second))
	require.Equal(t, "lag of up to 5s in shard 1 on successor", tracker.observeCluster(cluster, now.Add(5*time.Second), now.Add(5*time.Second)).Events[0].Message)
}

func TestLagWithoutWorkersNamesThatCause(t *testing.T) {
	t.Parallel()
	tracker := &lagTracker{}
	var span *pb.Event
	// The lag peaks after the worker has returned.
	for index, cluster := range []*pb.ClusterStatus{newCluster(), newCluster(&pb.WorkerStatus{Name: "worker"})} {
		now := startTime.Add(time.Duration(19+index) * time.Second)
		reportWatermark(tracker, "store", startTime, now)
		span = tracker.observeCluster(cluster, now, now).Events[0]
	}
	require.Equal(t, "lag of up to 20s in shard 1, while no worker ran", span.Message)
}

func TestLossAndReturnOfWorkerAreEvents(t *testing.T) {
	t.Parallel()
	tracker, running := newChangeTracker(nil, nil), newCluster(&pb.WorkerStatus{Name: "w", Observer: "a"}, &pb.WorkerStatus{Name: "w", Observer: "b"})
	var messages []string
	for _, cluster := range []*pb.ClusterStatus{running, newCluster(), newCluster(), running, running} {
		for _, event := range tracker.observeCluster(cluster) {
			messages = append(messages, event.Message)
		}
	}
	require.Equal(t, []string{"worker w is down", "worker w is live"}, messages)
}

func TestLagOfShardWithoutReportsKeepsGrowing(t *testing.T) {
	t.Parallel()
	tracker := &lagTracker{}
	reportWatermark(tracker, "store", startTime.Add(-time.Second), startTime)
	require.Zero(t, tracker.getUnreportedLag(startTime.Add(time.Second)))
	require.Equal(t, 61*time.Second, tracker.getUnreportedLag(startTime.Add(time.Minute)))
}

func TestLagIsMeasuredWhileTimestampsAreAheadOfClock(t *testing.T) {
	t.Parallel()
	tracker, cluster := &lagTracker{}, newCluster(&pb.WorkerStatus{Name: "worker"})
	reportWatermark(tracker, "store", startTime.Add(time.Hour), startTime)
	require.Empty(t, tracker.observeCluster(cluster, startTime, startTime).Events)
	now := startTime.Add(5 * time.Second)
	reportWatermark(tracker, "store", startTime.Add(time.Hour), now)
	events := tracker.observeCluster(cluster, now, now).Events
	require.Len(t, events, 1)
	require.Equal(t, "lag of up to 5s in shard 1 on store", events[0].Message)
}
