package multiraft

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/continuity"
	"github.com/cutwater/cutwater/internal/nonce"
)

// leadership is the event loop's state for one term in which the replica leads.
type leadership struct {
	term uint64
	// hasCommittedInTerm is set once the term's first, empty entry has committed.
	hasCommittedInTerm bool
	// queued proposals wait to be appended. Every later entry of the term is one
	// of appended, in order.
	queued, appended []*proposal
	// hasPendingChange is set from the append of a membership change until its result.
	hasPendingChange bool
	gate             registryGate
	// hasQueuedJointExit is set until the entry that leaves a joint membership has a result.
	hasQueuedJointExit bool
	// outgoingTicks is how long the replica has led as an outgoing voter since its last transfer.
	outgoingTicks int

	// Confirmations wait for a round, then for its quorum, then for an apply.
	queuedReads, confirmingReads []func(error)
	confirmedReads               []confirmedReads
	readRoundID                  uint64
	rounds                       continuity.Leader
	// earlierReadRounds are in flight beside that of confirmingReads, oldest first.
	earlierReadRounds []readRound
	// probedReads wait for a quorum of probe replies instead.
	probedReads []probedReads
	// lastChecksum is that of the last proposal that was appended.
	lastChecksum uint64
}

type proposal struct {
	entry      *raftpb.Entry
	attachment any
	done       func(error)
	isLazy     bool
}

// readRound is one call of Raft's ReadIndex.
type readRound struct {
	context   []byte
	callbacks []func(error)
}

type confirmedReads struct {
	index     uint64
	callbacks []func(error)
}

// Propose appends a command in the given leadership term, waits until it is
// applied, and returns its Entry.Result. It fails with ErrNotLeader only if that
// term has ended, so a later proposal of the term never succeeds after an
// earlier one was lost. A command that exceeds one message is refused, and not
// appended. The state machine finds attachment in the entry.
func (g *Group) Propose(term uint64, command []byte, attachment any) error {
	return g.submitProposal(term, &proposal{entry: &raftpb.Entry{Data: command}, attachment: attachment})
}

// ProposeLazily is Propose with half the messages, for a command that followers may
// apply a heartbeat interval later. It is just as durable.
func (g *Group) ProposeLazily(term uint64, command []byte, attachment any) error {
	return g.submitProposal(term, &proposal{entry: &raftpb.Entry{Data: command}, attachment: attachment, isLazy: true})
}

func (g *Group) submitProposal(term uint64, p *proposal) error {
	result := make(chan error, 1)
	p.done = func(err error) { result <- err }
	g.host.events.Push(func() { g.enqueueProposal(term, p) })
	return g.host.awaitResult(result)
}

// awaitResult also returns if the event loop has ended, and so will send no result.
func (h *Host) awaitResult(result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-h.closing:
		return ErrNotLeader
	}
}

// Proposal has the arguments of Group.ProposeLazily.
type Proposal struct {
	Group      *Group
	Term       uint64
	Command    []byte
	Attachment any
	// IsUrgent selects the behavior of Group.Propose instead.
	IsUrgent bool
	// Done gets the result. With nil it runs on the group's apply goroutine. With an
	// error it may run on the event loop, and must not block.
	Done func(error)
}

// ProposeAll starts the proposals together, so that they share one write of the log and
// one message to each peer.
func (h *Host) ProposeAll(proposals []Proposal) {
	h.events.Push(func() {
		for _, p := range proposals {
			p.Group.enqueueProposal(p.Term, &proposal{entry: &raftpb.Entry{Data: p.Command}, attachment: p.Attachment, done: p.Done, isLazy: !p.IsUrgent})
		}
	})
}

func (g *Group) enqueueProposal(term uint64, p *proposal) {
	if g.leadership == nil || g.leadership.term != term {
		p.done(ErrNotLeader)
		return
	}
	if byteCount := len(p.entry.Data); byteCount > maxCommandBytes {
		p.done(fmt.Errorf("command has %d bytes; the limit is %d", byteCount, maxCommandBytes))
		return
	}
	g.leadership.queued = append(g.leadership.queued, p)
	g.markChanged()
}

// hasUrgentEntry reports whether followers must learn at once that an entry commits.
func (l *leadership) hasUrgentEntry() bool {
	return !l.hasCommittedInTerm || slices.ContainsFunc(l.appended, func(p *proposal) bool { return !p.isLazy })
}

// ConfirmLeadership returns nil once a quorum has confirmed the term after the call,
// and everything committed before the call has been applied. With a CommitRegistry, that
// confirms it too.
func (g *Group) ConfirmLeadership(term uint64) error {
	result := make(chan error, 1)
	g.host.events.Push(func() {
		if g.leadership == nil || g.leadership.term != term {
			result <- ErrNotLeader
			return
		}
		g.leadership.queuedReads = append(g.leadership.queuedReads, func(err error) { result <- err })
		g.markChanged()
	})
	return g.host.awaitResult(result)
}

// GetLastLeaderTerm returns the last term whose leader this replica has known since it started, or zero.
func (g *Group) GetLastLeaderTerm() uint64 { return g.progress.lastLeaderTerm.Load() }

// updateLeadership follows Raft's role, and submits what the leader has queued.
func (g *Group) updateLeadership() {
	status := g.node.BasicStatus()
	g.term, g.progress.commitIndex = status.GetTerm(), status.GetCommit()
	g.progress.appliedIndex.Store(g.appliedIndex)
	if status.Lead != raft.None {
		g.progress.lastLeaderTerm.Store(g.term)
	}
	if g.probe.IsActive(status.Lead) {
		g.leaderNodeID.Store(g.probe.FindNodeID(status.Lead))
	} else {
		g.leaderNodeID.Store(0)
	}
	if status.RaftState != raft.StateLeader {
		g.endLeadership()
		return
	}
	if g.leadership == nil || g.leadership.term != status.GetTerm() {
		g.endLeadership()
		g.leadership = &leadership{term: status.GetTerm(), gate: g.newRegistryGate()}
		g.probe.BecomeLeader(g.term)
	}
	l := g.leadership
	g.queueJointExit()
	// Raft would drop proposals during a transfer, which may yet fail.
	if proposals := g.listAppendableProposals(); len(proposals) > 0 && status.LeadTransferee == raft.None {
		g.appendProposals(proposals)
	}
	g.probeQueuedReads()
	if g.host.config.CommitRegistry == nil && len(l.queuedReads) > 0 && len(l.confirmingReads) == 0 {
		l.confirmingReads, l.queuedReads = l.queuedReads, nil
		g.node.ReadIndex(l.startReadRound())
	}
}

// startReadRound returns the context of the next round.
func (l *leadership) startReadRound() []byte {
	l.readRoundID++
	l.rounds.StartRound(nonce.New())
	return l.getReadContext()
}

// overlapReadRound runs at each tick, and lets the next round start beside the one in flight. On a
// delayed link a confirmation would otherwise take two round trips.
func (l *leadership) overlapReadRound() {
	if len(l.confirmingReads) > 0 {
		l.earlierReadRounds, l.confirmingReads = append(l.earlierReadRounds, readRound{l.getReadContext(), l.confirmingReads}), nil
	}
}

// restartReadRound abandons the rounds in flight. Raft completes a round only when a
// peer responds, and after a membership change there may be no peer.
func (l *leadership) restartReadRound() {
	l.overlapReadRound()
	for _, round := range l.earlierReadRounds {
		l.queuedReads = append(l.queuedReads, round.callbacks...)
	}
	l.earlierReadRounds = nil
}

// getReadContext is unique to the round, so that no late reply confirms it.
func (l *leadership) getReadContext() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, l.term), l.readRoundID)
}

func (l *leadership) confirmReads(states []raft.ReadState, appliedIndex uint64) {
	for _, state := range states {
		if binary.BigEndian.Uint64(state.RequestCtx) == l.term {
			l.rounds.ConfirmRound(binary.BigEndian.Uint64(state.RequestCtx[8:]))
		}
		if index := slices.IndexFunc(l.earlierReadRounds, func(round readRound) bool { return bytes.Equal(round.context, state.RequestCtx) }); index >= 0 {
			l.confirmedReads = append(l.confirmedReads, confirmedReads{state.Index, l.earlierReadRounds[index].callbacks})
			l.earlierReadRounds = slices.Delete(l.earlierReadRounds, index, index+1)
		}
		if string(state.RequestCtx) == string(l.getReadContext()) {
			l.confirmedReads = append(l.confirmedReads, confirmedReads{state.Index, l.confirmingReads})
			l.confirmingReads = nil
		}
	}
	l.releaseReads(appliedIndex)
}

func (l *leadership) releaseReads(appliedIndex uint64) {
	for len(l.probedReads) > 0 && l.probedReads[0].hasQuorum && l.probedReads[0].hasRecord {
		l.confirmedReads, l.probedReads = append(l.confirmedReads, l.probedReads[0].confirmedReads), l.probedReads[1:]
	}
	for len(l.confirmedReads) > 0 && l.confirmedReads[0].index <= appliedIndex {
		callAll(l.confirmedReads[0].callbacks, nil)
		l.confirmedReads = l.confirmedReads[1:]
	}
}

func (g *Group) endLeadership() {
	l := g.leadership
	if l == nil {
		return
	}
	g.leadership = nil
	g.endedTerm.Store(l.term)
	g.probe.StepDown()
	for _, p := range append(l.appended, l.queued...) {
		p.done(ErrNotLeader)
	}
	l.restartReadRound()
	callAll(l.queuedReads, ErrNotLeader)
	for _, reads := range l.probedReads {
		callAll(reads.callbacks, ErrNotLeader)
	}
	for _, reads := range l.confirmedReads {
		callAll(reads.callbacks, ErrNotLeader)
	}
	clear(g.snapshotIndexes)
	g.applyQueue.Push(applyTask{stepsDown: true})
}

func callAll(callbacks []func(error), err error) {
	for _, callback := range callbacks {
		callback(err)
	}
}
