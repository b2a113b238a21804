package pb

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/quorum"
)

// memberIndexes has an index for each replica ID, less one.
type memberIndexes []uint64

func (m memberIndexes) AckedIndex(replicaID uint64) (quorum.Index, bool) {
	return quorum.Index(m[replicaID-1]), true
}

// For up to five voters in a set and a learner, and for every index from 0 to 2 at each member.
func TestQuorumsAgreeWithRaft(t *testing.T) {
	t.Parallel()
	for setSize := 1; setSize <= 5; setSize++ {
		for _, isJoint := range []bool{false, true} {
			membership := NewMembership([]uint64{1, 2, 3, 4, 5, 6, 7}[:setSize+2])
			first, added := membership.Members[0], membership.Members[setSize]
			first.IsOutgoing, added.IsIncoming, added.IsLearner = isJoint, isJoint, !isJoint
			membership.Members[setSize+1].IsLearner = true
			expected := quorum.JointConfig{{}, {}}
			for replicaID := uint64(1); replicaID <= uint64(setSize); replicaID++ {
				expected[0][replicaID], expected[1][replicaID] = struct{}{}, struct{}{}
			}
			if isJoint {
				delete(expected[0], first.ReplicaId)
				expected[0][added.ReplicaId] = struct{}{}
			}
			require.Equal(t, isJoint, membership.IsJoint())
			require.Equal(t, setSize, membership.GetVoterSetSize())
			forEachAssignment(make(memberIndexes, setSize+2), 0, func(indexes memberIndexes) {
				requireSameQuorums(t, expected, membership, indexes)
			})
		}
	}
}

func forEachAssignment(indexes memberIndexes, assignedCount int, check func(memberIndexes)) {
	if assignedCount == len(indexes) {
		check(indexes)
		return
	}
	for index := range uint64(3) {
		indexes[assignedCount] = index
		forEachAssignment(indexes, assignedCount+1, check)
	}
}

func requireSameQuorums(t *testing.T, expected quorum.JointConfig, membership *Membership, indexes memberIndexes) {
	getIndex := func(member *Member) uint64 { return indexes[member.ReplicaId-1] }
	hasEntry := func(member *Member) bool { return getIndex(member) > 0 }
	newIndex, oldIndex := expected[0].CommittedIndex(indexes), expected[1].CommittedIndex(indexes)
	require.EqualValues(t, expected.CommittedIndex(indexes), membership.GetQuorumValue(getIndex), indexes)
	require.Equal(t, expected.CommittedIndex(indexes) > 0, membership.HasMemberQuorum(hasEntry), indexes)
	require.Equal(t, max(newIndex, oldIndex) > 0, membership.HasMajorityOfAnySet(hasEntry), indexes)
	require.EqualValues(t, newIndex, membership.WithoutOutgoingVoter().GetQuorumValue(getIndex), indexes)
	leastIndex := uint64(2)
	for replicaID := range expected.IDs() {
		leastIndex = min(leastIndex, indexes[replicaID-1])
	}
	require.Equal(t, leastIndex, membership.GetUnanimousValue(getIndex), indexes)
}
