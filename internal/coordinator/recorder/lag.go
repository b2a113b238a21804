package recorder

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/base/nonce"
	"github.com/cutwater/cutwater/internal/coordinator/eventlog"
	"github.com/cutwater/cutwater/internal/protocol/timestamphistory"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// lagThreshold is the freshness target. A span lasts while some shard exceeds it.
	lagThreshold = 2 * time.Second
	// spanGap is the time below lagThreshold that ends a span, so that a lag near it is one event.
	spanGap = 5 * time.Second
	// reportTimeout is the age of a shard's last watermark from which that counts as having stopped.
	reportTimeout = timing.StoreSuspectTimeout
)

// shardLag is the lag of one shard at reportTime. storeName is empty if no store has reported it.
type shardLag struct {
	shardID    uint64
	storeName  string
	lag        time.Duration
	reportTime time.Time
	// watermark is that of the report. isStopped is set if the reports have ceased since.
	watermark uint64
	isStopped bool
}

// lagTracker turns the watermarks of shards into spans of lag and into samples. Its zero value is ready.
// In its methods, now is of the clock of the timestamps, and monotonicNow has no steps.
type lagTracker struct {
	mutex     sync.Mutex
	byShardID map[uint64]shardLag
	// peak is the greatest lag since the last call of takeSlowestShard.
	peak shardLag
	// history has the watermarks of all shards. It uses no store's clock.
	history timestamphistory.History

	// observeCluster owns the remaining fields. Their messages are replaced, not modified.
	span *pb.Event
	// lacksWorkers is set if no worker ran at some time of span.
	lacksWorkers bool
	// sample covers the current interval.
	sample *pb.LagSample
}

func (t *lagTracker) recordWatermarks(request *pb.HeartbeatRequest, now, monotonicNow time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byShardID == nil {
		t.byShardID = map[uint64]shardLag{}
	}
	sampleTime := now.Add(-time.Duration(request.WatermarkAgeMs) * time.Millisecond)
	for shardID, watermark := range request.ShardWatermarks {
		storeName := request.Store.GetName()
		if previous := t.byShardID[shardID]; watermark < previous.watermark && storeName != previous.storeName {
			// A store that resumes from a pause samples the shards that it has lost meanwhile.
			continue
		}
		t.history.RecordTimestamp(watermark, sampleTime)
		lag := sampleTime.Sub(t.history.EstimateAllocationTime(watermark))
		// The difference includes each forward step of the clock, also one at a change of leader.
		if maxLagMs, isKnown := request.MaxShardLagsMs[shardID]; isKnown {
			lag = min(lag, time.Duration(maxLagMs)*time.Millisecond)
		}
		t.byShardID[shardID] = shardLag{shardID: shardID, storeName: storeName, lag: lag, reportTime: monotonicNow, watermark: watermark}
		t.raisePeak(t.byShardID[shardID])
	}
}

func (t *lagTracker) raisePeak(shard shardLag) {
	if shard.lag > t.peak.lag {
		t.peak = shard
	}
}

// takeSlowestShard returns the greatest lag since its last call, and forgets the merged shards.
func (t *lagTracker) takeSlowestShard(cluster *pb.ClusterStatus, monotonicNow time.Time) shardLag {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := make(map[uint64]shardLag, len(cluster.Shards))
	for _, status := range cluster.Shards {
		descriptor := status.Report.Shard
		shard := cmp.Or(t.byShardID[descriptor.Id], shardLag{shardID: descriptor.Id, reportTime: monotonicNow})
		current[descriptor.Id] = shard
		if age := monotonicNow.Sub(shard.reportTime); age >= reportTimeout {
			t.raisePeak(shardLag{shardID: descriptor.Id, storeName: findStoppedStore(cluster, descriptor, shard.storeName), lag: shard.lag + age, isStopped: true})
		}
	}
	slowest := t.peak
	t.byShardID, t.peak = current, shardLag{}
	return slowest
}

// getUnreportedLag returns the greatest lag of a shard whose leader has stopped reporting, or zero.
func (t *lagTracker) getUnreportedLag(monotonicNow time.Time) (lag time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, shard := range t.byShardID {
		if age := monotonicNow.Sub(shard.reportTime); age >= reportTimeout {
			lag = max(lag, shard.lag+age)
		}
	}
	return lag
}

// findStoppedStore returns a store of shard that is down, preferably lastLeaderName, or else that name.
func findStoppedStore(cluster *pb.ClusterStatus, shard *pb.ShardDescriptor, lastLeaderName string) (name string) {
	for _, store := range cluster.Stores {
		if !store.IsRunning() && shard.Membership.FindNode(store.Store.NodeId) != nil && (name == "" || store.Store.Name == lastLeaderName) {
			name = store.Store.Name
		}
	}
	return cmp.Or(name, lastLeaderName)
}

// observeCluster returns what to append to the event log.
func (t *lagTracker) observeCluster(cluster *pb.ClusterStatus, now, monotonicNow time.Time) *pb.EventLog {
	slowest, addition := t.takeSlowestShard(cluster, monotonicNow), &pb.EventLog{}
	previous := t.sample
	t.sample = &pb.LagSample{TimeMs: now.Truncate(eventlog.LagSampleInterval).UnixMilli(), MaxLagMs: slowest.lag.Milliseconds()}
	if previous.GetTimeMs() == t.sample.TimeMs {
		t.sample.MaxLagMs = max(t.sample.MaxLagMs, previous.GetMaxLagMs())
	} else {
		addition.LagSamples = append(addition.LagSamples, cmp.Or(previous, t.sample))
	}
	if slowest.lag > lagThreshold {
		t.lacksWorkers = len(cluster.Workers) == 0 || (t.lacksWorkers && t.span != nil)
		t.span = extendSpan(t.span, slowest, t.lacksWorkers, now)
		addition.Events, addition.LagSamples = []*pb.Event{t.span}, append(addition.LagSamples, t.sample)
	} else if t.span != nil && now.Sub(time.UnixMilli(t.span.GetEndMs())).Abs() >= spanGap {
		addition.Events, t.span = finishLagEvents([]*pb.Event{t.span}), nil
	}
	return addition
}

// extendSpan returns a copy of span that lasts until now, or a new span if that is nil.
func extendSpan(span *pb.Event, slowest shardLag, lacksWorkers bool, now time.Time) *pb.Event {
	if span = span.CloneVT(); span == nil {
		span = &pb.Event{Id: nonce.New(), Kind: pb.EventKindLag, TimeMs: now.Add(lagThreshold - slowest.lag).UnixMilli(), IsUnfinished: true}
	}
	span.DurationMs = max(span.DurationMs, now.UnixMilli()-span.TimeMs)
	if slowest.lag.Milliseconds() > span.MaxLagMs {
		span.MaxLagMs, span.ShardId, span.StoreName = slowest.lag.Milliseconds(), slowest.shardID, slowest.storeName
		suffix := " on " + cmp.Or(slowest.storeName, "no known leader")
		if lacksWorkers && !slowest.isStopped {
			suffix = ", while no worker ran"
		}
		span.Message = fmt.Sprintf("lag of up to %s in shard %d%s", slowest.lag.Round(100*time.Millisecond), slowest.shardID, suffix)
	}
	return span
}

// finishLagEvents returns finished copies of the unfinished spans among events.
func finishLagEvents(events []*pb.Event) (finished []*pb.Event) {
	for _, event := range events {
		if event.Kind == pb.EventKindLag && event.IsUnfinished {
			event = event.CloneVT()
			event.IsUnfinished = false
			finished = append(finished, event)
		}
	}
	return finished
}
