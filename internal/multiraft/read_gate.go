package multiraft

import (
	"github.com/cutwater/cutwater/internal/multiraft/recovery"
	"github.com/cutwater/cutwater/proto/pb"
)

// A replica that resumes from a VM snapshot has forgotten its later terms and entries. With a voter
// that has missed them it is a quorum, and would confirm a former leader. So a confirmation follows
// the rule for commits: it needs a quorum and the CommitRegistry.
// All confirmations then use probes, whose replies also show a leader the entries that it has forgotten.

// probedReads are confirmations that were requested together. The quorum and the registry answer in either order.
type probedReads struct {
	confirmedReads
	hasQuorum, isRegistryCalled, hasRecord bool
}

// requestProbedReads adds callbacks to the confirmation by probes, which starts with the next round.
func (g *Group) requestProbedReads(callbacks ...func(error)) {
	l := g.leadership
	l.probedReads = append(l.probedReads, probedReads{confirmedReads: confirmedReads{callbacks: callbacks}, hasRecord: g.host.config.CommitRegistry == nil})
	g.probe.RequestConfirmation()
	g.confirmWithRegistry()
}

// probeQueuedReads starts a round for the queued confirmations, unless one is under way. Without a
// CommitRegistry they use Raft's ReadIndex instead.
func (g *Group) probeQueuedReads() {
	l, h := g.leadership, g.host
	if h.config.CommitRegistry == nil || len(l.queuedReads) == 0 || (len(l.probedReads) > 0 && !l.probedReads[len(l.probedReads)-1].hasQuorum) || !l.hasCommittedInTerm {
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

// confirmWithRegistry reads the registry for the confirmations so far, unless a read is in flight.
// It ends the leadership if the registry has a later term, or an entry that the leader lacks.
func (g *Group) confirmWithRegistry() {
	l := g.leadership
	if l.gate.isReading || len(l.probedReads) == 0 || l.probedReads[len(l.probedReads)-1].hasRecord {
		return
	}
	l.gate.isReading = true
	for index := range l.probedReads {
		l.probedReads[index].isRegistryCalled = true
	}
	g.host.commitReads.submitRequest(g, &pb.CommitRegistration{ShardId: g.id.Group}, func(stored *pb.ShardCommit) {
		if g.leadership != l {
			return
		}
		position := recovery.GetRegisteredPosition(stored)
		if stored.GrantedTerm > l.term || (!l.gate.registered.IsAtLeast(position) && (position.Term != l.term || !g.hasEntry(position, stored.Checksum))) {
			g.handleRefusedLeader(stored)
			return
		}
		if !stored.IsComplete && !l.gate.isRegistering {
			g.registerCommit(l.gate.releasedIndex)
		}
		for index := range l.probedReads {
			// A leader that has resumed from a snapshot may have the entry, and have lost its commit.
			if reads := &l.probedReads[index]; reads.isRegistryCalled && !reads.hasRecord {
				reads.hasRecord, reads.index = true, max(reads.index, stored.Index)
			}
		}
		l.gate.isReading = false
		l.releaseReads(g.appliedIndex)
		g.confirmWithRegistry()
	})
}
