package dispatch

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/registration"
	"github.com/cutwater/cutwater/internal/protocol/timestamphistory"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/proto/pb"
)

// WatermarkSampler reads the watermarks for the heartbeats, which must not wait for a leader's
// mutex. The zero value is ready, and it is safe for concurrent use.
type WatermarkSampler struct {
	// History must get the store's last timestamp about once a second.
	History timestamphistory.History
	// oracleHistory has the oracle's last timestamp at each heartbeat, with the time of the request.
	oracleHistory timestamphistory.History
	latest        atomic.Pointer[watermarkSample]
}

type watermarkSample struct {
	time      time.Time
	byShardID map[uint64]uint64
}

// SampleLeaders is a maintainer of leader.Set.RunMaintenance.
func (s *WatermarkSampler) SampleLeaders(pass leader.MaintenancePass) {
	if !pass.IsFull {
		return
	}
	byShardID := make(map[uint64]uint64, len(pass.Leaders))
	for _, l := range pass.Leaders {
		if watermark := computeWatermark(l); watermark != 0 {
			byShardID[l.Shard.Id] = watermark
		}
	}
	s.latest.Store(&watermarkSample{time.Now(), byShardID})
}

// AddToHeartbeat sets the watermarks of request, unless an earlier request has had the last sample.
func (s *WatermarkSampler) AddToHeartbeat(request *pb.HeartbeatRequest) {
	if sample := s.latest.Swap(nil); sample != nil {
		request.ShardWatermarks, request.WatermarkAgeMs = sample.byShardID, time.Since(sample.time).Milliseconds()
		request.MaxShardLagsMs = make(map[uint64]int64, len(sample.byShardID))
		for shardID, watermark := range sample.byShardID {
			if minAllocationTime, isFound := s.oracleHistory.FindLastTimeBelow(watermark); isFound {
				request.MaxShardLagsMs[shardID] = sample.time.Sub(minAllocationTime).Milliseconds()
			}
		}
	}
}

// RecordHeartbeatResponse takes the response to a heartbeat that was sent after requestTime.
func (s *WatermarkSampler) RecordHeartbeatResponse(response *pb.HeartbeatResponse, requestTime time.Time) {
	if response.LastOracleTimestamp != 0 {
		s.oracleHistory.RecordTimestamp(response.LastOracleTimestamp, requestTime)
	}
}

// computeWatermark covers the observers that throttle writes, since the others may fall behind by
// design. It ignores backfills and quarantined rows, and is zero until the leader serves.
func computeWatermark(l *leader.Leader) uint64 {
	indexes := l.LockIndexes()
	defer l.UnlockIndexes()
	watermark := l.GetStableTimestamp()
	for _, column := range indexes.Notifications.Columns {
		if column.ThrottlesWrites && registration.HasTableRows(l.Shard, column) {
			watermark = cmp.Or(indexes.Notifications.GetProgress(column, l.Shard.Start, l.Shard.End, watermark).ProcessedExceptQuarantined, watermark)
		}
	}
	return watermark
}
