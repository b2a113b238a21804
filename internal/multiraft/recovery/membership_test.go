package recovery

import (
	"maps"
	"testing"

	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: the leader holds a forgotten acknowledgement, and commits with a peer that has
// already replied. It is then lost, and the earlier replies lack that entry.
func TestLossOfOneOfFiveVotersDiscardsEarlierReplies(t *testing.T) {
	s := newTranscript(t, newPosition(1, 1), nil)
	advanceTick := func(expected string) {
		s.requireOutput(s.Tick(pb.NewMembership([]uint64{1, 2, 3, 4, 5}), maps.All(s.contacts)), expected)
	}
	advanceTick("query [2 3 4 5]")
	for _, replicaID := range []uint64{2, 3, 4} {
		s.receiveReply(replicaID, &pb.RecoveryReply{Term: 2, LastTerm: 2, LastIndex: 8}, "nothing")
	}
	s.lostNodeID = 5
	advanceTick("query [2 3 4 5]")
	s.receiveReply(2, &pb.RecoveryReply{Term: 2, LastTerm: 2, LastIndex: 9}, "nothing")
	s.receiveReply(3, &pb.RecoveryReply{Term: 2, LastTerm: 2, LastIndex: 8}, "nothing")
	s.receiveReply(4, &pb.RecoveryReply{Term: 2, LastTerm: 2, LastIndex: 8}, "recovered in term 2; bounds term=2 position=2/9 last=9")
}

// Failure: a leader sends its learner an entry and loses power before it has synced it. No voter
// can reach the learner's position, so none ever campaigns.
func TestLogOfLearnerIsNoBound(t *testing.T) {
	s := newTranscript(t, newPosition(5, 106), nil)
	membership := pb.NewMembership([]uint64{1, 2, 3, 4})
	membership.Members[3].IsLearner = true
	s.requireOutput(s.Tick(membership, maps.All(s.contacts)), "query [2 3 4]")
	s.receiveReply(4, &pb.RecoveryReply{Term: 5, LastTerm: 5, LastIndex: 107}, "nothing")
	s.receiveReply(2, &pb.RecoveryReply{Term: 4, LastTerm: 4, LastIndex: 85}, "nothing")
	s.receiveReply(3, &pb.RecoveryReply{Term: 4, LastTerm: 4, LastIndex: 86}, "recovered in term 5; bounds term=5 position=4/86 last=107")
}

// Failure: the replica that started first waits for its next tick, and meanwhile the other two
// elect a leader. If that fails at once, the group has no quorum.
func TestReplicaQueriesPeerThatHasJustStarted(t *testing.T) {
	s := newTranscript(t, newPosition(1, 1), nil)
	s.advanceTick("query [2 3]")
	s.requireOutput(s.ReceiveQuery(2, 2), "query [2]")
	s.requireOutput(s.ReceiveQuery(2, 2), "nothing")
	s.receiveReply(2, &pb.RecoveryReply{Term: 1, LastTerm: 1, LastIndex: 1}, "nothing")
	s.receiveReply(3, &pb.RecoveryReply{Term: 1, LastTerm: 1, LastIndex: 1}, "recovered in term 1; bounds term=1 position=1/1 last=1")
}
