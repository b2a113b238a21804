package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

// startRegistryTranscript returns after the first tick of a replica whose log ends at 3/7.
func startRegistryTranscript(t *testing.T) *transcript {
	s := newTranscript(t, newPosition(3, 7), nil)
	s.config.HasRegistry = true
	s.advanceTick("query [2 3]; read registry")
	return s
}

func (s *transcript) receiveRecord(record *pb.ShardCommit, expected string) {
	s.t.Helper()
	s.requireOutput(s.ReceiveRecord(s.nonce, record), expected)
}

// startRefreshRound waits until a replica that has not caught up asks again.
func (s *transcript) startRefreshRound() {
	s.t.Helper()
	s.advanceTick("nothing")
	s.advanceTick("nothing")
	s.advanceTick("query [2 3]; read registry")
}

func TestCompleteRecordGivesBoundsWithoutPeers(t *testing.T) {
	s := startRegistryTranscript(t)
	s.receiveRecord(&pb.ShardCommit{IsComplete: true, GrantedTerm: 4, Term: 3, Index: 9}, "recovered in term 4; bounds term=4 position=3/9 last=9")
	require.False(t, s.IsCaughtUp())
	s.last = newPosition(3, 9)
	require.True(t, s.IsCaughtUp())
}

// Failure: the registry answers first, and the leader keeps an acknowledgement that the log has lost.
func TestReplyAfterRecoveryEndsTermOfLostAcknowledgement(t *testing.T) {
	s := startRegistryTranscript(t)
	s.receiveRecord(&pb.ShardCommit{IsComplete: true, GrantedTerm: 3, Term: 3, Index: 7}, "recovered in term 3; bounds term=3 position=3/7 last=7")
	require.EqualValues(t, 4, s.ReceiveReply(2, &pb.RecoveryReply{Nonce: s.nonce, Term: 3, MatchTerm: 3, MatchIndex: 8}).MinTerm)
}

func TestIncompleteRecordNeedsAllPeersAndRaisesTheirBounds(t *testing.T) {
	s := startRegistryTranscript(t)
	s.receiveRecord(&pb.ShardCommit{GrantedTerm: 5, Term: 3, Index: 9}, "nothing")
	s.receiveReply(2, &pb.RecoveryReply{Term: 3, LastTerm: 3, LastIndex: 8}, "nothing")
	s.receiveReply(3, &pb.RecoveryReply{Term: 4, LastTerm: 3, LastIndex: 6}, "recovered in term 5; bounds term=5 position=3/9 last=9")
}

func TestIncompleteRecordIsReadAgain(t *testing.T) {
	s := startRegistryTranscript(t)
	s.receiveRecord(&pb.ShardCommit{}, "nothing")
	for range recordRefreshTicks - 1 {
		s.advanceTick("query [2 3]")
	}
	s.advanceTick("query [2 3]; read registry")
	s.receiveRecord(&pb.ShardCommit{IsComplete: true, GrantedTerm: 4, Term: 4, Index: 8}, "recovered in term 4; bounds term=4 position=4/8 last=8")
}

func TestReplicaReportsSilentHolderAndThenLostCommit(t *testing.T) {
	s, record := startRegistryTranscript(t), &pb.ShardCommit{IsComplete: true, GrantedTerm: 3, Term: 3, Index: 9}
	s.receiveRecord(record, "recovered in term 3; bounds term=3 position=3/9 last=9")
	s.startRefreshRound()
	s.receiveRecord(record, "nothing")
	s.receiveReply(3, &pb.RecoveryReply{Term: 3, LastTerm: 3, LastIndex: 9}, "nothing")
	require.Empty(t, s.ListMissingNodes(0), "replica 3 has the entry")

	s.startRefreshRound()
	s.receiveRecord(record, "nothing")
	s.receiveReply(2, &pb.RecoveryReply{Term: 3, LastTerm: 3, LastIndex: 8}, "nothing")
	require.Equal(t, []uint64{3}, s.ListMissingNodes(0))
	s.lostNodeID = 3
	s.advanceTick("lost index 9")

	// An accepted loss clears the position.
	s.startRefreshRound()
	s.receiveRecord(&pb.ShardCommit{GrantedTerm: 3}, "nothing")
	s.receiveReply(2, &pb.RecoveryReply{Term: 3, LastTerm: 3, LastIndex: 8}, "bounds term=3 position=3/8 last=9")
}
