package multiraft

import (
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// peerState is what a recovering replica knows of one other voter.
type peerState int

const (
	peerSilent peerState = iota
	peerLost
	peerAbsent
	peerRecovering
	peerRecovered
	peerStateCount
)

// isCompleteFor evaluates a round of replica 1, whose peers are replicas 2 and up.
func isCompleteFor(peers ...peerState) bool {
	nodeIDs := []uint64{1}
	round := &recoveryRound{replies: map[uint64]*pb.RecoveryReply{}}
	for index, state := range peers {
		id := uint64(index + 2)
		if nodeIDs = append(nodeIDs, id); state >= peerAbsent {
			round.replies[id] = &pb.RecoveryReply{IsAbsent: state == peerAbsent, IsRecovered: state == peerRecovered}
		}
	}
	round.membership = pb.NewMembership(nodeIDs)
	return round.isComplete(1, func(nodeID uint64) bool { return peers[nodeID-2] == peerLost })
}

func TestRecoveryCompletesWhenEnoughPeersHaveAnswered(t *testing.T) {
	t.Parallel()
	require.True(t, isCompleteFor(), "a sole voter")
	require.True(t, isCompleteFor(peerRecovering, peerRecovering), "all restart together")
	require.True(t, isCompleteFor(peerRecovered, peerLost))
	require.True(t, isCompleteFor(peerRecovered, peerAbsent))
	require.False(t, isCompleteFor(peerRecovered, peerRecovered, peerRecovered, peerSilent), "the silent one may lead")
	require.False(t, isCompleteFor(peerRecovered, peerSilent))
	require.False(t, isCompleteFor(peerAbsent, peerLost))
}

func TestLearnerRecoversFromMajorityOfOddNumberOfVoters(t *testing.T) {
	t.Parallel()
	for voterCount, expected := range map[int]bool{3: true, 4: false, 5: true} {
		round := &recoveryRound{replies: map[uint64]*pb.RecoveryReply{}, membership: pb.NewMembership([]uint64{1, 2, 3, 4, 5, 6}[:voterCount+1])}
		round.membership.Members[0].IsLearner = true
		for _, voter := range round.membership.Members[2:] {
			round.replies[voter.ReplicaId] = &pb.RecoveryReply{IsRecovered: true}
		}
		require.Equal(t, expected, round.isComplete(1, func(uint64) bool { return false }), "%d voters, of which one is silent", voterCount)
	}
}

// For every state of up to four peers, every minority of rolled-back disks and every
// quorum that once held a commit, a complete round has heard from a replica of that
// quorum whose disk is intact, unless the recovering replica is itself such a one.
func TestCompleteRecoveryCoversEveryEarlierQuorum(t *testing.T) {
	t.Parallel()
	for voterCount, combinationCount := 1, 1; voterCount <= 5; voterCount, combinationCount = voterCount+1, combinationCount*int(peerStateCount) {
		for combination := range combinationCount {
			// In each set, bit 0 is the recovering replica.
			var peers []peerState
			var answered, recovered, lost uint
			for index, rest := 1, peerState(combination); index < voterCount; index, rest = index+1, rest/peerStateCount {
				state := rest % peerStateCount
				peers = append(peers, state)
				if state >= peerAbsent {
					answered |= 1 << index
				}
				if state == peerRecovered {
					recovered |= 1 << index
				}
				if state == peerLost {
					lost |= 1 << index
				}
			}
			if !isCompleteFor(peers...) {
				continue
			}
			for damaged := range uint(1) << voterCount {
				if 2*bits.OnesCount(damaged) >= voterCount || damaged&1 == 0 || damaged&lost != lost || damaged&recovered != 0 {
					continue
				}
				for quorum := range uint(1) << voterCount {
					if 2*bits.OnesCount(quorum) > voterCount {
						require.NotZero(t, quorum&answered&^damaged, "peers %v, damaged %b, quorum %b", peers, damaged, quorum)
					}
				}
			}
		}
	}
}

func TestRecoveredReplicaVotesOnlyInLaterTermForNewestLog(t *testing.T) {
	t.Parallel()
	standing := Standing{isRecovered: true, term: 5, position: raftlog.Position{Term: 4, Index: 10}}
	group, _ := newTestGroup(t, startHost(t), standing, testNodeID, 2, 3)
	for _, messageType := range []raftpb.MessageType{raftpb.MsgPreVote, raftpb.MsgVote} {
		isAdmitted := func(term, logTerm, index uint64) bool {
			return group.admitMessage(&pb.RaftMessage{From: 2, Type: int32(messageType), Term: term, LogTerm: logTerm, Index: index})
		}
		require.True(t, isAdmitted(6, 4, 10))
		require.True(t, isAdmitted(6, 5, 2))
		require.False(t, isAdmitted(5, 4, 10), "the replica may have voted in term 5")
		require.False(t, isAdmitted(6, 4, 9), "the replica may have acknowledged index 10")
		require.False(t, isAdmitted(6, 3, 11))
	}
	require.False(t, group.admitMessage(&pb.RaftMessage{From: 2, Type: int32(raftpb.MsgTimeoutNow), Term: 5}))
}

// Failure: a rolled-back log ends with entries of an older term that were since
// replaced, and a heartbeat commits them.
func TestHeartbeatCommitsNothingUntilLogEndsInLeaderTerm(t *testing.T) {
	t.Parallel()
	group, _ := newTestGroup(t, startHost(t), NewGroupStanding(), testNodeID, 2, 3)
	heartbeat := &pb.RaftMessage{From: 2, Type: int32(raftpb.MsgHeartbeat), Term: InitialPosition.Term + 1, Commit: InitialPosition.Index}
	require.True(t, group.admitMessage(heartbeat))
	require.Zero(t, heartbeat.Commit)
}

// Failure: a reply that was sent to an earlier run of the replica completes the
// recovery of this one, without the entries that were acknowledged in between.
func TestRecoveryIgnoresRepliesToEarlierRun(t *testing.T) {
	t.Parallel()
	group, _ := newTestGroup(t, startHost(t), Standing{}, testNodeID, 2, 3)
	group.recovery = &recoveryRound{nonce: 2, replies: map[uint64]*pb.RecoveryReply{}, membership: group.membership}
	for _, nonce := range []uint64{1, 2} {
		require.False(t, group.standing.isRecovered)
		for _, from := range []uint64{2, 3} {
			group.receiveRecoveryReply(from, &pb.RecoveryReply{Nonce: nonce, IsRecovered: true, Term: nonce + from, LastTerm: 2, LastIndex: 10 * from})
		}
	}
	require.Equal(t, Standing{isRecovered: true, term: 5, position: raftlog.Position{Term: 2, Index: 30}, lastIndex: 30}, group.standing)
	require.EqualValues(t, 5, group.node.BasicStatus().GetTerm())
}
