package recovery

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// transcript drives the Tracker of replica 1, whose peers are 2 and 3. Replica IDs are
// node IDs. Each input names the output that it expects, with positions as term/index.
type transcript struct {
	*Tracker
	t          *testing.T
	last       raftlog.Position
	contacts   map[uint64]uint64
	lostNodeID uint64
	nonce      uint64
}

func newTranscript(t *testing.T, last raftlog.Position, bounds *Bounds) *transcript {
	t.Parallel()
	s := &transcript{t: t, last: last}
	s.Tracker = NewTracker(Config{
		ReplicaID: 1, Bounds: bounds, Log: s, RefreshTicks: 2,
		IsLost:   func(nodeID uint64) bool { return nodeID == s.lostNodeID },
		NewNonce: func() uint64 { s.nonce += 100; return s.nonce },
	})
	return s
}

func newPosition(term, index uint64) raftlog.Position {
	return raftlog.Position{Term: term, Index: index}
}

func (s *transcript) GetLastPosition() raftlog.Position { return s.last }

func (s *transcript) HasPosition(position raftlog.Position) bool { return s.last.IsAtLeast(position) }

func (s *transcript) requireOutput(output Output, expected string) {
	s.t.Helper()
	var parts []string
	if len(output.Queries) > 0 {
		parts = append(parts, fmt.Sprint("query ", slices.Sorted(maps.Values(output.Queries))))
	}
	if output.ReadsRegistry {
		parts = append(parts, "read registry")
	}
	if output.HasRecovered {
		parts = append(parts, fmt.Sprint("recovered in term ", output.MinTerm))
	}
	if b := output.Bounds; b != nil {
		parts = append(parts, fmt.Sprintf("bounds term=%d position=%d/%d last=%d", b.Term, b.Position.Term, b.Position.Index, b.LastIndex))
	}
	if output.LostIndex != 0 {
		parts = append(parts, fmt.Sprint("forgot index ", output.LostIndex))
	}
	if output.LostCommit != nil {
		parts = append(parts, fmt.Sprint("lost index ", output.LostCommit.Index))
	}
	require.Equal(s.t, expected, cmp.Or(strings.Join(parts, "; "), "nothing"))
}

func (s *transcript) advanceTick(expected string) {
	s.t.Helper()
	s.requireOutput(s.Tick(pb.NewMembership([]uint64{1, 2, 3}), maps.All(s.contacts)), expected)
}

// receiveReply gives reply the nonce of the present round, unless it has one.
func (s *transcript) receiveReply(replicaID uint64, reply *pb.RecoveryReply, expected string) {
	s.t.Helper()
	reply.Nonce = cmp.Or(reply.Nonce, s.nonce)
	s.requireOutput(s.ReceiveReply(replicaID, reply), expected)
}

func (s *transcript) receiveMessage(messageType raftpb.MessageType, message *pb.RaftMessage, expected string) {
	s.t.Helper()
	message.Type = int32(messageType)
	actual := "dropped"
	if isAdmitted, minTerm := s.AdmitMessage(message); isAdmitted && minTerm != 0 {
		actual = fmt.Sprint("admitted in term ", minTerm)
	} else if isAdmitted && messageType == raftpb.MsgHeartbeat {
		actual = fmt.Sprint("admitted with commit ", message.Commit)
	} else if isAdmitted {
		actual = "admitted"
	}
	require.Equal(s.t, expected, actual, "%s %v", messageType, message)
}

func TestReplicaRecoversFromAllVotersAndThenCatchesUp(t *testing.T) {
	s := newTranscript(t, newPosition(2, 5), nil)
	s.advanceTick("query [2 3]")
	s.receiveReply(2, &pb.RecoveryReply{Term: 5, LastTerm: 3, LastIndex: 12}, "nothing")
	s.advanceTick("query [2 3]")
	for messageType := range raftpb.MessageType_name {
		s.receiveMessage(raftpb.MessageType(messageType), &pb.RaftMessage{Term: 9, LogTerm: 9, Index: 99}, "dropped")
	}
	require.Equal(t, []uint64{3}, s.ListMissingNodes(1))
	require.Empty(t, s.ListMissingNodes(2))
	require.Equal(t, uint64(math.MaxUint64), s.GetFirstNewIndex())

	s.receiveReply(3, &pb.RecoveryReply{Term: 4, LastTerm: 4, LastIndex: 10}, "recovered in term 5; bounds term=5 position=4/10 last=12")
	s.receiveMessage(raftpb.MsgApp, &pb.RaftMessage{Term: 5}, "admitted")
	s.receiveMessage(raftpb.MsgTimeoutNow, &pb.RaftMessage{Term: 5}, "dropped")
	require.EqualValues(t, 13, s.GetFirstNewIndex())
	require.False(t, s.IsCaughtUp())

	s.last = newPosition(4, 10)
	s.receiveMessage(raftpb.MsgTimeoutNow, &pb.RaftMessage{Term: 5}, "admitted")
	require.True(t, s.IsCaughtUp())
}

func TestRecoveredReplicaVotesOnlyInLaterTermForNewestLog(t *testing.T) {
	s := newTranscript(t, newPosition(1, 1), &Bounds{Term: 5, Position: newPosition(4, 10)})
	s.config.HasRegistry = true
	for _, vote := range []raftpb.MessageType{raftpb.MsgPreVote, raftpb.MsgVote} {
		s.receiveMessage(vote, &pb.RaftMessage{Term: 6, LogTerm: 4, Index: 10}, "admitted")
		s.receiveMessage(vote, &pb.RaftMessage{Term: 6, LogTerm: 5, Index: 2}, "admitted")
		s.receiveMessage(vote, &pb.RaftMessage{Term: 6, LogTerm: 4, Index: 9}, "dropped") // It may have acknowledged index 10.
		s.receiveMessage(vote, &pb.RaftMessage{Term: 6, LogTerm: 3, Index: 11}, "dropped")
	}
	s.receiveMessage(raftpb.MsgVote, &pb.RaftMessage{Term: 5, LogTerm: 4, Index: 10}, "dropped") // It may have voted in term 5.
	s.receiveMessage(raftpb.MsgTimeoutNow, &pb.RaftMessage{Term: 5}, "dropped")
}

// Failure: the replica with the longest log is in term 4, and the others do not campaign.
// They drop its pre-votes for term 5, so it never reaches a term in which they may vote.
func TestPreVoteIsAnsweredInTermOfForgottenVote(t *testing.T) {
	s := newTranscript(t, newPosition(4, 9), &Bounds{Term: 5, Position: newPosition(4, 10)})
	s.config.HasRegistry = true
	s.receiveMessage(raftpb.MsgPreVote, &pb.RaftMessage{Term: 5, LogTerm: 4, Index: 10}, "admitted")
}

// Failure: a rolled-back log ends with entries of an older term that were since
// replaced, and a heartbeat commits them.
func TestHeartbeatCommitsNothingUntilLogEndsInLeaderTerm(t *testing.T) {
	s := newTranscript(t, newPosition(1, 7), &Bounds{})
	s.receiveMessage(raftpb.MsgHeartbeat, &pb.RaftMessage{Term: 2, Commit: 7}, "admitted with commit 0")
	s.last = newPosition(2, 8)
	s.receiveMessage(raftpb.MsgHeartbeat, &pb.RaftMessage{Term: 2, Commit: 7}, "admitted with commit 7")
	// The leader holds an acknowledgement of index 9, which the log lacks.
	s.receiveMessage(raftpb.MsgHeartbeat, &pb.RaftMessage{Term: 2, Commit: 9}, "admitted in term 3")
}

// Failure: a reply that was sent to an earlier run of the replica completes the
// recovery of this one, without the entries that were acknowledged in between.
func TestRecoveryIgnoresRepliesToEarlierRun(t *testing.T) {
	s := newTranscript(t, newPosition(1, 1), nil)
	s.advanceTick("query [2 3]")
	s.receiveReply(2, &pb.RecoveryReply{Nonce: 1, Term: 3, LastTerm: 2, LastIndex: 9}, "nothing")
	s.receiveReply(3, &pb.RecoveryReply{Nonce: 1, Term: 4, LastTerm: 2, LastIndex: 9}, "nothing")
	s.receiveReply(2, &pb.RecoveryReply{Term: 4, LastTerm: 2, LastIndex: 20}, "nothing")
	s.receiveReply(3, &pb.RecoveryReply{Term: 5, LastTerm: 2, LastIndex: 30}, "recovered in term 5; bounds term=5 position=2/30 last=30")
}

func TestReplicaLearnsPresentMembershipFromContact(t *testing.T) {
	s := newTranscript(t, newPosition(1, 1), nil)
	present := &pb.Membership{Version: 9, Members: []*pb.Member{{ReplicaId: 1, NodeId: 1}, {ReplicaId: 4, NodeId: 4}, {ReplicaId: 5, NodeId: 5}}}
	s.advanceTick("query [2 3]")
	s.contacts = map[uint64]uint64{4: 4}
	s.advanceTick("query [2 3 4]")
	s.receiveReply(4, &pb.RecoveryReply{Term: 2, LastTerm: 2, LastIndex: 9, Membership: present}, "nothing")
	s.advanceTick("query [4 5]")
	s.receiveReply(5, &pb.RecoveryReply{Term: 2, LastTerm: 2, LastIndex: 8}, "recovered in term 2; bounds term=2 position=2/9 last=9")
}

// Failure: the only replica with the longest log is lost, and the others never vote again.
func TestReplicaThatDoesNotCatchUpAsksForPositionAgain(t *testing.T) {
	s := newTranscript(t, newPosition(2, 5), &Bounds{Term: 3, Position: newPosition(3, 9), LastIndex: 9})
	s.lostNodeID = 3
	s.advanceTick("nothing")
	s.advanceTick("nothing")
	s.advanceTick("query [2 3]")
	s.receiveMessage(raftpb.MsgVote, &pb.RaftMessage{Term: 4, LogTerm: 2, Index: 6}, "dropped")
	s.receiveReply(2, &pb.RecoveryReply{Term: 2, LastTerm: 2, LastIndex: 6}, "bounds term=3 position=2/6 last=9")
	s.receiveMessage(raftpb.MsgVote, &pb.RaftMessage{Term: 4, LogTerm: 2, Index: 6}, "admitted")
}
