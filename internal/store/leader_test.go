package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/mvcc"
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
