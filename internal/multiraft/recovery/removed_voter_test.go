package recovery

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestRecoveryWithoutRegistrySkipsTermWhileRemovedVoterMayWin(t *testing.T) {
	t.Parallel()
	initial, replaced := pb.NewMembership([]uint64{1, 2, 3}), pb.NewMembership([]uint64{1, 2, 3})
	replaced.Version, replaced.NextReplicaId = 4, 5
	const sameTerm, nextTerm = "recovered in term 5; bounds term=5 position=0/0 last=0", "recovered in term 6; bounds term=6 position=0/0 last=0"
	for name, c := range map[string]struct {
		first, second *pb.Membership
		hasCommand    bool
		expected      string
	}{
		"no removal":                    {initial, initial, false, sameTerm},
		"each peer has a later command": {replaced, replaced, true, sameTerm},
		"a peer has no later command":   {replaced, replaced, false, nextTerm},
		"a peer lacks the removal":      {replaced, initial, true, nextTerm},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTranscript(t, newPosition(0, 0), nil)
			s.advanceTick("query [2 3]")
			s.receiveReply(2, &pb.RecoveryReply{Term: 5, Membership: c.first, HasCommandAfterMembership: true}, "nothing")
			s.receiveReply(3, &pb.RecoveryReply{Term: 4, Membership: c.second, HasCommandAfterMembership: c.hasCommand}, c.expected)
		})
	}
}

func TestPreVoteWithoutRegistryRaisesTermToThatOfItsSender(t *testing.T) {
	s := newTranscript(t, newPosition(1, 1), &Bounds{})
	s.receiveMessage(raftpb.MsgPreVote, &pb.RaftMessage{Term: 9, LogTerm: 1, Index: 1}, "admitted in term 8")
}
