package recovery

import "github.com/cutwater/cutwater/proto/pb"

// Without a registry, a replica recovers while voters are silent from a blocking set: current peers
// that intersect every quorum. Their positions alone bound nothing, since a silent leader or
// candidate may hold a forgotten acknowledgement or vote, and complete its quorum later. So the
// replica first fences the terms of those promises, in three phases, each answered by a blocking set:
//
//  1. It learns the greatest term T. No leader has had a later term, and no candidate one after T+1.
//  2. The peers enter T. That keeps every term within one of a quorum's, on which phase 1 relies.
//  3. The peers enter T+1, and so acknowledge nothing more in T. Their positions are the bounds.
//
// test/model/model_fence.pml checks the rules.

// fenceDelayTicks is how long a round waits for all voters, which saves the election that a fence causes.
const fenceDelayTicks = 10

type fencePhase int

const (
	learningTerm fencePhase = iota
	spreadingTerm
	endingTerm
	fenceComplete
)

// fence is the progress of a round through the phases.
type fence struct {
	phase fencePhase
	// term is the least with which a reply counts in the phase.
	term uint64
}

// advanceFence passes the phases that a blocking set has answered.
func (t *Tracker) advanceFence() {
	r, delayTicks := t.round, fenceDelayTicks
	if t.IsRecovered() {
		delayTicks += t.config.RefreshTicks
	}
	if t.config.HasRegistry || r.tickCount <= delayTicks {
		return
	}
	for f := &r.fence; f.phase != fenceComplete && r.hasBlockingSet(t.config.ReplicaID); f.phase++ {
		switch {
		case f.phase == learningTerm && t.IsRecovered():
			// A replica that is slow to catch up must not end one term after another.
			f.term = t.bounds.Term
		case f.phase == learningTerm:
			f.term = r.getBounds().Term
		case f.phase == spreadingTerm:
			f.term++
		}
	}
}

// hasBlockingSet reports whether the current peers that have reached the fence's term intersect
// every quorum that self can have been in. No earlier membership has one once a command is
// committed after the round's, and no later membership while those peers have no pending change.
func (r *round) hasBlockingSet(self uint64) bool {
	isCounted := func(member *pb.Member) bool {
		reply := r.replies[member.ReplicaId]
		return reply.GetIsRecovered() && reply.Term >= r.fence.term && reply.LastMembershipVersion <= r.membership.Version
	}
	isEstablished := r.membership.Version == pb.NewMembership(nil).Version
	for _, reply := range r.replies {
		isEstablished = isEstablished || (reply.HasCommandAfterMembership && reply.Membership.GetVersion() == r.membership.Version)
	}
	return isEstablished && r.membership.FindReplica(self) != nil && !r.membership.HasMajorityOfAnySet(func(member *pb.Member) bool { return !isCounted(member) })
}
