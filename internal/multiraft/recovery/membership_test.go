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
