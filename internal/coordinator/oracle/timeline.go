package oracle

import (
	"crypto/rand"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/coordinator/metadata"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxTimelineBytes bounds the range checkpoints that an outage accumulates. Every client receives them.
const maxTimelineBytes = 256 << 10

func (o *Oracle) needsTimeline() bool {
	return o.mayFollowRollback.Load() || len(o.term.State.GetTimelines()) == 0
}

// ensureTimeline commits a new timeline, unless the term can continue the last one.
func (o *Oracle) ensureTimeline() error {
	if !o.needsTimeline() {
		return nil
	}
	o.timelineMutex.Lock()
	defer o.timelineMutex.Unlock()
	if !o.needsTimeline() {
		return nil
	}
	var timelineID routing.TimelineID
	_, _ = rand.Read(timelineID[:]) // It never fails.
	timeline := &pb.Timeline{Id: timelineID[:], StartTimestamp: o.GetLastTimestamp()}
	if err := o.term.Propose(&pb.CoordinatorCommand{NewTimeline: timeline, TimestampCeiling: timeline.StartTimestamp}); err != nil {
		return err
	}
	o.mayFollowRollback.Store(false)
	o.term.Logger.Info("timeline started", "timeline_id", timelineID.String())
	return nil
}

// RepeatCeiling commits the ceiling again, if the term has allocated in its timeline. A rebooted
// follower regains its proof by such a command, and may find none in a truncated log.
func (o *Oracle) RepeatCeiling() {
	o.mutex.Lock()
	ceiling := o.ceiling
	o.mutex.Unlock()
	if ceiling > o.initialCeiling && !o.needsTimeline() {
		_ = o.term.Propose(&pb.CoordinatorCommand{TimestampCeiling: ceiling}) // An error ends the term.
	}
}

// RaiseCheckpoints commits those of request, unless its timeline has ended.
func (o *Oracle) RaiseCheckpoints(request *pb.Timeline) error {
	// After a possible rollback, the allocation ends the timeline of the request.
	now, err := o.Allocate(1)
	timelines := o.term.State.GetTimelines()
	if err != nil || !metadata.IsCurrentTimeline(timelines, request.Id) {
		return err
	}
	checkpoint := max(request.SnapshotCheckpoint, request.CommitCheckpoint)
	for _, added := range request.RangeCheckpoints {
		checkpoint = max(checkpoint, added.Timestamp)
	}
	if checkpoint > now {
		return status.Errorf(codes.InvalidArgument, "checkpoint %d is above the current timestamp %d", checkpoint, now)
	}
	if len(request.RangeCheckpoints) > 0 && timelines[len(timelines)-1].MergeCheckpoints(request).SizeVT() > maxTimelineBytes {
		return status.Errorf(codes.FailedPrecondition, "the checkpoints of ranges would exceed %d bytes", maxTimelineBytes)
	}
	return o.term.Propose(&pb.CoordinatorCommand{Checkpoints: request})
}
