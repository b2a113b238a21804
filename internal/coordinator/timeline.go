package coordinator

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// If all directories of a cluster return to one consistent copy, no node has evidence of the lost
// commits, and the restart resembles one after a power failure. So both begin a timeline, whose
// random ID invalidates the tokens of its predecessor, except for those at or below a checkpoint.
// The checkpoints are replicated state, and so are rolled back with the data.

// maxTimelineCount bounds pb.CoordinatorState.Timelines. The tokens of a dropped one are rejected.
const maxTimelineCount = 1024

// applyTimelines must precede the other effects of command.
func applyTimelines(state *pb.CoordinatorState, command *pb.CoordinatorCommand) {
	lastIndex := len(state.Timelines) - 1
	switch raised := command.Checkpoints; {
	case command.HistoryStartTimestamp > state.HistoryStartTimestamp:
		state.Timelines = nil
	case command.NewTimeline != nil:
		ancestors := state.Timelines[max(0, len(state.Timelines)+1-maxTimelineCount):]
		state.Timelines = append(slices.Clip(ancestors), command.NewTimeline)
	case raised != nil && isCurrentTimeline(state.Timelines, raised.Id):
		current := state.Timelines[lastIndex].CloneVT()
		current.SnapshotCheckpoint = max(current.SnapshotCheckpoint, raised.SnapshotCheckpoint)
		current.CommitCheckpoint = max(current.CommitCheckpoint, raised.CommitCheckpoint)
		state.Timelines = append(slices.Clip(state.Timelines[:lastIndex]), current)
	}
}

func isCurrentTimeline(timelines []*pb.Timeline, timelineID []byte) bool {
	return len(timelines) > 0 && bytes.Equal(timelines[len(timelines)-1].Id, timelineID)
}

// getTimelines returns a slice that is never modified.
func (r *replica) getTimelines() []*pb.Timeline {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.state.Timelines
}

func (o *oracle) needsTimeline() bool {
	return o.mayFollowRollback.Load() || len(o.leader.replica.getTimelines()) == 0
}

// ensureTimeline commits a new timeline, unless the term can continue the last one.
func (o *oracle) ensureTimeline() error {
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
	timeline := &pb.Timeline{Id: timelineID[:], StartTimestamp: o.getLastTimestamp()}
	if err := o.leader.propose(&pb.CoordinatorCommand{NewTimeline: timeline}, nil); err != nil {
		return err
	}
	o.mayFollowRollback.Store(false)
	o.leader.Logger.Info("timeline started", "timeline_id", timelineID.String())
	return nil
}

// RaiseCheckpoints implements pb.CoordinatorServer.
func (c *coordinator) RaiseCheckpoints(_ context.Context, request *pb.Timeline) (*pb.Empty, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	// After a possible rollback, the allocation ends the timeline of the request.
	now, err := l.oracle.allocate(1)
	if err != nil || !isCurrentTimeline(l.replica.getTimelines(), request.Id) {
		return &pb.Empty{}, err
	}
	if checkpoint := max(request.SnapshotCheckpoint, request.CommitCheckpoint); checkpoint > now {
		return nil, status.Errorf(codes.InvalidArgument, "checkpoint %d is above the current timestamp %d", checkpoint, now)
	}
	return &pb.Empty{}, l.propose(&pb.CoordinatorCommand{Checkpoints: request}, nil)
}
