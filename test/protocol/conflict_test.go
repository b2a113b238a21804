package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// A new leader's table of recent commits is empty. Trusting it for a transaction
// that started before the last commit would let both writers commit.
func TestConflictIsDetectedAfterLeaderChange(t *testing.T) {
	t.Parallel()
	forEachLeaderChange(t, func(t *testing.T, f *fixture, changeLeader func()) {
		loser, unrelated := f.beginRaw("t:m"), f.beginRaw("t:n")
		f.setCells("winner", "t:m")
		requireFailure(t, pb.Failure_CONFLICT, loser.tryPrewrite(newSet("t:m", "loser")))
		changeLeader()
		requireFailure(t, pb.Failure_CONFLICT, loser.tryPrewrite(newSet("t:m", "loser")))
		unrelated.prewriteEach(newSet("t:n", "x"))
		require.Equal(t, "winner", f.getValue("t:m"))
	})
}

// The table of recent commits evicts by age. Without a raised low-water mark, an
// evicted commit or rollback would look like none.
func TestConflictIsDetectedAfterEviction(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		loser, aborted := f.beginRaw("t:m"), f.beginRaw("t:n")
		aborted.requireOutcome(pb.DecideRequest_ROLL_BACK, pb.DecideResponse_ROLLED_BACK)
		f.setCells("winner", "t:m")
		// Two generations of the table last six seconds.
		start := f.setCells("x", "t:z")
		f.waitUntil("the table has been rotated twice", func() bool { return f.setCells("x", "t:z").Time().Sub(start.Time()).Seconds() > 7 })
		requireFailure(t, pb.Failure_CONFLICT, loser.tryPrewrite(newSet("t:m", "loser")))
		requireFailure(t, pb.Failure_CONFLICT, aborted.tryPrewrite(newSet("t:n", "late")))
	})
}

// Waiting in both directions would deadlock two writers that lock in opposite order.
func TestOlderWriterWaitsAndYoungerWriterAborts(t *testing.T) {
	t.Parallel()
	for name, expected := range map[string]pb.DecideResponse_Outcome{"commit": pb.DecideResponse_COMMITTED, "rollback": pb.DecideResponse_ROLLED_BACK} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				older, younger := f.beginRaw("t:a"), f.beginRaw("t:b")
				older.prewriteEach(newSet("t:a", "older"))
				younger.prewriteEach(newSet("t:b", "younger"))
				requireFailure(t, pb.Failure_CONFLICT, younger.tryPrewrite(newSet("t:a", "younger")))

				result := make(chan error, 1)
				go func() { result <- older.tryPrewrite(newSet("t:b", "older")) }()
				// The waiter holds no latch, and delays no other row.
				f.setCells("x", "t:c")
				require.Empty(t, result)
				if expected == pb.DecideResponse_COMMITTED {
					younger.commitPrimary()
					requireFailure(t, pb.Failure_CONFLICT, <-result)
				} else {
					younger.requireOutcome(pb.DecideRequest_ROLL_BACK, expected)
					require.NoError(t, <-result)
				}
			})
		})
	}
}
