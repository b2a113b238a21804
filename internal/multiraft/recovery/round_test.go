package recovery

import (
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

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
	r := &round{replies: map[uint64]*pb.RecoveryReply{}}
	for index, state := range peers {
		id := uint64(index + 2)
		if nodeIDs = append(nodeIDs, id); state >= peerAbsent {
			r.replies[id] = &pb.RecoveryReply{IsAbsent: state == peerAbsent, IsRecovered: state == peerRecovered}
		}
	}
	r.membership = pb.NewMembership(nodeIDs)
	return r.isComplete(1, func(nodeID uint64) bool { return peers[nodeID-2] == peerLost })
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
		r := &round{replies: map[uint64]*pb.RecoveryReply{}, membership: pb.NewMembership([]uint64{1, 2, 3, 4, 5, 6}[:voterCount+1])}
		r.membership.Members[0].IsLearner = true
		for _, voter := range r.membership.Members[2:] {
			r.replies[voter.ReplicaId] = &pb.RecoveryReply{IsRecovered: true}
		}
		require.Equal(t, expected, r.isComplete(1, func(uint64) bool { return false }), "%d voters, of which one is silent", voterCount)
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
