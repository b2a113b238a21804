package metadata

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/migration"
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
		var timelines []*pb.Timeline
		next := command.NewTimeline.CloneVT()
		for _, ancestor := range state.Timelines[max(0, len(state.Timelines)+1-maxTimelineCount):] {
			// No snapshot below the safe point is readable.
			ancestor = ancestor.CloneVT()
			ancestor.DropRangeCheckpointsThrough(max(state.Collector.GetSafePoint(), 1) - 1)
			// A rollback that has kept the copy has also kept the cells, which were committed before it.
			next.MetadataCopy, ancestor.MetadataCopy = ancestor.MetadataCopy, nil
			timelines = append(timelines, ancestor)
		}
		state.Timelines = append(timelines, next)
	case raised != nil && IsCurrentTimeline(state.Timelines, raised.Id):
		state.Timelines = append(slices.Clip(state.Timelines[:lastIndex]), state.Timelines[lastIndex].MergeCheckpoints(raised))
	}
}

// IsCurrentTimeline reports whether the last of timelines has timelineID.
func IsCurrentTimeline(timelines []*pb.Timeline, timelineID []byte) bool {
	return len(timelines) > 0 && bytes.Equal(timelines[len(timelines)-1].Id, timelineID)
}

// GetTimelines returns a slice that is never modified.
func (s *State) GetTimelines() []*pb.Timeline {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.stored.Timelines
}

// GetHistory is current if the caller has confirmed the leadership, and may be older otherwise.
func (s *State) GetHistory() *pb.History {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	history := &pb.History{ClusterId: s.clusterID, StartTimestamp: s.stored.HistoryStartTimestamp, ClusterVersion: migration.ResolveClusterVersion(s.stored.ClusterVersion)}
	if rebuild := s.stored.Rebuild; rebuild != nil {
		history.ClusterId = rebuild.ClusterId
	}
	return history
}

// IsValidLegacyCheckpoint requires that a timestamp has been allocated since the upgrade.
func (s *State) IsValidLegacyCheckpoint(timestamp, indexID uint64) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return migration.IsValidLegacyCheckpoint(s.stored.LegacyEpochs, timestamp, indexID)
}
