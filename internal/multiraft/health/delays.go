package health

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
)

// A store that waits for its CPU measures long fsyncs and round trips too, because each of their steps
// waits in a run queue. Such a store is busy and not faulty: a forced election would only pass all its
// load to two peers. So a delay counts only if the store's scheduling delay cannot explain it.

const (
	// schedulingDelayFactor is the greatest ratio of a delay to the scheduling delay that explains it.
	// Saturated stores that shared their cores with other processes have reached 3.8.
	schedulingDelayFactor = 6
	// schedulingDelayDecay is the time constant with which the peak of the scheduling delay decays. The
	// few ticks of one heartbeat can all be on time in a saturated store.
	schedulingDelayDecay = 4 * time.Second
)

// schedulingDelay is how long a node has recently waited for its CPU.
type schedulingDelay time.Duration

// addSample returns the greater of loopDelay and what remains of d after elapsed.
func (d schedulingDelay) addSample(loopDelay, elapsed time.Duration) schedulingDelay {
	decay := math.Exp(-elapsed.Seconds() / schedulingDelayDecay.Seconds())
	return max(schedulingDelay(loopDelay), schedulingDelay(decay*float64(d)))
}

// dropIfExplained returns zero if d can account for delay, and otherwise delay.
func (d schedulingDelay) dropIfExplained(delay time.Duration) time.Duration {
	if delay < min(schedulingDelayFactor*time.Duration(d), timing.StallTimeout) {
		return 0
	}
	return delay
}

// StoreSample is what a store reports in a heartbeat.
type StoreSample struct {
	// PeakLoopDelay is the longest recent wait of a tick for the event loop, which does no I/O.
	PeakLoopDelay time.Duration
	// CoordinatorLoopDelay is the same for the coordinator that has received the heartbeat.
	CoordinatorLoopDelay time.Duration
	// PeakDiskDelay is the longest recent log write or disk read. A stall of the applies does not count, since
	// overload causes those too, by full memtables. The store's own Monitor handles them.
	PeakDiskDelay time.Duration
	// MeanSyncDuration is that of the log's fsyncs since the last heartbeat, or zero without any.
	MeanSyncDuration time.Duration
	// RoundTrip is that of the previous heartbeat.
	RoundTrip time.Duration
	// AddedHeartbeatDelay is how much longer the heartbeat was on its way than the previous one. It shows a
	// queue on the link a round trip before RoundTrip does, and lasts only if the next heartbeat is late too.
	AddedHeartbeatDelay time.Duration
	// AppendDelaysMicroseconds has the mean delay of the appends to each peer, by node ID.
	AppendDelaysMicroseconds map[uint64]int64
	IsCatchingUp             bool
	// IsOverdue marks an old sample, whose delays are ignored. A delayed link also delays
	// heartbeats, so the peers' samples still count for the store.
	IsOverdue bool
	// FormerSlowCause is a recent StoreStatus.SlowCause from the monitor of an earlier leader.
	FormerSlowCause string
}

// storeDelays has the delays of one store in one pass of a ClusterMonitor.
type storeDelays struct {
	StoreSample
	// schedulingDelay is the decaying peak of PeakLoopDelay, and coordinatorDelay that of CoordinatorLoopDelay.
	schedulingDelay, coordinatorDelay schedulingDelay
	// peerDelays has the unexplained delay of the appends to or from each peer, by node ID.
	peerDelays map[uint64]time.Duration
	isSlow     bool
}

// updateDelays returns the successor of previous, which is elapsed older than samples. All are keyed by node ID.
func updateDelays(
	previous map[uint64]storeDelays, elapsed time.Duration, samples map[uint64]StoreSample,
) map[uint64]storeDelays {
	stores := map[uint64]storeDelays{}
	for nodeID, sample := range samples {
		if sample.IsOverdue {
			sample = StoreSample{IsOverdue: true, IsCatchingUp: sample.IsCatchingUp}
		}
		stores[nodeID] = storeDelays{
			StoreSample: sample, peerDelays: map[uint64]time.Duration{},
			schedulingDelay:  previous[nodeID].schedulingDelay.addSample(sample.PeakLoopDelay, elapsed),
			coordinatorDelay: previous[nodeID].coordinatorDelay.addSample(sample.CoordinatorLoopDelay, elapsed),
		}
	}
	for senderID, sender := range stores {
		for receiverID, microseconds := range sender.AppendDelaysMicroseconds {
			// A store that is catching up fills its links on purpose.
			if receiver, exists := stores[receiverID]; exists && !sender.IsCatchingUp && !receiver.IsCatchingUp {
				delay := time.Duration(microseconds) * time.Microsecond
				delay = max(sender.schedulingDelay, receiver.schedulingDelay).dropIfExplained(delay)
				delay = max(delay, sender.peerDelays[receiverID])
				sender.peerDelays[receiverID], receiver.peerDelays[senderID] = delay, delay
			}
		}
	}
	return stores
}

// getLinkDelay returns the delay that over a third of the store's peers, and at least two, have to it. So
// the peers of a slow store are not slow, and neither are the ends of a single slow link, which no quorum needs.
func (s storeDelays) getLinkDelay() (time.Duration, bool) {
	sorted := slices.Sorted(maps.Values(s.peerDelays))
	if len(sorted) < 2 {
		return 0, !s.IsOverdue
	}
	return sorted[len(sorted)-1-max(1, len(sorted)/3)], true
}

func (s storeDelays) getSyncDelay() (time.Duration, bool) {
	if s.IsCatchingUp {
		// Its writes are as large as the disk allows.
		return 0, false
	}
	return s.schedulingDelay.dropIfExplained(s.MeanSyncDuration), s.MeanSyncDuration > 0
}

func (s storeDelays) getPeakDiskDelay() (time.Duration, bool) {
	return s.schedulingDelay.dropIfExplained(s.PeakDiskDelay), !s.IsOverdue
}

func (s storeDelays) getRoundTrip() (time.Duration, bool) {
	return max(s.schedulingDelay, s.coordinatorDelay).dropIfExplained(s.RoundTrip), !s.IsOverdue
}

func (s storeDelays) getAddedHeartbeatDelay() (time.Duration, bool) {
	return max(s.schedulingDelay, s.coordinatorDelay).dropIfExplained(s.AddedHeartbeatDelay), !s.IsOverdue
}

func (s storeDelays) getPause() (time.Duration, bool) { return s.PeakLoopDelay, !s.IsOverdue }
