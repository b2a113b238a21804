package migration

import (
	"math"
	"sort"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/cutwater/cutwater/proto/pb"
)

// Up to data directory version 6, a checkpoint was a bare timestamp. The epochs of that version
// stay in the state, so that convert-checkpoint rejects the checkpoints that a rollback has lost.

// upgradeEpochStart is the StartTimestamp of a last epoch that stands for the upgrade.
const upgradeEpochStart = math.MaxUint64

// findLegacyEpoch returns the index of the epoch that has timestamp, or -1 if it precedes all.
func findLegacyEpoch(epochs []*pb.LegacyEpoch, timestamp uint64) int {
	return sort.Search(len(epochs), func(index int) bool { return epochs[index].StartTimestamp > timestamp }) - 1
}

// ApplyLegacyEpochs must precede the other effects of command.
func ApplyLegacyEpochs(state *pb.CoordinatorState, command *pb.CoordinatorCommand) {
	epochs, epoch := state.LegacyEpochs, command.LegacyEpoch
	if command.NewTimeline != nil {
		epoch = &pb.LegacyEpoch{StartTimestamp: upgradeEpochStart, MayFollowRollback: true}
	}
	if epoch != nil && (len(epochs) == 0 || epoch.StartTimestamp > epochs[len(epochs)-1].StartTimestamp) {
		epoch.PreviousCeiling = state.TimestampCeiling
		state.LegacyEpochs = append(state.LegacyEpochs, epoch)
	}
	if index := findLegacyEpoch(epochs, command.LegacyCheckpoint); index >= 0 {
		epochs[index].LastCheckpoint = max(epochs[index].LastCheckpoint, command.LegacyCheckpoint)
	}
}

// IsValidLegacyCheckpoint requires epochs that end with the upgrade.
func IsValidLegacyCheckpoint(epochs []*pb.LegacyEpoch, timestamp, indexID uint64) bool {
	index := findLegacyEpoch(epochs, timestamp)
	if index == len(epochs)-1 {
		return false
	}
	// The counter of a committed checkpoint is in the third quarter of its range.
	if isCommitted := timestamp>>(pb.TimestampCounterBits-2)&3 == 2; isCommitted && index >= 0 {
		expectedTag := uint16(xxh3.HashString(strconv.FormatUint(indexID, 10))) ^ uint16(epochs[index].TagMask)
		return timestamp <= epochs[index].LastCheckpoint && uint16(timestamp) == expectedTag
	}
	next := epochs[index+1]
	return timestamp <= next.PreviousCeiling || !next.MayFollowRollback
}
