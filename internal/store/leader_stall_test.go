package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/knownbug"
)

// stallCheckDuration exceeds the time after which a leader that applies nothing is stalled.
const stallCheckDuration = 3500 * time.Millisecond

// startSingleVoterFixture returns a fixture whose only shard this store leads.
func startSingleVoterFixture(t *testing.T) (*fixture, *replica) {
	t.Parallel()
	f := &fixture{t: t, disk: vfs.NewCrashableMem()}
	f.startStore()
	t.Cleanup(f.stopStore)
	f.createFirstReplica(&pb.ShardDescriptor{Id: 1, Epoch: 1, End: mvcc.MaxRow, Membership: pb.NewMembership([]uint64{f.GetID()})})
	r := f.getReplica("a")
	f.waitUntil("the replica leads", func() bool { return r.leader.Load() != nil })
	return f, r
}

func newObserveCommand(observer string) *pb.Command {
	return &pb.Command{Effect: &pb.Command_Observe{Observe: &pb.ObservedColumn{Observer: observer, Column: []byte(testColumn)}}}
}

// Failure: each successor also takes longer than the stall timeout to index the locks and
// notifications of a large transaction, and hands over before it has served a request.
func TestLeaderIsNotStalledDuringBecomeLeader(t *testing.T) {
	_, r := startSingleVoterFixture(t)
	l, hasBegun, unblock := r.leader.Load(), make(chan struct{}), make(chan struct{})
	defer close(unblock)
	// The epoch change cancels l. BecomeLeader then cancels its replacement, and blocks in that call.
	cancel := l.cancel
	l.cancel = func() {
		cancel()
		r.leader.Store(&leader{cancel: func() {
			close(hasBegun)
			<-unblock
		}})
	}
	go func() { _ = l.propose(&pb.Command{Effect: &pb.Command_Split{Split: &pb.SplitCommand{}}}, nil) }()
	<-hasBegun
	require.Never(t, r.group.IsStalledLeader, stallCheckDuration, 10*time.Millisecond)
}

// Failure: each successor holds the mutex as long, to select the notifications that it spills.
func TestLeaderIsNotStalledWhileItsMutexDelaysAnApply(t *testing.T) {
	f, r := startSingleVoterFixture(t)
	l, result := r.leader.Load(), make(chan error, 1)
	func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		go func() { result <- l.propose(newObserveCommand("first"), nil) }()
		f.waitUntil("the apply has published its state", func() bool { return len(r.state.Load().ObservedColumns) > 0 })
		require.Never(t, r.group.IsStalledLeader, stallCheckDuration, 10*time.Millisecond)
	}()
	require.NoError(t, <-result)

	// The timer has resumed: any other delay of an apply is a stall.
	r.applyMutex.Lock()
	defer r.applyMutex.Unlock()
	go func() { result <- l.propose(newObserveCommand("second"), nil) }()
	f.waitUntil("the leader is stalled", r.group.IsStalledLeader)
}

// Failure: the terms that were won during one long apply each index all notifications afterwards.
func TestLeaderOfEndedTermIsNotBuilt(t *testing.T) {
	_, r := startSingleVoterFixture(t)
	term := r.leader.Load().term
	r.group.Stop()
	require.True(t, r.group.HasEndedLeadership(term))
	require.NoError(t, r.BecomeLeader(term))
	require.Nil(t, r.leader.Load())
}

// Failure: every replica keeps all notifications of a commit in memory until the leader spills them.
func TestNotificationsOfOneCommitStayWithinTheBacklogLimit(t *testing.T) {
	f := startFixture(t)
	f.config.MaxBacklog = 100
	f.applyCommand("a", newObserveCommand("observer"))
	command := f.newCommit("a", mvcc.OperationSet, "x")
	lock, previousRow := command.GetLocking().Locks[0], []byte("a")
	for index := range 10 * f.config.MaxBacklog {
		row := fmt.Appendf(nil, "b%04d", index)
		lock.Rows = mvcc.Batch(lock.Rows).Append(previousRow, row, mvcc.Mutations{}.Append(mvcc.Mutation{Operation: mvcc.OperationSet, Column: []byte(testColumn)}))
		previousRow = row
	}
	f.applyCommand("a", command)
	knownbug.ExpectFailure(t, "large-commit-exceeds-notification-memory", func(t require.TestingT) {
		require.LessOrEqual(t, len(f.getReplica("a").writer.ListNotifications()), 2*f.config.MaxBacklog)
	})
}
