package health

import (
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
)

const (
	// A delay is an outlier only above medianDelayFactor times that of the median store.
	medianDelayFactor = 5
	// Undelayed time counts against a store's score at 1/scoreDecayDivisor, so frequent stalls add up.
	scoreDecayDivisor = 3
	// meanDelayDuration spans two heartbeats, and suffices for a mean that is far too high.
	meanDelayDuration = 2 * timing.PlacementInterval
	// lastingDelayDuration is for a lower mean, and for a peak, which a single stall raises.
	lastingDelayDuration = 3 * time.Second
)

// symptom is one kind of delay that makes a store slow.
type symptom struct {
	// subject names the delay in a StoreStatus.SlowCause.
	subject string
	// getDelay returns the delay of a store, and whether it has a measurement.
	getDelay func(storeDelays) (delay time.Duration, isMeasured bool)
	// A store is slow once its delay has been an outlier above minDelay for duration.
	minDelay, duration time.Duration
	severity           severity
}

// severity says whether a symptom also makes a store slow beside a delayed peer; see shareLeaders.
type severity int

const (
	// severityLoadDependent is for a delay that the load of a store's leaders can cause.
	severityLoadDependent severity = iota
	// severityModerate is for a fault that costs less than one store that leads all shards of its copyset.
	severityModerate
	severitySevere
)

// symptoms has the severe ones first, since the first that applies names the cause.
var symptoms = []symptom{
	{"its network link", storeDelays.getLinkDelay, 100 * time.Millisecond, meanDelayDuration, severitySevere},
	{coordinatorLink, storeDelays.getAddedHeartbeatDelay, 100 * time.Millisecond, meanDelayDuration, severitySevere},
	{"its disk", storeDelays.getSyncDelay, 100 * time.Millisecond, meanDelayDuration, severitySevere},
	{"its disk", storeDelays.getPeakDiskDelay, 2 * time.Second, lastingDelayDuration, severitySevere},
	{"its disk", storeDelays.getPeakDiskDelay, 100 * time.Millisecond, lastingDelayDuration, severityLoadDependent},
	// A change waits for about ten fsyncs in turn.
	{"its disk", storeDelays.getSyncDelay, 25 * time.Millisecond, lastingDelayDuration, severityModerate},
	{coordinatorLink, storeDelays.getRoundTrip, 100 * time.Millisecond, lastingDelayDuration, severityModerate},
	// A saturated store has had ticks that were 500 ms late. Raft replaces a leader with pauses twice this long.
	{"frequent pauses", storeDelays.getPause, timing.LeaderTimeout / 2, lastingDelayDuration, severityLoadDependent},
}

const coordinatorLink = "its link to the coordinators"

// outlierTracker finds the stores that have a symptom.
type outlierTracker struct {
	symptom
	// records is keyed by node ID.
	records map[uint64]outlierRecord
}

// outlierRecord is as of sampleTime. score is the time for which the store has been an outlier, less
// 1/scoreDecayDivisor of the other time.
type outlierRecord struct {
	isOutlier    bool
	delay, score time.Duration
	sampleTime   time.Time
}

// computeThreshold counts the slow stores as undelayed. Two of them would otherwise be the median
// whenever only their copyset has writes, and would regain their leaders.
func (t *outlierTracker) computeThreshold(stores map[uint64]storeDelays) time.Duration {
	var delays []time.Duration
	for _, store := range stores {
		if delay, isMeasured := t.getDelay(store); store.isSlow {
			delays = append(delays, 0)
		} else if isMeasured {
			delays = append(delays, delay)
		}
	}
	if slices.Sort(delays); len(delays) == 0 {
		return t.minDelay
	}
	return max(t.minDelay, medianDelayFactor*delays[len(delays)/2])
}

// listOutliers returns the IDs of the stores that have the symptom, in ascending order.
func (t *outlierTracker) listOutliers(now time.Time, stores map[uint64]storeDelays) (nodeIDs []uint64) {
	threshold, next := t.computeThreshold(stores), map[uint64]outlierRecord{}
	for nodeID, store := range stores {
		delay, _ := t.getDelay(store)
		// A slow store has half the threshold, since a follower has less to do.
		isOutlier := delay > threshold || (store.isSlow && t.severity != severitySevere && 2*delay > threshold)
		last := t.records[nodeID]
		record := outlierRecord{isOutlier: isOutlier, delay: delay, score: last.score, sampleTime: now}
		if elapsed := now.Sub(last.sampleTime); !isOutlier {
			record.score = max(last.score-elapsed/scoreDecayDivisor, 0)
		} else if last.isOutlier {
			record.score = min(last.score+elapsed, t.duration)
		}
		if next[nodeID] = record; isOutlier && record.score == t.duration {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	t.records = next
	slices.Sort(nodeIDs)
	return nodeIDs
}
