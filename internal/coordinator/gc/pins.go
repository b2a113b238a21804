package gc

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// pinCostDivisor gives the share of its reserve that a store which is low on space may lose
	// while one snapshot stays pinned. Twice that is half the distance to a refused write.
	pinCostDivisor = 8
	// maxListedPins bounds a status. Only the oldest pins hold the safe point.
	maxListedPins = 10
)

// pinTable has the pinned snapshots, and the fence that they hold back. It is safe for
// concurrent use, and has no clock.
//
// A pin yields to a disk that is low on space and still filling. It does not yield to one
// that is merely full, so that a cluster which refuses writes can be backed up.
type pinTable struct {
	mutex sync.Mutex
	pins  map[uint64]pin
	fence uint64
	// floor is the greatest timestamp below which reads are known to fail for another reason
	// than this table's fence.
	floor uint64
	// retained is the timestamp that the fence would have without pins.
	retained uint64
	// Pins below yieldedBelow no longer hold the fence.
	yieldedBelow uint64
	// marks has, for each store that is low on space, the start of its present loss of space.
	marks map[uint64]diskMark
	// summaryPinID is that of the summary in listLeases. It is random, as those of clients are.
	summaryPinID uint64
}

type pin struct {
	*pb.PinRequest
	expiry time.Time
}

type diskMark struct {
	timestamp                     uint64
	availableBytes, overheadBytes int64
}

// measureLoss returns the space that the disk has lost since the mark, apart from what
// compactions hold temporarily.
func (m diskMark) measureLoss(disk *pb.DiskStatus) int64 {
	return m.availableBytes - disk.AvailableBytes - max(disk.OverheadBytes-m.overheadBytes, 0)
}

func newPinTable() *pinTable {
	return &pinTable{pins: map[uint64]pin{}, marks: map[uint64]diskMark{}, summaryPinID: rand.Uint64()}
}

// update takes, renews or releases a pin.
func (t *pinTable) update(request *pb.PinRequest, now time.Time) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case request.Timestamp == 0:
		delete(t.pins, request.PinId)
	case request.Timestamp < max(t.fence, t.floor):
		return fmt.Errorf("timestamp %d is below the garbage collection fence %d", request.Timestamp, max(t.fence, t.floor))
	default:
		t.pins[request.PinId] = pin{request.CloneVT(), now.Add(max(timing.PinTTL, time.Duration(request.TtlNs)))}
	}
	return nil
}

// leaseSlack extends the stored expiry of the leases, so that most renewals need no log entry.
const leaseSlack = 2 * maxTickInterval

// isLease reports whether request asks for a pin that outlasts its renewals.
func isLease(request *pb.PinRequest) bool { return request.Timestamp != 0 && request.TtlNs > 0 }

// The next leader inherits maxListedLeases of a term's leases under their own IDs, or up to
// maxListedLongLeases that outlast maxSummaryTTL, which exceeds the TTL of a cursor.
const (
	maxListedLeases     = 32
	maxListedLongLeases = 4096
	maxSummaryTTL       = 90 * time.Second
)

// listLeases returns leases that cover all of the table's, each with its remaining TTL. Those that end last
// keep their IDs, so that their holders can release them. One summary holds the oldest timestamp of the others
// until their latest expiry. No inherited lease enters it, since each change of leader would then extend that one.
func (t *pinTable) listLeases(now time.Time) (leases []*pb.PinRequest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var inherited []*pb.PinRequest
	for pinID, p := range t.pins {
		if !isLease(p.PinRequest) || !now.Before(p.expiry) {
			continue
		}
		lease := &pb.PinRequest{PinId: pinID, Timestamp: p.Timestamp, TtlNs: p.expiry.Sub(now).Nanoseconds()}
		if p.Holder == inheritedHolder {
			inherited = append(inherited, lease)
		} else {
			lease.TtlNs += leaseSlack.Nanoseconds()
			leases = append(leases, lease)
		}
	}
	slices.SortFunc(leases, func(first, second *pb.PinRequest) int {
		return cmp.Or(cmp.Compare(second.TtlNs, first.TtlNs), cmp.Compare(first.PinId, second.PinId))
	})
	listedCount := maxListedLeases
	for listedCount < min(len(leases), maxListedLongLeases) && leases[listedCount].TtlNs > maxSummaryTTL.Nanoseconds() {
		listedCount++
	}
	if len(leases) > listedCount {
		summary := &pb.PinRequest{PinId: t.summaryPinID, Timestamp: math.MaxUint64, TtlNs: leases[listedCount].TtlNs}
		for _, lease := range leases[listedCount:] {
			summary.Timestamp = min(summary.Timestamp, lease.Timestamp)
		}
		leases = append(leases[:listedCount], summary)
	}
	slices.SortFunc(inherited, func(first, second *pb.PinRequest) int { return cmp.Compare(first.PinId, second.PinId) })
	return append(leases, inherited...)
}

const inheritedHolder = "a cursor of an earlier leader of the coordinators"

// inheritLeases adds a result of listLeases from an earlier term.
func (t *pinTable) inheritLeases(leases []*pb.PinRequest, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, lease := range leases {
		t.pins[lease.PinId] = pin{&pb.PinRequest{PinId: lease.PinId, Timestamp: lease.Timestamp, Holder: inheritedHolder, TtlNs: lease.TtlNs}, now.Add(time.Duration(lease.TtlNs))}
	}
}

// raiseFloor ends and refuses the pins below floor, which could keep no snapshot readable.
func (t *pinTable) raiseFloor(floor uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if floor > t.floor {
		t.floor = floor
		maps.DeleteFunc(t.pins, func(_ uint64, p pin) bool { return p.Timestamp < floor })
	}
}

// recordDisk follows the disk of a store. timestamp is about that of the measurement.
func (t *pinTable) recordDisk(nodeID uint64, disk *pb.DiskStatus, timestamp uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch mark, isMarked := t.marks[nodeID]; {
	case disk.GetLevel() == pb.DiskStatus_OK:
		delete(t.marks, nodeID)
		return
	case disk.IsOverheadUnknown:
		return
	case !isMarked || disk.AvailableBytes > mark.availableBytes:
	case mark.measureLoss(disk) >= disk.ReserveBytes/pinCostDivisor:
		t.yieldedBelow = max(t.yieldedBelow, mark.timestamp)
	default:
		return
	}
	t.marks[nodeID] = diskMark{timestamp, disk.AvailableBytes, disk.OverheadBytes}
}

// raiseYield lets the pins below timestamp yield, and returns the timestamp below which all do.
func (t *pinTable) raiseYield(timestamp uint64) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.yieldedBelow = max(t.yieldedBelow, timestamp)
	return t.yieldedBelow
}

// resetYield lets all pins hold the fence again, unless a store has last reported a low disk. It reports whether it did.
func (t *pinTable) resetYield() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.marks) > 0 {
		return false
	}
	t.yieldedBelow = 0
	return true
}

// raiseFence raises the fence to retained, to the oldest pin that has not yielded, or to the oldest feed. It
// returns the fence, and the pins that the fence has passed.
func (t *pinTable) raiseFence(retained uint64, now time.Time, feedTimestamps ...uint64) (fence uint64, revoked []*pb.PinRequest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.pins, func(_ uint64, p pin) bool { return now.After(p.expiry) })
	t.retained, fence = retained, retained
	for _, p := range t.pins {
		if p.Timestamp >= t.yieldedBelow {
			fence = min(fence, p.Timestamp)
		}
	}
	for _, timestamp := range feedTimestamps {
		fence = min(fence, timestamp)
	}
	t.fence = max(t.fence, fence)
	for pinID, p := range t.pins {
		if p.Timestamp < t.fence {
			revoked = append(revoked, p.PinRequest)
			delete(t.pins, pinID)
		}
	}
	return t.fence, revoked
}

// listHolding returns the oldest of the pins that are past the retention period.
func (t *pinTable) listHolding() (holding []*pb.PinRequest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, p := range t.pins {
		if p.Timestamp < t.retained {
			holding = append(holding, p.PinRequest)
		}
	}
	slices.SortFunc(holding, func(first, second *pb.PinRequest) int {
		return cmp.Or(cmp.Compare(first.Timestamp, second.Timestamp), cmp.Compare(first.Holder, second.Holder))
	})
	return holding[:min(len(holding), maxListedPins)]
}
