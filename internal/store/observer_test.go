package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

// The observer is removed and registered again while a step of its first backfill is in
// flight. That step must not move the cursor of the second.
func TestBackfillCommandOfEarlierRegistrationHasNoEffect(t *testing.T) {
	f := startFixture(t)
	newColumn := func(backfillTimestamp uint64) *pb.ObservedColumn {
		return &pb.ObservedColumn{Observer: "observer", Column: []byte(testColumn), BackfillTimestamp: backfillTimestamp, BackfillRow: []byte("a")}
	}
	for _, command := range []*pb.Command{
		{Effect: &pb.Command_Observe{Observe: newColumn(1)}},
		{Effect: &pb.Command_RemoveObserver{RemoveObserver: &pb.RemoveObserverCommand{Observer: "observer"}}},
		{Effect: &pb.Command_Observe{Observe: newColumn(2)}},
		{Effect: &pb.Command_Backfill{Backfill: &pb.BackfillCommand{Column: newColumn(1), Rows: [][]byte{[]byte("a")}}}},
	} {
		f.applyCommand("a", command)
	}
	r := f.getReplica("a")
	require.Equal(t, "a", string(r.GetState().ObservedColumns[0].BackfillRow))
	require.Empty(t, r.GetWriter().ListNotifications())
}
