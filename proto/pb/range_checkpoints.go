package pb

import (
	"bytes"
	"slices"
)

// CoversCheckpoint reports whether c implies other.
func (c *RangeCheckpoint) CoversCheckpoint(other *RangeCheckpoint) bool {
	return other.Timestamp <= c.Timestamp && bytes.Compare(c.Start, other.Start) <= 0 && bytes.Compare(other.End, c.End) <= 0
}

// HasRangeCheckpoint reports whether a checkpoint of t, which may be nil, implies expected.
func (t *Timeline) HasRangeCheckpoint(expected *RangeCheckpoint) bool {
	return expected.Timestamp <= t.GetSnapshotCheckpoint() ||
		slices.ContainsFunc(t.GetRangeCheckpoints(), func(stored *RangeCheckpoint) bool { return stored.CoversCheckpoint(expected) })
}

// MergeCheckpoints returns a copy of t with the checkpoints and the MetadataCopy of raised, and without
// the range checkpoints that others imply.
func (t *Timeline) MergeCheckpoints(raised *Timeline) *Timeline {
	merged := t.CloneVT()
	merged.SnapshotCheckpoint = max(merged.SnapshotCheckpoint, raised.SnapshotCheckpoint)
	merged.CommitCheckpoint = max(merged.CommitCheckpoint, raised.CommitCheckpoint)
	if len(raised.MetadataCopy) > 0 {
		merged.MetadataCopy = raised.MetadataCopy
	}
	merged.DropRangeCheckpointsThrough(merged.SnapshotCheckpoint)
	for _, added := range raised.RangeCheckpoints {
		if !merged.HasRangeCheckpoint(added) {
			merged.RangeCheckpoints = append(slices.DeleteFunc(merged.RangeCheckpoints, added.CoversCheckpoint), added)
		}
	}
	return merged
}

// DropRangeCheckpointsThrough removes those at or below timestamp.
func (t *Timeline) DropRangeCheckpointsThrough(timestamp uint64) {
	t.RangeCheckpoints = slices.DeleteFunc(t.RangeCheckpoints, func(stored *RangeCheckpoint) bool { return stored.Timestamp <= timestamp })
}
