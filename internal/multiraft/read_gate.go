package multiraft

import (
	"time"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// A replica that resumes from a VM snapshot has forgotten its later terms and entries. With a voter
// that has missed them it is a quorum, and would confirm a former leader. So a confirmation follows
// the rule for commits: it needs a quorum and the CommitRegistry.
// All confirmations then use probes, whose replies also show a leader the entries that it has forgotten.

// readGate holds back what a quorum has confirmed. It counts in rounds of probes.
type readGate struct {
	// answeredRoundIDs has the last round that each follower has answered in this term.
	answeredRoundIDs map[uint64]uint64
	releasedRoundID  uint64
	isReading        bool
	// registeredIndex is from the last read of the registry, and is the least read index.
	registeredIndex uint64
	// timer is nil unless the leader waits for the remaining answers to timerRoundID.
	timer                        *time.Timer
	timerRoundID, overdueRoundID uint64
}

// requestProbedReads adds callbacks to the confirmation by probes, which starts with the next round.
func (g *Group) requestProbedReads(callbacks ...func(error)) {
	l := g.leadership
	l.probedReads, l.probedRoundID = append(l.probedReads, callbacks...), g.host.prober.GetRoundID()+1
	g.probe.RequestConfirmation()
}

// probeQueuedReads starts a round for the queued confirmations, unless one is under way. Without a
// CommitRegistry they use Raft's ReadIndex instead.
func (g *Group) probeQueuedReads() {
	l, h := g.leadership, g.host
	if h.config.CommitRegistry == nil || len(l.queuedReads) == 0 || len(l.probedReads) > 0 || !l.hasCommittedInTerm {
		return
	}
	g.requestProbedReads(l.queuedReads...)
	if l.queuedReads = nil; !h.isProbeRoundQueued {
		h.isProbeRoundQueued = true
		h.events.Push(func() {
			h.isProbeRoundQueued = false
			h.runProbeRound()
		})
	}
}

// newProbeReply returns entry with the end of the follower's log, if that is of the entry's term.
func (g *Group) newProbeReply(entry pb.ProbeEntry) pb.ProbeEntry {
	if last := g.getLastChecksum(); last.position.Term == entry.Term {
		entry.LastIndex, entry.LastChecksum = last.position.Index, last.checksum
	}
	return entry
}

// admitProbeReply records a follower's answer, or ends the term if the follower has an entry
// that the leader has forgotten.
func (g *Group) admitProbeReply(roundID uint64, entry pb.ProbeEntry) (isAdmitted bool) {
	if g.detectForgottenEntry(raftlog.Position{Term: entry.Term, Index: entry.LastIndex}, entry.LastChecksum) {
		return false
	}
	if l := g.leadership; l != nil && l.term == entry.Term {
		l.readGate.answeredRoundIDs[entry.FollowerID] = max(l.readGate.answeredRoundIDs[entry.FollowerID], roundID)
	}
	return true
}

// advanceReadGate releases what all voters have confirmed, and asks the registry about the rest.
func (g *Group) advanceReadGate() {
	l := g.leadership
	if l == nil || len(l.confirmedReads) == 0 {
		return
	}
	gate, startedRoundID, unanimousRoundID := &l.readGate, g.host.prober.GetRoundID(), uint64(0)
	hasRedundancy := g.membership.GetVoterSetSize() >= minRedundantVoterCount
	if g.host.config.CommitRegistry == nil {
		unanimousRoundID = startedRoundID
	} else if hasRedundancy {
		gate.answeredRoundIDs[g.id.Replica] = startedRoundID
		unanimousRoundID = g.membership.GetUnanimousValue(func(member *pb.Member) uint64 { return gate.answeredRoundIDs[member.ReplicaId] })
	}
	heldRoundID := l.confirmedReads[len(l.confirmedReads)-1].roundID
	g.releaseRounds(unanimousRoundID)
	switch {
	case heldRoundID <= gate.releasedRoundID || gate.isReading:
	case !hasRedundancy || gate.overdueRoundID > unanimousRoundID:
		g.confirmWithRegistry(startedRoundID)
	case gate.timer == nil:
		gate.timerRoundID = heldRoundID
		gate.timer = time.AfterFunc(commitRegistrationDelay, func() {
			g.host.events.Push(func() {
				gate.overdueRoundID = heldRoundID
				g.advanceReadGate()
			})
		})
	}
}

// releaseRounds completes the confirmations that were requested before roundID began.
func (g *Group) releaseRounds(roundID uint64) {
	gate := &g.leadership.readGate
	if gate.releasedRoundID = max(gate.releasedRoundID, roundID); gate.timer != nil && roundID >= gate.timerRoundID {
		gate.timer.Stop()
		gate.timer = nil
	}
	g.leadership.releaseReads(g.appliedIndex)
}

// CheckLeadersAgainstRegistry ends each leadership that the CommitRegistry contradicts. Voters that
// have all resumed from snapshots confirm each other, and would not call it otherwise. It does not wait.
func (h *Host) CheckLeadersAgainstRegistry() {
	h.visitLeaders(func(g *Group) {
		if !g.leadership.readGate.isReading {
			g.confirmWithRegistry(h.prober.GetRoundID())
		}
	})
}

// confirmWithRegistry releases the rounds up to roundID, which has begun, if the registry has no
// later term and no entry that the leader lacks.
func (g *Group) confirmWithRegistry(roundID uint64) {
	l := g.leadership
	l.readGate.isReading = true
	g.host.commitReads.Push(commitRequest{g, &pb.CommitRegistration{ShardId: g.id.Group}, func(stored *pb.ShardCommit) {
		if g.leadership != l {
			return
		}
		position := getRegisteredPosition(stored)
		if stored.GrantedTerm > l.term || (!l.gate.registered.IsAtLeast(position) && (position.Term != l.term || !g.hasEntry(position, stored.Checksum))) {
			g.handleRefusedLeader(stored)
			return
		}
		// A leader that has resumed from a snapshot may have the entry, and have forgotten its commit.
		for index := range l.confirmedReads {
			if reads := &l.confirmedReads[index]; reads.roundID > l.readGate.releasedRoundID {
				reads.index = max(reads.index, stored.Index)
			}
		}
		l.readGate.isReading, l.readGate.registeredIndex = false, stored.Index
		g.releaseRounds(roundID)
		g.advanceReadGate()
	}})
}
