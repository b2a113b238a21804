package concurrency

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

func TestLaterCommitConflictsInCommitCacheAndInEngine(t *testing.T) {
	f := newFixture(t)
	f.prewrite(10, "a", "=a").expectSteps("lock a-a").applyChange()
	f.commit(10, "a", 20).expectSteps("commit").applyChange()
	f.prewrite(15, "z", "=a", "=b").expectSteps("fail CONFLICT a")

	f.changeLeader()
	f.prewrite(15, "z", "=a", "=b").expectSteps("read", "fail CONFLICT a")
	f.prewrite(16, "z", "=b").expectSteps("read", "lock b-b")
	f.prewrite(21, "z", "=a").expectSteps("lock a-a")
}

func TestOlderWriterWaitsAndYoungerWriterFails(t *testing.T) {
	f := newFixture(t)
	f.prewrite(10, "z", "=a").expectSteps("lock a-a").applyChange()
	f.prewrite(11, "a", "=a").expectSteps("check 10", "fail CONFLICT a")
	older := f.prewrite(9, "a", "=a").expectSteps("wait")

	rollback := f.resolve(10, "a", "b", 0).expectSteps("roll back")
	f.prewrite(12, "a", "=a").expectSteps("wait")
	rollback.applyChange()
	older.expectSteps("lock a-a")
}

func TestRollbackDuringWaitRefusesPrimaryLock(t *testing.T) {
	f := newFixture(t)
	f.prewrite(10, "z", "=a").expectSteps("lock a-a").applyChange()
	waiting := f.prewrite(9, "a", "=a").expectSteps("wait")
	f.decide(9, "a", pb.DecideRequest_CHECK).expectSteps("reply UNDECIDED")
	f.decide(9, "a", pb.DecideRequest_CHECK_OVERDUE).expectSteps("roll back").applyChange()
	f.resolve(10, "a", "b", 0).expectSteps("roll back").applyChange()
	waiting.expectSteps("read", "fail CONFLICT")
}

func TestKeepAliveBeforePrimaryLockDelaysRollbackByOneTTL(t *testing.T) {
	f := newFixture(t)
	f.decide(10, "a", pb.DecideRequest_KEEP_ALIVE).expectSteps("reply UNDECIDED")
	f.decide(10, "a", pb.DecideRequest_CHECK_OVERDUE).expectSteps("reply UNDECIDED")
	f.Now = f.Now.Add(timing.LockTTL + 1)
	f.decide(10, "a", pb.DecideRequest_CHECK_OVERDUE).expectSteps("roll back").applyChange()
	f.ExpireOldCommits(f.Now)
	require.Empty(t, f.earlyExpiries)
}

func TestCommitWaitsForRollbackInFlight(t *testing.T) {
	f := newFixture(t)
	f.prewrite(10, "a", "=a").expectSteps("lock a-a").applyChange()
	f.Now = f.Now.Add(timing.LockTTL)
	f.decide(10, "a", pb.DecideRequest_KEEP_ALIVE).expectSteps("reply UNDECIDED")
	f.decide(10, "a", pb.DecideRequest_CHECK_OVERDUE).expectSteps("reply UNDECIDED")

	f.Now = f.Now.Add(timing.LockTTL)
	rollback := f.decide(10, "a", pb.DecideRequest_CHECK).expectSteps("roll back")
	commit := f.commit(10, "a", 20).expectSteps("wait")
	rollback.applyChange()
	commit.expectSteps("read", "reply ROLLED_BACK")
	require.Empty(t, f.latches)
}

func TestRepeatedRequestsChangeNothing(t *testing.T) {
	f := newFixture(t)
	first := f.prewrite(10, "a", "=b", "=c").expectSteps("lock b-c")
	second := f.prewrite(10, "a", "=c", "=d").expectSteps("wait")
	first.applyChange()
	second.expectSteps("lock d-d").applyChange()
	f.prewrite(10, "a", "=b", "=d").expectSteps("reply")

	f.prewrite(10, "a", "=a").expectSteps("lock a-a").applyChange()
	f.commit(10, "b", 20).expectSteps("fail INVALID")
	f.commit(10, "a", 20).expectSteps("commit").applyChange()
	f.prewrite(10, "a", "=a").expectSteps("read", "reply")
	f.commit(10, "a", 20).expectSteps("read", "reply COMMITTED")
}

// Another replica may have collected the record already.
func TestOutcomeBelowSafePointIsUnknownBeforeItIsCollected(t *testing.T) {
	f := newFixture(t)
	f.decide(10, "a", pb.DecideRequest_ROLL_BACK).expectSteps("roll back").applyChange()
	f.commit(10, "a", 20).expectSteps("read", "reply ROLLED_BACK")
	f.SafePoint = 11
	f.commit(10, "a", 20).expectSteps("read", "reply UNKNOWN")
	f.SafePoint = 20
	f.commit(10, "a", 20).expectSteps("reply UNKNOWN")
}

func TestFailedOperationsHoldNothing(t *testing.T) {
	f := newFixture(t)
	f.state.MaxTimestamp = 100
	f.changeLeader()
	f.prewrite(10, "a", "=a").expectSteps("read", "read").operation.Abort(f.Manager)
	f.commit(11, "a", 20).expectSteps("read").operation.Abort(f.Manager)
	f.FinishChange(f.prewrite(101, "a", "=a").expectSteps("lock a-a").step.Change, errors.New("rejected"))
	require.Zero(t, f.CountLockedRows())
	require.Empty(t, f.latches)
}

func TestReadLocksExcludeOnlyWriters(t *testing.T) {
	f := newFixture(t)
	f.prewrite(10, "z", "?a", "+b").expectSteps("lock a-b").applyChange()
	f.prewrite(11, "z", "?a", "+b").expectSteps("lock a-b").applyChange()
	f.resolve(11, "a", "c", 30).expectSteps("commit").applyChange()
	f.prewrite(31, "z", "=a").expectSteps("check 10", "fail CONFLICT a")
	f.resolve(10, "a", "c", 20).expectSteps("commit").applyChange()
	f.prewrite(25, "z", "=a").expectSteps("fail CONFLICT a")
	f.changeLeader()
	f.prewrite(25, "z", "=a").expectSteps("read", "fail CONFLICT a")
}

func TestLockHoldsBackStableTimestampAndReadersRowByRow(t *testing.T) {
	f := newFixture(t)
	f.LastTimestamp = 15
	f.prewrite(10, "z", "=z").expectSteps("lock z-z").applyChange()
	f.prewrite(10, "z", "=a", "=b").expectSteps("lock a-b").applyChange()
	f.commit(10, "z", 15).expectSteps("fail INVALID")
	f.commit(10, "z", 20).expectSteps("commit").applyChange()

	scan := Read{Request: &pb.ReadRequest{}, Start: []byte("b"), End: []byte("c"), Timestamp: 15}
	require.Empty(t, f.ListCandidateLocks(scan))
	scan.Timestamp = 30
	candidate := f.ListCandidateLocks(scan)[0]

	f.resolve(10, "a", "b", 20).expectSteps("commit").applyChange()
	require.NotNil(t, scan.FindBlocker(candidate))
	require.EqualValues(t, 15, f.AdvanceStableTimestamp(30))

	f.resolve(10, "b", "c", 20).expectSteps("commit").applyChange()
	require.Nil(t, scan.FindBlocker(candidate))
	require.EqualValues(t, 30, f.AdvanceStableTimestamp(30))
}

func TestOldLockIsCheckedOnceAtATime(t *testing.T) {
	f := newFixture(t)
	f.prewrite(10, "z", "=a").expectSteps("lock a-a").applyChange()
	require.Empty(t, f.TakeOldLocks(f.Now))
	lock := f.TakeOldLocks(f.Now.Add(firstLockCheckDelay))[0]
	require.Equal(t, pb.DecideRequest_CHECK, f.BuildCheck(lock, f.Now.Add(firstLockCheckDelay)).Action)
	require.Empty(t, f.TakeOldLocks(f.Now.Add(2*timing.LockTTL)))
	f.FinishCheck(lock)
	require.Equal(t, []*Lock{lock}, f.TakeOldLocks(f.Now.Add(3*timing.LockTTL)))
	require.Equal(t, pb.DecideRequest_CHECK_OVERDUE, f.BuildCheck(lock, f.Now.Add(3*timing.LockTTL)).Action)
}

func TestOldLockIsNotCheckedAgainBeforeItsPrimaryCanExpire(t *testing.T) {
	f := newFixture(t)
	f.prewrite(10, "z", "=z").expectSteps("lock z-z").applyChange()
	checkTime, expiry := f.Now.Add(timing.LockTTL/4), f.Now.Add(timing.LockTTL)
	step := NewDecide([]byte("z"), &pb.DecideRequest{StartTimestamp: 10}).Advance(f.Manager, Inputs{Now: checkTime})
	require.Equal(t, expiry.Sub(checkTime).Milliseconds(), step.Outcome.RemainingTtlMs)

	lock := f.TakeOldLocks(expiry)[0]
	f.PostponeCheck(lock, step.Outcome, expiry)
	f.FinishCheck(lock)
	require.Empty(t, f.TakeOldLocks(expiry.Add(2*lockCheckInterval)))
	require.Len(t, f.TakeOldLocks(expiry.Add(expiry.Sub(checkTime))), 1)
}
