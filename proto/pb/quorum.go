package pb

import (
	"math"
	"slices"
)

// This file has all rules for quorums. A membership has one set of voters, or two while it is
// joint: the set before a replacement or resize, and the set after it. A quorum is a majority
// of each set.

// IsJoint reports whether the membership has two sets of voters.
func (m *Membership) IsJoint() bool {
	return slices.ContainsFunc(m.GetMembers(), func(member *Member) bool { return member.IsIncoming || member.IsOutgoing })
}

// WithoutOutgoingVoter returns a copy with the members that remain once the membership is no
// longer joint. Its version and term are unchanged.
func (m *Membership) WithoutOutgoingVoter() *Membership {
	next := m.CloneVT()
	next.Members = slices.DeleteFunc(next.Members, (*Member).GetIsOutgoing)
	for _, member := range next.Members {
		member.IsIncoming = false
	}
	return next
}

// CountVoters returns the number of members that are not learners. It counts both the outgoing
// and the incoming voter of a joint membership, so no quorum may be derived from it.
func (m *Membership) CountVoters() int {
	voterCount := 0
	for _, member := range m.GetMembers() {
		if !member.IsLearner {
			voterCount++
		}
	}
	return voterCount
}

// countVoterSets returns the sizes of the two sets, which are equal unless the membership is joint.
func (m *Membership) countVoterSets() (oldCount, newCount int) {
	for _, member := range m.GetMembers() {
		if !member.IsLearner && !member.IsIncoming {
			oldCount++
		}
		if !member.IsLearner && !member.IsOutgoing {
			newCount++
		}
	}
	return oldCount, newCount
}

// GetVoterSetSize returns the number of voters in the smaller set.
func (m *Membership) GetVoterSetSize() int {
	oldCount, newCount := m.countVoterSets()
	return min(oldCount, newCount)
}

// ToleratesRollback reports whether any two quorums share two voters, so that one voter may
// forget its promises without knowing it.
func (m *Membership) ToleratesRollback() bool {
	oldCount, newCount := m.countVoterSets()
	return oldCount%2 == 0 || newCount%2 == 0
}

// findMajorities reports whether matches holds for a majority of the set before a replacement,
// and of the set after it. The two results are equal unless the membership is joint.
func (m *Membership) findMajorities(matches func(*Member) bool) (hasOldMajority, hasNewMajority bool) {
	oldSurplus, newSurplus := 0, 0
	for _, member := range m.GetMembers() {
		if member.IsLearner {
			continue
		}
		weight := -1
		if matches(member) {
			weight = 1
		}
		if !member.IsIncoming {
			oldSurplus += weight
		}
		if !member.IsOutgoing {
			newSurplus += weight
		}
	}
	return oldSurplus > 0, newSurplus > 0
}

// HasMemberQuorum reports whether matches holds for a quorum.
func (m *Membership) HasMemberQuorum(matches func(*Member) bool) bool {
	hasOldMajority, hasNewMajority := m.findMajorities(matches)
	return hasOldMajority && hasNewMajority
}

// HasQuorum reports whether isAvailable holds for the nodes of a quorum.
func (m *Membership) HasQuorum(isAvailable func(nodeID uint64) bool) bool {
	return m.HasMemberQuorum(func(member *Member) bool { return isAvailable(member.NodeId) })
}

// HasMajorityOfAnySet reports whether matches holds for a majority of either set of voters. Those
// may have committed entries alone, just before the membership became joint or since it ceased to be.
func (m *Membership) HasMajorityOfAnySet(matches func(*Member) bool) bool {
	hasOldMajority, hasNewMajority := m.findMajorities(matches)
	return hasOldMajority || hasNewMajority
}

// GetQuorumValue returns the greatest value that getValue reaches for a quorum.
func (m *Membership) GetQuorumValue(getValue func(*Member) uint64) (quorumValue uint64) {
	for _, member := range m.GetMembers() {
		value := getValue(member)
		if value > quorumValue && m.HasMemberQuorum(func(other *Member) bool { return getValue(other) >= value }) {
			quorumValue = value
		}
	}
	return quorumValue
}

// GetUnanimousValue returns the greatest value that getValue reaches for every voter.
func (m *Membership) GetUnanimousValue(getValue func(*Member) uint64) uint64 {
	leastValue := uint64(math.MaxUint64)
	for _, member := range m.GetMembers() {
		if !member.IsLearner {
			leastValue = min(leastValue, getValue(member))
		}
	}
	return leastValue
}
