package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// A read at the stable timestamp confirms nothing, and the tree no longer has the rows.
func TestLeaderOfEarlierRangeReadsNothingAfterSplit(t *testing.T) {
	f := startFixture(t)
	f.setCells("x", "n")
	r := f.getReplica("n")
	require.NoError(t, r.BecomeLeader(1))
	earlier := r.leader.Load()
	f.splitShard("m", 2)
	require.Equal(t, errWrongStore, earlier.readEngine([]byte("n"), mvcc.MaxRow, f.lastTimestamp, func(*mvcc.Reader) {}))
}

// Another replica may have collected the record already.
func TestOutcomeBelowSafePointIsUnknownBeforeItIsCollected(t *testing.T) {
	f := startFixture(t)
	row := []byte("a")
	rollback := &pb.ReleaseCommand{StartTimestamp: 1, Start: row, End: mvcc.GetSuccessor(row), IsDecision: true}
	f.applyCommand("a", &pb.Command{Effect: &pb.Command_Locking{Locking: &pb.LockCommand{Releases: []*pb.ReleaseCommand{rollback}}}})
	f.setCells("x", "a")
	l := newLeader(f.getReplica("a"), 1)
	outcome, err := l.findOutcome(call{}, row, 1)
	require.NoError(t, err)
	require.Equal(t, pb.DecideResponse_ROLLED_BACK, outcome.GetOutcome())
	f.advanceSafePoint("a")
	outcome, err = l.findOutcome(call{}, row, 1)
	require.NoError(t, err)
	require.Nil(t, outcome)
}
