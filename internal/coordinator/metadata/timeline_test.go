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
