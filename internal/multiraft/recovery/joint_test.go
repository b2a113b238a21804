package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

// newJointRound returns a round of replica 1 in which replica 4 replaces replica 2.
func newJointRound(repliedIDs ...uint64) *round {
	r := &round{replies: map[uint64]*pb.RecoveryReply{}, membership: pb.NewMembership([]uint64{1, 2, 3, 4})}
	r.membership.Members[1].IsOutgoing, r.membership.Members[3].IsIncoming = true, true
	for _, replicaID := range repliedIDs {
		r.replies[replicaID] = &pb.RecoveryReply{IsRecovered: true}
	}
	return r
}

func TestJointRecoveryNeedsBothSetsOfVoters(t *testing.T) {
	t.Parallel()
	isNoneLost, isEachLost := func(uint64) bool { return false }, func(uint64) bool { return true }
	require.True(t, newJointRound(2, 3, 4).isComplete(1, isNoneLost))
	require.False(t, newJointRound(3, 4).isComplete(1, isNoneLost), "the outgoing voter may lead")
	require.False(t, newJointRound(2, 3).isComplete(1, isNoneLost), "the incoming voter may lead")
	require.True(t, newJointRound(3).isComplete(1, isEachLost))
	require.True(t, newJointRound(2, 4).isComplete(1, isEachLost))
	require.False(t, newJointRound(2).isComplete(1, isEachLost))
	require.False(t, newJointRound(4).isComplete(1, isEachLost))
}

func TestLostVoterOfEitherSetMayHaveCommittedWithRolledBackReplica(t *testing.T) {
	t.Parallel()
	isEachLost := func(uint64) bool { return true }
	require.False(t, newJointRound(2, 3, 4).hasQuorumOfLostVoters(1, isEachLost))
	require.True(t, newJointRound(3, 4).hasQuorumOfLostVoters(1, isEachLost))
	require.True(t, newJointRound(2, 3).hasQuorumOfLostVoters(1, isEachLost))
}
