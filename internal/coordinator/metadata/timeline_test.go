package metadata

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestCheckpointsRiseOnlyInCurrentTimeline(t *testing.T) {
	state := &pb.CoordinatorState{HistoryStartTimestamp: 1}
	for _, command := range []*pb.CoordinatorCommand{
		{NewTimeline: &pb.Timeline{Id: []byte("a")}},
		{Checkpoints: &pb.Timeline{Id: []byte("a"), SnapshotCheckpoint: 5}},
		{Checkpoints: &pb.Timeline{Id: []byte("a"), SnapshotCheckpoint: 4, CommitCheckpoint: 7}},
		{NewTimeline: &pb.Timeline{Id: []byte("b")}},
		{Checkpoints: &pb.Timeline{Id: []byte("a"), SnapshotCheckpoint: 9}},
		{HistoryStartTimestamp: 1},
	} {
		applyTimelines(state, command)
	}
	require.Equal(t, []*pb.Timeline{{Id: []byte("a"), SnapshotCheckpoint: 5, CommitCheckpoint: 7}, {Id: []byte("b")}}, state.Timelines)
	for index := range maxTimelineCount - 1 {
		applyTimelines(state, &pb.CoordinatorCommand{NewTimeline: &pb.Timeline{Id: []byte(strconv.Itoa(index))}})
	}
	require.Len(t, state.Timelines, maxTimelineCount)
	require.Equal(t, []byte("b"), state.Timelines[0].Id)
	applyTimelines(state, &pb.CoordinatorCommand{HistoryStartTimestamp: 2})
	require.Empty(t, state.Timelines)
}

func TestRangeCheckpointsAreDroppedOnceOthersImplyThem(t *testing.T) {
	newCheckpoint := func(start, end string, timestamp uint64) *pb.RangeCheckpoint {
		return &pb.RangeCheckpoint{Start: []byte(start), End: []byte(end), Timestamp: timestamp}
	}
	state := &pb.CoordinatorState{Timelines: []*pb.Timeline{{Id: []byte("a")}}}
	raiseCheckpoints := func(snapshotCheckpoint uint64, added ...*pb.RangeCheckpoint) []*pb.RangeCheckpoint {
		applyTimelines(state, &pb.CoordinatorCommand{Checkpoints: &pb.Timeline{Id: []byte("a"), SnapshotCheckpoint: snapshotCheckpoint, RangeCheckpoints: added}})
		return state.Timelines[0].RangeCheckpoints
	}
	wide, narrow, latest := newCheckpoint("b", "f", 5), newCheckpoint("c", "d", 7), newCheckpoint("c", "d", 9)
	require.Equal(t, []*pb.RangeCheckpoint{wide, narrow}, raiseCheckpoints(0, wide, newCheckpoint("c", "d", 4), narrow))
	require.Equal(t, []*pb.RangeCheckpoint{wide, latest}, raiseCheckpoints(0, latest))
	require.Equal(t, []*pb.RangeCheckpoint{latest}, raiseCheckpoints(5))
	for safePoint := uint64(9); safePoint <= 10; safePoint++ {
		state.Collector = &pb.CollectorState{SafePoint: safePoint}
		applyTimelines(state, &pb.CoordinatorCommand{NewTimeline: &pb.Timeline{}})
		require.Equal(t, safePoint == 9, state.Timelines[0].HasRangeCheckpoint(latest))
	}
}

func TestMetadataCopyEndsWithItsHistory(t *testing.T) {
	state, store := &pb.CoordinatorState{}, &pb.CoordinatorCommand{Checkpoints: &pb.Timeline{Id: []byte("a"), MetadataCopy: []byte("copy")}}
	for _, command := range []*pb.CoordinatorCommand{{NewTimeline: &pb.Timeline{Id: []byte("a")}}, store, {NewTimeline: &pb.Timeline{Id: []byte("b")}}} {
		applyTimelines(state, command)
	}
	require.Equal(t, []*pb.Timeline{{Id: []byte("a")}, {Id: []byte("b"), MetadataCopy: []byte("copy")}}, state.Timelines)
	for _, command := range []*pb.CoordinatorCommand{{HistoryStartTimestamp: 1}, {NewTimeline: &pb.Timeline{Id: []byte("c")}}, store} {
		applyTimelines(state, command)
	}
	require.Equal(t, []*pb.Timeline{{Id: []byte("c")}}, state.Timelines)
}
