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
	return &pb.RecoveryReply{Nonce: 1, IsRecovered: true, Term: term, LastTerm: 3, LastIndex: lastIndex, Membership: f.membership, RecentMemberships: []*pb.Membership{f.membership}}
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

// Replicas 2 to 4 reply in a group of version 2.
func TestBlockingSetIntersectsQuorumsOfRecentMemberships(t *testing.T) {
	t.Parallel()
	newMembership := func(version uint64, voterCount int) *pb.Membership {
		membership := pb.NewMembership([]uint64{1, 2, 3, 4, 5, 6, 7}[:voterCount])
		membership.Version = version
		return membership
	}
	current := newMembership(2, 6)
	for name, test := range map[string]struct {
		recent                                 []*pb.Membership
		lacksCommand, isRecovering, isBlocking bool
	}{
		"no change":                       {recent: []*pb.Membership{current}, isBlocking: true},
		"peer has not caught up":          {recent: []*pb.Membership{current}, isRecovering: true},
		"previous membership is unknown":  {recent: []*pb.Membership{current}, lacksCommand: true},
		"changes keep the quorums":        {recent: []*pb.Membership{newMembership(1, 6), current, newMembership(3, 6)}, isBlocking: true},
		"previous one has another quorum": {recent: []*pb.Membership{newMembership(1, 7), current}},
		"proposed one has another quorum": {recent: []*pb.Membership{current, newMembership(3, 7)}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFenceFixture(t, 2)
			f.receiveReplies(3, 10, 2, 3)
			reply := f.newReply(3, 10)
			reply.RecentMemberships, reply.HasAppliedCommand, reply.IsRecovered = test.recent, !test.lacksCommand, !test.isRecovering
			f.ReceiveReply(4, reply)
			require.Equal(t, test.isBlocking, f.advanceTicks(1).QueryTerm != 0)
		})
	}
}
