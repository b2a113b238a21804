package probe

import "testing"

func TestJointConfirmationNeedsMajorityOfEachSet(t *testing.T) {
	s := newLeader(t, 1, 2, 3, 4)
	s.membership.Members[1].IsOutgoing, s.membership.Members[3].IsIncoming = true, true
	s.RequestConfirmation()
	s.runRound(1, "2:10 3:10")
	s.runRound(2, "2:10 3:10 4:10")
	s.receiveReply(reply{from: 2, roundID: 2}, "nothing")
	s.receiveReply(reply{from: 4, roundID: 2}, "confirmed at 10")
	s.RequestConfirmation()
	s.runRound(3, "2:10 4:10") // Replica 3 has not answered.
	s.receiveReply(reply{from: 4, roundID: 3}, "nothing")
	s.receiveReply(reply{from: 3, roundID: 3}, "confirmed at 10")
}
