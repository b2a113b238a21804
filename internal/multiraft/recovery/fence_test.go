package recovery

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// emptyLog is a Log that has reached no bounds.
type emptyLog struct{}

func (emptyLog) GetLastPosition() raftlog.Position { return raftlog.Position{} }

func (emptyLog) HasPosition(raftlog.Position) bool { return false }

// fenceFixture drives the Tracker of replica 1 of six, without a registry.
type fenceFixture struct {
	*Tracker
	membership *pb.Membership
}

func newFenceFixture(t *testing.T, membershipVersion uint64) fenceFixture {
	t.Parallel()
	f := fenceFixture{membership: pb.NewMembership([]uint64{1, 2, 3, 4, 5, 6}), Tracker: NewTracker(Config{
		ReplicaID: 1, Log: emptyLog{}, HasMembershipSource: true, IsLost: func(uint64) bool { return false }, NewNonce: func() uint64 { return 1 },
	})}
	f.membership.Version = membershipVersion
	f.advanceTicks(fenceDelayTicks + 1)
	return f
}

func (f fenceFixture) advanceTicks(tickCount int) (last Output) {
	for range tickCount {
		last = f.Tick(f.membership, maps.All(map[uint64]uint64{}))
	}
	return last
}

func (f fenceFixture) newReply(term, lastIndex uint64) *pb.RecoveryReply {
	return &pb.RecoveryReply{Nonce: 1, IsRecovered: true, Term: term, LastTerm: 3, LastIndex: lastIndex, Membership: f.membership, LastMembershipVersion: f.membership.Version}
}

func (f fenceFixture) receiveReplies(term, lastIndex uint64, replicaIDs ...uint64) (last Output) {
	for _, replicaID := range replicaIDs {
		last = f.ReceiveReply(replicaID, f.newReply(term, lastIndex))
	}
	return last
}

func TestBoundsAreReadAfterBlockingSetHasLeftLastTerm(t *testing.T) {
	f := newFenceFixture(t, 1)
	f.receiveReplies(3, 10, 2, 3)
	require.Zero(t, f.advanceTicks(1).QueryTerm, "two of five peers miss a quorum")
	f.receiveReplies(4, 10, 4)
	require.EqualValues(t, 4, f.advanceTicks(1).QueryTerm)
	f.receiveReplies(4, 10, 2, 3)
	require.EqualValues(t, 5, f.advanceTicks(1).QueryTerm)
	f.receiveReplies(5, 10, 2, 3)
	require.False(t, f.IsRecovered())
	require.Equal(t, &Bounds{Term: 5, Position: raftlog.Position{Term: 3, Index: 11}, LastIndex: 11}, f.receiveReplies(5, 11, 4).Bounds)
}

func TestRefreshOfBoundsEndsAtMostOneTerm(t *testing.T) {
	f := newFenceFixture(t, 1)
	f.receiveReplies(3, 11, 2, 3, 4)
	f.receiveReplies(4, 11, 2, 3, 4)
	for range 2 {
		f.advanceTicks(fenceDelayTicks + 1)
		require.EqualValues(t, 10, f.receiveReplies(5, 10, 3, 4, 5).Bounds.Position.Index)
	}
}

func TestBlockingSetExcludesPeer(t *testing.T) {
	t.Parallel()
	for name, modifyReply := range map[string]func(*pb.RecoveryReply){
		"that has not caught up":           func(reply *pb.RecoveryReply) { reply.IsRecovered = false },
		"with a pending membership change": func(reply *pb.RecoveryReply) { reply.LastMembershipVersion++ },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFenceFixture(t, 1)
			f.receiveReplies(3, 10, 2, 3)
			reply := f.newReply(3, 10)
			modifyReply(reply)
			f.ReceiveReply(4, reply)
			require.Zero(t, f.advanceTicks(1).QueryTerm)
		})
	}
}

func TestFenceWaitsForCommandAfterMembershipChange(t *testing.T) {
	f := newFenceFixture(t, 2)
	f.receiveReplies(3, 10, 2, 3, 4)
	require.Zero(t, f.advanceTicks(1).QueryTerm)
	reply := f.newReply(3, 11)
	reply.HasCommandAfterMembership = true
	f.ReceiveReply(4, reply)
	require.EqualValues(t, 4, f.advanceTicks(1).QueryTerm)
}
