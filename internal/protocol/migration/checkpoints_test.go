package migration

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestLegacyCheckpointIsValidUnlessLost(t *testing.T) {
	const indexID, committed = 77, 2 << 16
	buildTimestamp := func(milliseconds, counter uint64) uint64 { return milliseconds<<pb.TimestampCounterBits + counter }
	firstCounter, secondCounter := committed+(xxh3.HashString("77")^1)&0xffff, committed+(xxh3.HashString("77")^2)&0xffff
	state := &pb.CoordinatorState{TimestampCeiling: buildTimestamp(10, 0)}
	for _, command := range []*pb.CoordinatorCommand{
		{LegacyEpoch: &pb.LegacyEpoch{StartTimestamp: buildTimestamp(20, 0), TagMask: 1}, TimestampCeiling: buildTimestamp(30, 0)},
		{LegacyCheckpoint: buildTimestamp(25, firstCounter)},
		{LegacyEpoch: &pb.LegacyEpoch{StartTimestamp: buildTimestamp(40, 0), TagMask: 2, MayFollowRollback: true}, TimestampCeiling: buildTimestamp(50, 0)},
		{LegacyCheckpoint: buildTimestamp(45, secondCounter)},
		{NewTimeline: &pb.Timeline{}, TimestampCeiling: buildTimestamp(90, 0)},
		{NewTimeline: &pb.Timeline{}},
	} {
		ApplyLegacyEpochs(state, command)
		state.TimestampCeiling = max(state.TimestampCeiling, command.TimestampCeiling)
	}
	for name, testCase := range map[string]struct {
		milliseconds, counter uint64
		isValid               bool
	}{
		"release without epochs":       {5, 3, true},
		"computed, during a failover":  {15, 0, true},
		"last checkpoint of its epoch": {25, firstCounter, true},
		"lost, below the ceiling":      {26, firstCounter, false},
		"computed, during a reboot":    {35, 0, false},
		"lost, in the next epoch":      {42, firstCounter, false},
		"checkpoint of the next epoch": {42, secondCounter, true},
		"lost before the upgrade":      {46, secondCounter, false},
		"after the upgrade":            {60, 0, false},
		"greatest timestamp":           {0, upgradeEpochStart, false},
	} {
		require.Equal(t, testCase.isValid, IsValidLegacyCheckpoint(state.LegacyEpochs, buildTimestamp(testCase.milliseconds, testCase.counter), indexID), name)
	}
}
