package routing

import (
	"bytes"
	"context"
	"encoding/hex"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/proto/pb"
)

// TimelineID is a pb.Timeline.Id.
type TimelineID [16]byte

// String returns the ID in hexadecimal.
func (id TimelineID) String() string { return hex.EncodeToString(id[:]) }

func decodeTimelineID(encoded []byte) (id TimelineID) {
	copy(id[:], encoded)
	return id
}

// Maximum is a number that never decreases. It is safe for concurrent use.
type Maximum[Value ~uint64] struct{ value atomic.Uint64 }

// Load returns the greatest argument of Raise, or zero.
func (m *Maximum[Value]) Load() Value { return Value(m.value.Load()) }

// Raise stores value, if it is greater.
func (m *Maximum[Value]) Raise(value Value) { raiseTimestamp(&m.value, uint64(value)) }

// Timeline is what a router knows of a pb.Timeline. It holds the router's cached timestamps, since
// those of a lost timeline may be above the oracle's.
type Timeline struct {
	// ID is zero before the router's first timestamp.
	ID             TimelineID
	StartTimestamp uint64
	// LastTimestamp is the greatest that is known to be allocated.
	LastTimestamp Maximum[uint64]
	// No view reads below StableTimestamp, and none below PreferredTimestamp unless it meets a lock.
	StableTimestamp, PreferredTimestamp Maximum[uint64]
	// SnapshotCheckpoint is the greatest that this router has committed.
	SnapshotCheckpoint Maximum[uint64]

	// historyStart and clusterVersion are the greatest that a response with this timeline has had.
	historyStart, clusterVersion Maximum[uint64]
	// lineage has the ancestors, whose checkpoints are final, and then this timeline.
	lineage []*pb.Timeline
}

// FindAncestor returns nil unless t descends from the timeline with id.
func (t *Timeline) FindAncestor(id TimelineID) *pb.Timeline {
	for _, ancestor := range t.lineage[:max(len(t.lineage), 1)-1] {
		if bytes.Equal(ancestor.Id, id[:]) {
			return ancestor
		}
	}
	return nil
}

// GetMetadataCopy returns that of the pb.Timeline when the router learned of it.
func (t *Timeline) GetMetadataCopy() []byte {
	if len(t.lineage) == 0 {
		return nil
	}
	return t.lineage[len(t.lineage)-1].MetadataCopy
}

// GetHistoryStart returns the start of the history that t belongs to.
func (t *Timeline) GetHistoryStart() uint64 { return t.historyStart.Load() }

// InheritTimestamp lowers a timestamp of the router's previous timeline to one that precedes those of t.
func (t *Timeline) InheritTimestamp(previous *Timeline, timestamp uint64) uint64 {
	if previous.lineage == nil {
		return timestamp
	}
	return min(timestamp, t.StartTimestamp)
}

// knownTimeline follows the oracle. Timeline IDs have no order, so another ID from a store shows
// only that either the store or the router is stale.
type knownTimeline struct {
	current atomic.Pointer[Timeline]
	// mismatchCount counts those reports, and resolvedCount the ones that precede an allocation.
	mismatchCount atomic.Uint64
	resolvedCount Maximum[uint64]
}

// GetTimeline returns the timeline of the router's last timestamp.
func (c *CoordinatorClient) GetTimeline() *Timeline { return c.timeline.current.Load() }

// ConfirmTimeline returns a timeline that is as recent as every response so far. It needs the
// coordinators only if a store has reported another timeline or history.
func (c *OracleClient) ConfirmTimeline(ctx context.Context) (*Timeline, error) {
	mismatchCount, resolvedCount := c.timeline.mismatchCount.Load(), c.timeline.resolvedCount.Load()
	known := c.GetTimeline()
	if mismatchCount <= resolvedCount && known.lineage != nil && known.historyStart.Load() >= c.GetHistoryStart() {
		return known, nil
	}
	if _, err := c.AllocateTimestamp(ctx); err != nil {
		return nil, err
	}
	c.timeline.resolvedCount.Raise(mismatchCount)
	return c.GetTimeline(), nil
}

// RecordSenderTimestamp is RecordTimestamp for the sender of batch, unless that has another timeline or none.
func (c *CoordinatorClient) RecordSenderTimestamp(batch *pb.RequestBatch) {
	if timeline := c.GetTimeline(); timeline.ID != (TimelineID{}) && timeline.ID == decodeTimelineID(batch.TimelineId) {
		timeline.LastTimestamp.Raise(batch.LastTimestamp)
	}
}

// reportStoreTimeline must be called before the responses that came with encodedID are used. A
// store without a timeline has allocated no timestamp, and so serves no read.
func (c *CoordinatorClient) reportStoreTimeline(encodedID []byte) {
	if id := decodeTimelineID(encodedID); id != (TimelineID{}) && id != c.GetTimeline().ID {
		c.timeline.mismatchCount.Add(1)
	}
}

// learnTimeline returns the timeline of response, whose request named known. That request began
// after known was learned, so only a concurrent response can have a later timeline.
func (c *OracleClient) learnTimeline(known *Timeline, response *pb.TimestampResponse) (*Timeline, error) {
	responseID := known.ID
	if lineage := response.Timelines; len(lineage) > 0 {
		last := lineage[len(lineage)-1]
		responseID = decodeTimelineID(last.Id)
		next := &Timeline{ID: responseID, StartTimestamp: last.StartTimestamp, lineage: lineage}
		next.LastTimestamp.Raise(response.First)
		next.clusterVersion.Raise(uint64(response.History.GetClusterVersion()))
		next.StableTimestamp.Raise(next.InheritTimestamp(known, known.StableTimestamp.Load()))
		next.PreferredTimestamp.Raise(next.InheritTimestamp(known, known.PreferredTimestamp.Load()))
		c.timeline.current.CompareAndSwap(known, next)
	}
	current := c.GetTimeline()
	if current.ID != responseID {
		return nil, status.Errorf(codes.Unavailable, "timestamp %d is of timeline %s, but a concurrent response had timeline %s", response.First, responseID, current.ID)
	}
	current.historyStart.Raise(response.History.GetStartTimestamp())
	current.clusterVersion.Raise(uint64(response.History.GetClusterVersion()))
	return current, nil
}
