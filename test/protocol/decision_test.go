package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// Without a rollback record, a prewrite that the rollback overtook would lock and commit.
func TestRollbackWithoutLockRefusesLatePrewrite(t *testing.T) {
	t.Parallel()
	forEachLeaderChange(t, func(t *testing.T, f *fixture, changeLeader func()) {
		x := f.beginRaw("t:m")
		x.requireOutcome(pb.DecideRequest_ROLL_BACK, pb.DecideResponse_ROLLED_BACK)
		requireFailure(t, pb.Failure_CONFLICT, x.tryPrewrite(newSet("t:m", "late")))
		changeLeader()
		requireFailure(t, pb.Failure_CONFLICT, x.tryPrewrite(newSet("t:m", "late")))
		x.requireOutcome(pb.DecideRequest_COMMIT, pb.DecideResponse_ROLLED_BACK)
		require.Empty(t, f.getValue("t:m"))
	})
}

// A resolver that removed a secondary merely because the primary has not arrived
// would let the late primary commit a part of the transaction.
func TestResolverRecordsRollbackBeforeRemovingSecondary(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:l")
		x := f.beginRaw("t:a")
		x.prewriteEach(newSet("t:m", "x"))
		x.requireOutcome(pb.DecideRequest_CHECK, pb.DecideResponse_UNDECIDED)

		f.enableResolvers()
		f.waitUntil("the secondary is unlocked", func() bool { return f.getProgress("t:m").LockedRowCount == 0 })
		requireFailure(t, pb.Failure_CONFLICT, x.tryPrewrite(newSet("t:a", "x")))
		x.requireOutcome(pb.DecideRequest_COMMIT, pb.DecideResponse_ROLLED_BACK)
		require.Empty(t, f.getValue("t:a")+f.getValue("t:m"))
	})
}

// A repeated request that looked at the cell before the outcome record would take
// a later writer for a conflict, and report a committed transaction as failed.
func TestRepeatedRequestsFindTheirOwnOutcome(t *testing.T) {
	t.Parallel()
	forEachLeaderChange(t, func(t *testing.T, f *fixture, changeLeader func()) {
		x := f.beginRaw("t:m")
		x.prewriteEach(newSet("t:m", "first"), newSet("t:m", "first"))
		x.commitPrimary()
		f.setCells("second", "t:m")
		for _, prepare := range []func(){func() {}, changeLeader} {
			prepare()
			x.prewriteEach(newSet("t:m", "first"))
			require.Zero(t, f.getProgress("t:m").LockedRowCount)
			for action := range pb.DecideRequest_Action_name {
				x.requireOutcome(pb.DecideRequest_Action(action), pb.DecideResponse_COMMITTED)
			}
			require.Equal(t, "first", f.getValueAt("t:m", x.commitTimestamp))
			require.Equal(t, "second", f.getValue("t:m"))
		}
	})
}

// A second decision at a secondary row could contradict the one at the primary.
func TestOnlyThePrimaryRowDecides(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:l")
		x := f.beginRaw("t:a")
		x.prewriteEach(newSet("t:a", "x"), newSet("t:m", "x"))
		for action := range pb.DecideRequest_Action_name {
			_, err := f.router.Decide(f.ctx, []byte("t:m"), &pb.DecideRequest{Action: pb.DecideRequest_Action(action), StartTimestamp: x.startTimestamp})
			requireFailure(t, pb.Failure_INVALID, err)
		}
		x.commitPrimary()
		x.resolveRows("t:m")
		require.Equal(t, "xx", f.getValue("t:a")+f.getValue("t:m"))
	})
}

// A client that rolls back sends its resolve requests and its decision in parallel.
// A resolve whose range covers the primary must leave it to the decision, which
// writes the outcome record.
func TestResolveLeavesPrimaryLocked(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		x := f.beginRaw("t:m")
		x.prewriteEach(newSet("t:a", "x"), newSet("t:m", "x"), newSet("t:z", "x"))
		resolve := &pb.Request{Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{StartTimestamp: x.startTimestamp}}}
		require.NoError(t, f.router.CallSpan(f.ctx, nil, rowcodec.MaxRow, resolve, nil))
		require.EqualValues(t, 1, f.getProgress("t:m").LockedRowCount)
		x.requireOutcome(pb.DecideRequest_ROLL_BACK, pb.DecideResponse_ROLLED_BACK)
		require.Zero(t, f.getProgress("t:m").LockedRowCount)
	})
}

// A resolver that acted on "undecided", or cached it, would tear the transaction
// or never roll it forward.
func TestResolverActsOnlyOnFinalOutcome(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:l")
		x := f.beginRaw("t:a")
		x.prewriteEach(newSet("t:a", "x"), newSet("t:m", "x"))
		x.requireOutcome(pb.DecideRequest_KEEP_ALIVE, pb.DecideResponse_UNDECIDED)
		f.enableResolvers()
		// Five checks of each lock outlast the first TTL of the primary.
		f.waitUntil("resolvers have asked repeatedly", func() bool {
			x.requireOutcome(pb.DecideRequest_KEEP_ALIVE, pb.DecideResponse_UNDECIDED)
			return f.checkCount.Load() >= 10
		})
		x.commitPrimary()
		require.Equal(t, "xx", f.getValue("t:a")+f.getValue("t:m"))
	})
}

// A rollback record that counted as a write would abort older, unrelated writers.
func TestRollbackRecordFencesOnlyItsOwnTransaction(t *testing.T) {
	t.Parallel()
	forEachLeaderChange(t, func(t *testing.T, f *fixture, changeLeader func()) {
		before, after, aborted, younger := f.beginRaw("t:m"), f.beginRaw("t:n"), f.beginRaw("t:m"), f.beginRaw("t:n")
		aborted.prewriteEach(newSet("t:m", "aborted"), newSet("t:n", "aborted"))
		aborted.requireOutcome(pb.DecideRequest_ROLL_BACK, pb.DecideResponse_ROLLED_BACK)
		aborted.resolveRows("t:n")
		younger.requireOutcome(pb.DecideRequest_ROLL_BACK, pb.DecideResponse_ROLLED_BACK)
		before.prewriteEach(newSet("t:m", "before"))
		before.commitPrimary()
		changeLeader()
		after.prewriteEach(newSet("t:n", "after"))
		after.commitPrimary()
		require.Equal(t, []string{"before", "after"}, []string{f.getValue("t:m"), f.getValue("t:n")})
	})
}

// A key encoding that confused empty parts, terminators or escapes would lose or
// misplace a lock when the leader rebuilds its index.
func TestLocksOnUnusualKeysAreRecovered(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		suffixes := []string{"", "\x00", "\x00\x00", "\x00\x01", "\x00c", "\x01", "\x01\x01", "\x01\x02", "\x02", ":", "\xff", "\xff\xff"}
		var transactions []*rawTransaction
		for index, suffix := range suffixes {
			x := f.beginRaw("p:" + suffix)
			x.prewriteEach(newSet("p:"+suffix, suffix), newSet("s:"+suffix, suffix))
			if transactions = append(transactions, x); index%2 == 0 {
				x.commitPrimary()
			}
		}
		f.splitAt("s:\x00\x01", "s:\x01")
		f.restartStores()
		f.enableResolvers()
		for index, suffix := range suffixes {
			for _, row := range []string{"p:" + suffix, "s:" + suffix} {
				cell, err := f.openSnapshot(f.allocateTimestamp()).Get(f.ctx, parseKey(row))
				require.NoError(t, err)
				require.Equal(t, index%2 == 0, cell.Exists, "row %q", row)
				require.EqualValues(t, transactions[index].commitTimestamp, cell.Timestamp, "row %q", row)
				require.True(t, !cell.Exists || string(cell.Value) == suffix, "row %q has value %q", row, cell.Value)
			}
		}
	})
}

// One record holds the locks of several rows. Deleting it when one row commits
// would lose the others; keeping it whole would lock that row again after failover.
func TestPackedLockIsReleasedRowByRow(t *testing.T) {
	t.Parallel()
	for _, firstRow := range []string{"t:m", "t:n", "t:p"} {
		t.Run(firstRow, func(t *testing.T) {
			t.Parallel()
			forEachLeaderChange(t, func(t *testing.T, f *fixture, changeLeader func()) {
				x := f.beginRaw("t:a")
				x.prewriteEach(newSet("t:a", "x"))
				require.NoError(t, x.tryPrewrite(newSet("t:m", "x"), newSet("t:n", "x"), newSet("t:p", "x")))
				x.commitPrimary()
				x.resolveRows(firstRow)
				changeLeader()

				f.setCells("y", firstRow)
				for _, row := range []string{"t:m", "t:n", "t:p"} {
					if row != firstRow {
						requireFailure(t, pb.Failure_CONFLICT, f.beginRaw(row).tryPrewrite(newSet(row, "y")))
						x.resolveRows(row)
					}
					require.Equal(t, "x", f.getValueAt(row, x.commitTimestamp), "row %s", row)
				}
				require.Equal(t, "y", f.getValue(firstRow))
				f.waitForAllStable()
			})
		})
	}
}

func TestStoreRefusesMalformedRequests(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		x := f.beginRaw("t:a")
		requireFailure(t, pb.Failure_INVALID, x.tryPrewrite(newSet("t:a", "x"), newSet("t:b", "x")))
		requireFailure(t, pb.Failure_INVALID, x.tryPrewrite(newSet("t:b", "x"), newSet("t:b", "x")))
		newRead := func(rows ...string) *pb.Request {
			read := &pb.ReadRequest{Timestamp: x.startTimestamp}
			for _, row := range rows {
				read.Keys = append(read.Keys, &pb.Cell{Row: []byte(row), Column: []byte(column)})
			}
			return &pb.Request{Body: &pb.Request_Read{Read: read}}
		}
		for name, request := range map[string]*pb.Request{
			"no body":         {},
			"truncated batch": {Body: &pb.Request_Prewrite{Prewrite: &pb.PrewriteRequest{StartTimestamp: x.startTimestamp, Rows: rowcodec.Batch{9, 't'}}}},
			"key below range": newRead("t:a"),
			"key above range": newRead("t:z"),
			"unsorted keys":   newRead("t:m", "t:z", "t:m"),
		} {
			_, err := f.router.CallRow(f.ctx, []byte("t:m"), request)
			require.Error(t, err, name)
			requireFailure(t, pb.Failure_INVALID, err)
		}
		f.setCells("x", "t:m")
	})
}
