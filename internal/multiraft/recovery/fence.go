package recovery

import (
	"cmp"
	"slices"

	"github.com/cutwater/cutwater/proto/pb"
)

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
// every quorum that self can have been in. That takes each membership from one under which a command
// is committed to the last that a peer's log proposes. A later one would need such a quorum first.
func (r *round) hasBlockingSet(self uint64) bool {
	isUncounted := func(member *pb.Member) bool {
		reply := r.replies[member.ReplicaId]
		return !reply.GetIsRecovered() || reply.Term < r.fence.term
	}
	firstVersion, memberships := pb.NewMembership(nil).Version, []*pb.Membership{r.membership}
	for _, reply := range r.replies {
		if memberships = append(memberships, reply.RecentMemberships...); reply.HasAppliedCommand {
			firstVersion = max(firstVersion, reply.RecentMemberships[0].Version)
		}
	}
	slices.SortFunc(memberships, func(first, second *pb.Membership) int { return cmp.Compare(first.Version, second.Version) })
	nextVersion := firstVersion
	for _, membership := range memberships {
		if membership.Version < firstVersion {
			continue
		}
		if membership.Version > nextVersion || membership.HasMajorityOfAnySet(isUncounted) {
			return false
		}
		nextVersion = membership.Version + 1
	}
	return r.membership.FindReplica(self) != nil
}
