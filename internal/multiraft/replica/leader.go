package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cutwater/cutwater/proto/pb"
)

// Proposal is an entry that a leader is to append.
type Proposal struct {
	Entry      *raftpb.Entry
	Attachment any
	// Done gets ErrNotLeader from the replica, unless the proposal has reached an ApplyTask. It must not block.
	Done func(error)
	// IsLazy lets the followers learn of the commit with the next append or probe.
	IsLazy bool
}

func (p *Proposal) isMembershipChange() bool { return isChangeEntry(p.Entry) }

func (p *Proposal) isUrgent() bool { return !p.IsLazy }

// leader is the state of one term in which the replica leads.
type leader struct {
	*raftState
	term     uint64
	hasEnded bool
	// hasCommittedInTerm is set once the term's first, empty entry has committed.
	hasCommittedInTerm bool
	// isServing is set with hasCommittedInTerm, or earlier if the term follows a seal of the log.
	isServing bool
	// uncommittedTicks counts toward a seal of the log.
	uncommittedTicks int
	gate             registryGate
	deferral         deferral
	commitHistory    commitHistory

	// queued proposals wait to be appended. Every later entry of the term is one of appended, in order.
	queued, appended []*Proposal
	// hasAppendedInTick is set by an append, until the next tick.
	hasAppendedInTick bool
	// respondedIDs has the followers in StateProbe whose heartbeat response Raft has got since the last tick.
	respondedIDs []uint64
	// lastChecksum is that of the last proposal that was appended.
	lastChecksum uint64
	// pendingChange is the membership change that is appended and not applied, or nil.
	pendingChange *Proposal
	// jointExit is the proposal that leaves a joint membership, until it is applied.
	jointExit *Proposal
	// outgoingTicks is how long the replica has led as an outgoing voter since its last transfer.
	outgoingTicks int

	// A confirmation is queued, then in readRounds or probedReads, and then waits for an apply in confirmedReads.
	queuedReads    []func(error)
	readRounds     readRounds
	probedReads    []probedReads
	confirmedReads []confirmedReads
	// queuedTermChecks are those of ConfirmTerm, which end with their round.
	queuedTermChecks []func(error)
}

func newLeader(state *raftState) *leader {
	state.probe.BecomeLeader(state.currentTerm)
	last := state.log.GetLastPosition()
	return &leader{
		raftState: state, term: state.currentTerm, readRounds: readRounds{term: state.currentTerm},
		gate: registryGate{acknowledged: map[uint64]uint64{}, releasedIndex: last.Index, registered: last},
	}
}

// Propose queues proposal, if the replica leads term.
func (r *Replica) Propose(term uint64, proposal *Proposal) {
	l := r.findLeader(term)
	if l == nil {
		proposal.Done(ErrNotLeader)
		return
	}
	if r.config.HasRegistry || !r.membership.ToleratesRollback() {
		l.queued = append(l.queued, proposal)
		r.markChanged()
		return
	}
	// Of the two runs of a leader that resumes from a snapshot, only one confirms rounds of its own. So
	// their logs cannot diverge, which could leave each half of the group without the votes of the other.
	r.ConfirmTerm(term, func(err error) {
		if err != nil {
			proposal.Done(err)
		} else {
			l.queued = append(l.queued, proposal)
		}
	})
}

// submitRequests passes Raft the queued proposals and confirmations.
func (l *leader) submitRequests(isTransferring bool) {
	l.queueJointExit()
	// Raft would drop proposals during a transfer, which may yet fail.
	if l.registerMembership() && l.pendingChange == nil && len(l.queued) > 0 && !isTransferring && !l.awaitsPreviousBatch() {
		l.appendProposals()
	}
	l.startQueuedReads()
}

// awaitsPreviousBatch gathers lazy proposals until the earlier ones commit or a tick passes, so that
// they share messages and fsyncs. The owner of groups with a registry batches across all of them.
func (l *leader) awaitsPreviousBatch() bool {
	return !l.config.HasRegistry && l.hasAppendedInTick && len(l.appended) > 0 && !slices.ContainsFunc(l.queued, (*Proposal).isUrgent)
}

// appendProposals appends the queue up to its first membership change.
func (l *leader) appendProposals() {
	proposals := l.queued
	changeIndex := slices.IndexFunc(proposals, (*Proposal).isMembershipChange)
	if changeIndex >= 0 {
		proposals = proposals[:changeIndex+1]
	}
	entries := make([]*raftpb.Entry, len(proposals))
	for index, proposal := range proposals {
		l.appendChecksum(proposal.Entry)
		entries[index] = proposal.Entry
	}
	if l.node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &l.id.Replica, Entries: entries}) != nil {
		return
	}
	if changeIndex >= 0 {
		l.pendingChange = proposals[changeIndex]
	}
	l.appended, l.hasAppendedInTick = append(l.appended, proposals...), true
	l.queued = slices.Delete(l.queued, 0, len(proposals))
}

// needsCommitBroadcast reports whether followers must learn immediately that an entry commits.
func (l *leader) needsCommitBroadcast() bool {
	return !l.hasCommittedInTerm || slices.ContainsFunc(l.appended, (*Proposal).isUrgent)
}

// isRedundantAppend reports whether message is an empty append that lazy proposals do not need. Raft
// sends one when the commit index advances, although the next append or probe has that index. It also
// sends one after each response to a heartbeat or a probe, although the last append is still in flight,
// or its acknowledgement waits for the registry.
func (l *leader) isRedundantAppend(message *raftpb.Message, hasCommitAdvanced bool) bool {
	if message.GetType() != raftpb.MsgApp || len(message.Entries) > 0 {
		return false
	}
	isSentRecently := l.hasAppendedInTick || l.gate.acknowledged[message.GetTo()] >= message.GetIndex()
	return hasCommitAdvanced || (isSentRecently && message.GetIndex() == l.log.tail.getLast().Position.Index &&
		l.getFollowerProgress(message.GetTo()).State == tracker.StateReplicate)
}

// attachProposals moves the proposals of the committed entries to task.
func (l *leader) attachProposals(task *ApplyTask) {
	proposalCount := 0
	for _, entry := range task.Entries {
		switch {
		case entry.GetTerm() != l.term:
		case l.hasCommittedInTerm:
			proposalCount++
		default:
			if !l.isServing {
				task.LeaderTerm = l.term
			}
			l.hasCommittedInTerm, l.isServing = true, true
		}
	}
	task.Proposals = append(task.Proposals, l.appended[:proposalCount]...)
	clear(l.appended[:proposalCount])
	l.appended = l.appended[proposalCount:]
}

func (l *leader) finishProposals(applied []*Proposal) {
	if l.pendingChange != nil && slices.Contains(applied, l.pendingChange) {
		if l.pendingChange == l.jointExit {
			l.jointExit = nil
		}
		l.pendingChange = nil
	}
}

// rejectsAcknowledgedIndex reports whether message shows that a follower lacks an entry that it has
// acknowledged, as when the acknowledgement arrived after a rollback. Raft would respond to each
// such rejection with the same append, until a new term resets its progress.
func (l *leader) rejectsAcknowledgedIndex(message *pb.RaftMessage) bool {
	if !message.Reject || message.Type != int32(raftpb.MsgAppResp) {
		return false
	}
	progress := l.getFollowerProgress(message.From)
	return progress.State == tracker.StateProbe && progress.Match != 0 && progress.Match == message.Index
}

// getFollowerProgress returns the zero value for a replica that is no member.
func (l *leader) getFollowerProgress(followerID uint64) (result tracker.Progress) {
	l.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if replicaID == followerID {
			result = progress
		}
	})
	return result
}

// stepDown fails all requests of the term.
func (l *leader) stepDown() {
	l.hasEnded = true
	l.status.endedTerm.Store(l.term)
	l.status.laggingVoters.Store(nil)
	l.probe.StepDown()
	for _, proposal := range append(l.appended, l.queued...) {
		proposal.Done(ErrNotLeader)
	}
	l.failReads()
	clear(l.log.lastSentEntries)
	output := l.getOutput()
	output.ApplyTasks = append(output.ApplyTasks, ApplyTask{StepsDown: true})
}
