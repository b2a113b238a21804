package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

// stallCheckDuration exceeds the time after which a leader that applies nothing is stalled.
const stallCheckDuration = 3500 * time.Millisecond

// startSingleVoterFixture returns a fixture whose only shard this store leads.
func startSingleVoterFixture(t *testing.T) (*fixture, *replica.Replica) {
	t.Parallel()
	f := &fixture{t: t, disk: vfs.NewCrashableMem()}
	f.startStore()
	t.Cleanup(f.stopStore)
	f.replicas.CreateFirstReplica(&pb.ShardDescriptor{Id: 1, Epoch: 1, End: rowcodec.MaxRow, Membership: pb.NewMembership([]uint64{f.node.GetID()})})
	r := f.getReplica("a")
	f.waitUntil("the replica leads", func() bool { return leader.FindByReplica(r) != nil })
	return f, r
}

func newStallCheck(group *multiraft.Group) func() bool {
	return func() bool { return group.GetHealthSample().IsStalled() }
}

func newObserveCommand(observer string) *pb.Command {
	return &pb.Command{Effect: &pb.Command_Observe{Observe: &pb.ObservedColumn{Observer: observer, Column: []byte(testColumn)}}}
}

// Failure: each successor also takes longer than the stall timeout to index the locks and
// notifications of a large transaction, and hands over before it has served a request.
func TestLeaderIsNotStalledDuringBecomeLeader(t *testing.T) {
	f, r := startSingleVoterFixture(t)
	l, hasBegun, unblock := leader.FindByReplica(r), make(chan struct{}), make(chan struct{})
	defer close(unblock)
	// The epoch change calls BecomeLeader, which blocks in this function.
	newLeader := f.replicas.NewLeader
	f.replicas.NewLeader = func(r *replica.Replica, term uint64) replica.Leader {
		close(hasBegun)
		<-unblock
		return newLeader(r, term)
	}
	go func() { _ = l.Propose(&pb.Command{Effect: &pb.Command_Split{Split: &pb.SplitCommand{}}}) }()
	<-hasBegun
	require.Never(t, newStallCheck(r.Group), stallCheckDuration, 10*time.Millisecond)
}

// Failure: each successor holds the mutex as long, to select the notifications that it spills.
func TestLeaderIsNotStalledWhileItsMutexDelaysAnApply(t *testing.T) {
	f, r := startSingleVoterFixture(t)
	l, result := leader.FindByReplica(r), make(chan error, 1)
	func() {
		l.LockIndexes()
		defer l.UnlockIndexes()
		go func() { result <- l.Propose(newObserveCommand("first")) }()
		f.waitUntil("the apply has published its state", func() bool { return len(r.GetState().ObservedColumns) > 0 })
		require.Never(t, newStallCheck(r.Group), stallCheckDuration, 10*time.Millisecond)
	}()
	require.NoError(t, <-result)

	// The timer has resumed: any other delay of an apply is a stall.
	require.NoError(t, r.RunBetweenApplies(func() {
		go func() { result <- l.Propose(newObserveCommand("second")) }()
		f.waitUntil("the leader is stalled", newStallCheck(r.Group))
	}))
}

// Failure: the terms that were won during one long apply each index all notifications afterwards.
func TestLeaderOfEndedTermIsNotBuilt(t *testing.T) {
	_, r := startSingleVoterFixture(t)
	term := leader.FindByReplica(r).Term
	r.Group.Stop()
	require.True(t, r.Group.HasEndedLeadership(term))
	require.NoError(t, r.BecomeLeader(term))
	require.Nil(t, leader.FindByReplica(r))
}
