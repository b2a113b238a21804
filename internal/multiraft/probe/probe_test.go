package probe

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

const testTerm = 5

// transcript drives replica 1 of one group. Replica IDs are node IDs. Each input names
// the output that it expects, with the entries of a round as follower:commit.
type transcript struct {
	*Replica
	t          *testing.T
	membership *pb.Membership
	progress   Progress
	isDeposed  bool
}

// newFollower returns a replica of a group whose members have all acknowledged index 10.
func newFollower(t *testing.T, nodeIDs ...uint64) *transcript {
	t.Parallel()
	s := &transcript{t: t, membership: pb.NewMembership(nodeIDs), progress: Progress{CommitIndex: 10}}
	s.Replica = NewProber(Config{HeartbeatTicks: 1, ActiveTicks: 5}).NewReplica(7, 1, s)
	for _, id := range nodeIDs {
		s.progress.Members = append(s.progress.Members, MemberProgress{ReplicaID: id, MatchIndex: 10, IsReplicating: true})
		s.RecordContact(id, id)
	}
	return s
}

func newLeader(t *testing.T, nodeIDs ...uint64) *transcript {
	s := newFollower(t, nodeIDs...)
	s.BecomeLeader(testTerm)
	return s
}

func (s *transcript) GetMembership() *pb.Membership { return s.membership }

func (s *transcript) ReadProgress(_ uint64, progress *Progress) bool {
	*progress = s.progress
	return !s.isDeposed
}

func (s *transcript) requireOutput(expected string, readIndex uint64, parts ...string) {
	s.t.Helper()
	if readIndex != 0 {
		parts = append(parts, fmt.Sprint("confirmed at ", readIndex))
	}
	require.Equal(s.t, expected, cmp.Or(strings.Join(parts, " "), "nothing"))
}

func (s *transcript) runRound(roundID uint64, expected string) {
	s.t.Helper()
	var entries []string
	s.prober.StartRound()
	readIndex := s.AddToRound()
	s.prober.FinishRound(func(nodeID uint64, probe *pb.Probe) {
		require.Equal(s.t, roundID, probe.RoundId)
		for entry := range probe.ListEntries() {
			entries = append(entries, fmt.Sprintf("%d:%d", nodeID, entry.Commit))
		}
	})
	slices.Sort(entries)
	s.requireOutput(expected, readIndex, entries...)
}

type reply struct{ from, roundID, term uint64 }

// receiveReply takes a term of zero for testTerm.
func (s *transcript) receiveReply(r reply, expected string) {
	s.t.Helper()
	s.prober.ReceiveReply(r.from, r.roundID)
	var parts []string
	readIndex, hasReturned := s.ReceiveReply(r.from, r.roundID, pb.ProbeEntry{FollowerID: r.from, Term: cmp.Or(r.term, testTerm)})
	if hasReturned {
		parts = append(parts, "returned")
	}
	s.requireOutput(expected, readIndex, parts...)
}

// advanceTicks runs one tick for each word of expected: "skip" if the replica is quiescent.
func (s *transcript) advanceTicks(expected string) {
	s.t.Helper()
	var parts []string
	for range strings.Fields(expected) {
		s.prober.Tick()
		parts = append(parts, map[bool]string{true: "skip", false: "tick"}[s.SkipTick()])
	}
	s.requireOutput(expected, 0, parts...)
}

func TestConfirmationProbesQuorumAndThenAllFollowers(t *testing.T) {
	s := newLeader(t, 1, 2, 3)
	s.runRound(1, "nothing")
	s.RequestConfirmation()
	s.runRound(2, "2:10")
	s.runRound(3, "2:10 3:10")
	s.receiveReply(reply{from: 3, roundID: 3}, "confirmed at 10")
	s.receiveReply(reply{from: 3, roundID: 3}, "nothing")
	s.RequestConfirmation()
	s.runRound(4, "3:10") // Replica 2 has not answered.
}

func TestReplyFromBeforeRequestConfirmsNothing(t *testing.T) {
	s := newLeader(t, 1, 2, 3)
	s.RequestConfirmation()
	s.runRound(1, "2:10")
	s.progress.CommitIndex = 11
	s.RequestConfirmation()
	s.runRound(2, "3:10")
	s.receiveReply(reply{from: 2, roundID: 1}, "nothing")
	s.receiveReply(reply{from: 2, roundID: 99, term: testTerm - 1}, "nothing") // It answers an earlier process.
	s.receiveReply(reply{from: 3, roundID: 2}, "confirmed at 11")
}

func TestRepeatedReplyCountsOnce(t *testing.T) {
	s := newLeader(t, 1, 2, 3, 4, 5)
	s.RequestConfirmation()
	s.runRound(1, "2:10 3:10")
	s.receiveReply(reply{from: 2, roundID: 1}, "nothing")
	s.receiveReply(reply{from: 2, roundID: 1}, "nothing")
	s.receiveReply(reply{from: 3, roundID: 1}, "confirmed at 10")
}

func TestLearnerIsNoPartOfQuorum(t *testing.T) {
	s := newLeader(t, 1, 2, 3, 4)
	s.membership.Members[1].IsLearner, s.progress.Members[1].IsLearner = true, true
	s.RequestConfirmation()
	s.runRound(1, "3:10")
	s.runRound(2, "2:10 3:10 4:10")
	s.receiveReply(reply{from: 2, roundID: 2}, "nothing")
	s.receiveReply(reply{from: 4, roundID: 2}, "confirmed at 10")
}

func TestSoleVoterConfirmsItselfUntilRaftEndsItsTerm(t *testing.T) {
	s := newLeader(t, 1)
	s.RequestConfirmation()
	s.runRound(1, "confirmed at 10")
	s.RequestConfirmation()
	s.isDeposed = true
	s.runRound(2, "nothing")
}

func TestLeaderIsQuiescentWhileReplicatedAndHeardByQuorum(t *testing.T) {
	s := newLeader(t, 1, 2, 3)
	s.progress.Members[2].MatchIndex = 8
	s.advanceTicks("tick tick tick tick tick")
	s.runRound(1, "2:10 3:8")
	s.receiveReply(reply{from: 2, roundID: 1}, "nothing")
	// Replica 3, which lags, is no longer active. Then replica 2 falls silent too.
	s.advanceTicks("skip skip skip skip tick")
	s.receiveReply(reply{from: 3, roundID: 1}, "returned")
	s.EndQuiescence()
	s.advanceTicks("tick")
	s.progress.Members[2].MatchIndex, s.progress.IsBusy = 10, true
	s.advanceTicks("tick")
	s.progress.IsBusy = false
	s.advanceTicks("skip")
}

func TestTwoVotersAnnounceNoCommitAndAreNeverQuiescent(t *testing.T) {
	s := newLeader(t, 1, 2)
	s.advanceTicks("tick tick")
	s.runRound(1, "2:0")
}

func TestFollowerIsQuiescentWhileEntryRepeats(t *testing.T) {
	s := newFollower(t, 1, 2, 3)
	entry := pb.ProbeEntry{GroupID: 7, LeaderID: 2, FollowerID: 1, Term: testTerm, Commit: 10}
	changed := entry
	changed.Commit++
	require.False(t, s.ReceiveEntry(2, entry))
	s.FollowEntry(entry)
	s.advanceTicks("skip skip skip skip")
	require.True(t, s.ReceiveEntry(2, entry))
	require.False(t, s.ReceiveEntry(2, changed))
	s.advanceTicks("skip skip skip skip skip tick")
	require.EqualValues(t, 6, s.CountLeaderSilence())
	s.EndQuiescence()
	require.False(t, s.ReceiveEntry(2, entry), "Raft may have voted in a later term")
}
