package gc

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/coordinator/leadership"
	"github.com/cutwater/cutwater/internal/coordinator/metadata"
	"github.com/cutwater/cutwater/proto/pb"
)

func TestOnlyOlderFeedExpiresWhenLowDiskFills(t *testing.T) {
	t.Parallel()
	for _, history := range []string{"plain", "removed store", "new leader"} {
		t.Run(history, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				testOnlyOlderFeedExpiresWhenLowDiskFills(t, history == "removed store", history == "new leader")
			})
		})
	}
}

func testOnlyOlderFeedExpiresWhenLowDiskFills(t *testing.T, hasRemovedStore, hasNewLeader bool) {
	term := leadership.NewTerm(t.Context(), 1, leadership.Config{State: metadata.Load(&pb.CoordinatorState{}, 1), Logger: slog.New(slog.DiscardHandler)})
	collector := NewCollector(term, nil, 0)
	now := &sample{Timestamp: 100, ElapsedNs: 1000, FlushedBytes: 5000}
	collector.state = &pb.CollectorState{Samples: []*sample{{}}, ElapsedNs: now.ElapsedNs, FlushedBytes: now.FlushedBytes}
	createFeed := func(name string, timestamp uint64) error {
		return collector.changeFeed(&pb.FeedRequest{Operation: pb.FeedRequest_CREATE, Name: name, Timestamp: timestamp, MaxLagNs: 2000}, now)
	}
	require.NoError(t, createFeed("older", 10))
	require.NoError(t, createFeed("newer", 50))

	collector.state.Samples = []*sample{now}
	reportLowDisk := func(nodeID uint64, availableBytes int64) {
		disk := &pb.DiskStatus{Level: pb.DiskStatus_LOW, AvailableBytes: availableBytes, ReserveBytes: 100 * pinCostDivisor}
		collector.RecordHeartbeat(&pb.HeartbeatRequest{Store: &pb.StoreRecord{NodeId: nodeID}, Disk: disk, LastTimestamp: 20})
	}
	if hasRemovedStore {
		reportLowDisk(2, 1000)
		for range 4 {
			collector.expireFeeds()
			time.Sleep(time.Minute)
		}
		collector.expireFeeds()
	}
	reportLowDisk(1, 1000)
	reportLowDisk(1, 900)
	if hasNewLeader {
		collector.raiseFence()
		state := collector.state.CloneVT()
		collector = NewCollector(term, nil, 0)
		collector.state = state
	}
	// The alert has a minute of "for", and is scraped and evaluated every 15 s.
	for _, delay := range []time.Duration{0, 90 * time.Second} {
		time.Sleep(delay)
		reportLowDisk(1, 900)
		collector.raiseFence()
		collector.expireFeeds()
		require.Empty(t, listFeedStatuses(collector.state)[1].ExpiryCause, "the feed has expired before its alert")
	}
	time.Sleep(90 * time.Second)
	reportLowDisk(1, 900)
	collector.raiseFence()
	collector.expireFeeds()
	require.Equal(t, []*pb.FeedStatus{
		{Name: "newer", MaxLagNs: 2000, LagNs: 500, RetainedBytes: 2500}, {Name: "older", MaxLagNs: 2000, LagNs: 900, ExpiryCause: "disk_space"},
	}, listFeedStatuses(collector.state))
	require.ErrorContains(t, createFeed("late", 49), "below the garbage collection fence 50")
}

func TestFlushMeterSkipsFirstTotalAndRestart(t *testing.T) {
	t.Parallel()
	meter := flushMeter{totalByNodeID: map[uint64]uint64{}}
	for _, totalBytes := range []uint64{1000, 1030, 0, 4} {
		meter.recordTotal(1, totalBytes)
	}
	require.Equal(t, []int64{34, 0}, []int64{meter.takeIncrease(), meter.takeIncrease()})
}

// Failure: the feed yields to the loss of space during the first shortage.
func TestFeedSurvivesLowDiskThatFilledOnlyInEarlierShortage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		term := leadership.NewTerm(t.Context(), 1, leadership.Config{State: metadata.Load(&pb.CoordinatorState{}, 1), Logger: slog.New(slog.DiscardHandler)})
		collector, now := NewCollector(term, nil, 0), &sample{Timestamp: 100, ElapsedNs: 1000}
		collector.state = &pb.CollectorState{Samples: []*sample{{}}, ElapsedNs: now.ElapsedNs}
		require.NoError(t, collector.changeFeed(&pb.FeedRequest{Operation: pb.FeedRequest_CREATE, Name: "feed", Timestamp: 10}, now))
		collector.state.Samples = []*sample{now}
		reportDisk := func(level pb.DiskStatus_Level, availableBytes int64, duration time.Duration) (expiryCause string) {
			for range duration / maxTickInterval {
				disk := &pb.DiskStatus{Level: level, AvailableBytes: availableBytes, ReserveBytes: 100 * pinCostDivisor}
				collector.RecordHeartbeat(&pb.HeartbeatRequest{Store: &pb.StoreRecord{NodeId: 1}, Disk: disk, LastTimestamp: 20})
				collector.raiseFence()
				collector.expireFeeds()
				time.Sleep(maxTickInterval)
			}
			return collector.state.Feeds[0].ExpiryCause
		}
		require.Empty(t, reportDisk(pb.DiskStatus_LOW, 1000, time.Minute))
		require.Empty(t, reportDisk(pb.DiskStatus_LOW, 900, time.Minute))
		require.Empty(t, reportDisk(pb.DiskStatus_OK, 9000, time.Minute))
		require.Empty(t, reportDisk(pb.DiskStatus_LOW, 1000, 2*feedWarningPeriod))
		require.Equal(t, "disk_space", reportDisk(pb.DiskStatus_LOW, 900, time.Minute))
	})
}
