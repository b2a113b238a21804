package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// forceRollup adds enough to a counter for a rollup, and returns how much.
func (f *fixture) forceRollup(row string) int64 {
	f.t.Helper()
	const deltaCount = mvcc.LongSumLength + 8
	rollupCount := f.getEventCount("rollups")
	for range deltaCount {
		f.addToCounter(row, 1)
	}
	f.waitUntil("the counter is rolled up", func() bool {
		f.getSum(row)
		return f.getEventCount("rollups") > rollupCount
	})
	return deltaCount
}

// A duplicate prewrite of a delta conflicts with nothing, so it locks and is rolled
// forward again. It must rewrite the same cell, also below a rollup.
func TestDuplicateDeltaIsAddedOnce(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:l")
		x := f.beginRaw("t:a")
		repeatRequests := func() {
			x.prewriteEach(newAdd("t:a", 1000), newAdd("t:m", 1000), newAdd("t:m", 1000))
			x.commitPrimary()
			x.resolveRows("t:m", "t:m")
		}
		repeatRequests()
		repeatRequests()
		require.EqualValues(t, 1000, f.getSum("t:m"))

		expected := 1000 + f.forceRollup("t:m")
		repeatRequests()
		require.Equal(t, expected, f.getSum("t:m"))
		x.prewriteEach(newAdd("t:m", 1000))
		f.enableResolvers()
		require.Equal(t, expected, f.getSum("t:m"))
		require.EqualValues(t, 1000, f.getSumAt("t:m", x.commitTimestamp))
		require.EqualValues(t, 1000, f.getSum("t:a"))

		// Once the delta is collected, the fence refuses the duplicate.
		f.collectGarbage()
		requireFailure(t, pb.Failure_TOO_OLD, x.tryPrewrite(newAdd("t:m", 1000)))
		require.Equal(t, expected, f.getSum("t:m"))
	})
}

// If the stable timestamp passed a locked delta, a rollup would omit that delta and
// then hide it. Locks that an earlier leader or a parent shard took count too.
func TestLockedDeltaHoldsBackStableTimestampAndRollups(t *testing.T) {
	t.Parallel()
	forEachLeaderChange(t, func(t *testing.T, f *fixture, changeLeader func()) {
		f.splitAt("u:")
		x := f.beginRaw("t:a")
		x.prewriteEach(newAdd("t:a", 1), newAdd("t:m", 1000))
		x.commitPrimary()
		published := f.getProgress("t:m").StableTimestamp
		changeLeader()
		const deltaCount = 2 * mvcc.LongSumLength
		for range deltaCount {
			f.addToCounter("t:m", 1)
		}
		// A shard without locks shows that stable rounds have run.
		f.waitForStable("u:")
		f.waitForStable("u:")
		stable := f.getProgress("t:m").StableTimestamp
		require.Less(t, stable, x.commitTimestamp)
		require.GreaterOrEqual(t, stable, published)
		require.Zero(t, f.getSumAt("t:m", stable))

		x.resolveRows("t:m")
		f.waitForStable("t:m")
		require.EqualValues(t, 1000+deltaCount, f.getSum("t:m"))
	})
}

// A transaction that started long ago must not commit below a stable timestamp
// that was published before its lock arrived, nor pull that timestamp back.
func TestLateLockIsBoundedByPublishedStableTimestamp(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		x := f.beginRaw("t:m")
		earlyTimestamp := f.allocateTimestamp()
		f.waitForStable("t:m")
		published := f.getProgress("t:m").StableTimestamp
		x.prewriteEach(newAdd("t:m", 1))
		f.restartStores()
		require.GreaterOrEqual(t, f.getProgress("t:m").StableTimestamp, published)

		_, err := f.router.Decide(f.ctx, []byte("t:m"), &pb.DecideRequest{Action: pb.DecideRequest_COMMIT, StartTimestamp: x.startTimestamp, CommitTimestamp: earlyTimestamp})
		requireFailure(t, pb.Failure_INVALID, err)
		x.commitPrimary()
		require.Zero(t, f.getSumAt("t:m", published))
		require.EqualValues(t, 1, f.getSum("t:m"))
	})
}

func TestOverlappingAddsNeverConflict(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		transactions := []*rawTransaction{f.beginRaw("t:m"), f.beginRaw("t:m"), f.beginRaw("t:m")}
		for index, x := range transactions {
			x.prewriteEach(newAdd("t:m", 1<<index))
		}
		transactions[2].commitPrimary()
		transactions[1].requireOutcome(pb.DecideRequest_ROLL_BACK, pb.DecideResponse_ROLLED_BACK)
		transactions[0].commitPrimary()
		require.Zero(t, f.getSumAt("t:m", transactions[2].commitTimestamp-1))
		require.EqualValues(t, 4, f.getSumAt("t:m", transactions[2].commitTimestamp))
		require.EqualValues(t, 5, f.getSumAt("t:m", transactions[0].commitTimestamp))
	})
}

// A leader caches long sums at its stable timestamp, which a lock holds still here.
func TestCachedSumServesOnlyItsCounterAndTimestamp(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("u:")
		const deltaCount = mvcc.LongSumLength
		var lastCommit uint64
		for range deltaCount {
			f.addToCounter("t:a", 2)
			lastCommit = f.addToCounter("t:m", 1)
		}
		holdStable := func() (*rawTransaction, uint64) {
			x := f.beginRaw("t:m")
			x.prewriteEach(newAdd("t:m", 1000))
			f.waitForStable("u:")
			f.waitForStable("u:")
			return x, f.getProgress("t:m").StableTimestamp
		}
		x, stable := holdStable()
		for range 2 {
			require.EqualValues(t, deltaCount, f.getSumAt("t:m", stable))
			require.EqualValues(t, 2*deltaCount, f.getSumAt("t:a", stable))
			require.EqualValues(t, deltaCount-1, f.getSumAt("t:m", lastCommit-1))
		}
		x.commitPrimary()
		_, stable = holdStable()
		require.EqualValues(t, 1000+deltaCount, f.getSumAt("t:m", stable))
	})
}
