package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/probe"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/recovery"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxTailMarkingVoterCount includes the two voters of a sole replica's move, whose last entry
// removes one of them.
const maxTailMarkingVoterCount = 2

// Ready is the work that a replica asks of its caller. Each callback in it is an input to the
// replica, which must follow Advance, and precede Stop.
type Ready struct {
	// Bounds is not nil if they have changed. They must be recorded before a message is sent.
	Bounds *recovery.Bounds
	// Failure stops the node. LostWrites does too, and shows that its disk is rolled back.
	Failure, LostWrites error

	// Messages may be lost, repeated or reordered.
	Messages []Message
	// Writes and ApplyTasks each run in order, also across calls of Ready.
	Writes     []LogWrite
	ApplyTasks []ApplyTask
	EntryReads []EntryRead

	RegistryRequests []RegistryRequest
	// MembershipRequests each take the result of a later call of the membership source, which may be nil.
	MembershipRequests []func(current *pb.Membership)

	// SnapshotReplicaIDs each need a snapshot, and then a call of ReportSnapshot.
	SnapshotReplicaIDs []uint64
	// AbsentVoterID, unless zero, needs the same if the replica is sending no snapshot.
	AbsentVoterID uint64
	// FullFollowerID is like AbsentVoterID, for a follower that has no space for the entries that it lacks.
	FullFollowerID uint64
	// NeedsProbeRound asks for a round of the probe.Prober without a delay.
	NeedsProbeRound bool
	// NeedsFallback is set while a leader waits for a minimal quorum. If no Ready without it follows
	// within timing.QuorumFallbackTimeout, SendDeferredMessages should be called.
	NeedsFallback bool
	// NeedsLeadershipTransfer is set for a leader that the membership is about to lose.
	NeedsLeadershipTransfer bool
}

// Message is addressed to the node NodeID.
type Message struct {
	NodeID uint64
	Body   *pb.RaftMessage
}

// LogWrite is a request to the log. All its fields are optional.
type LogWrite struct {
	Update   *raftlog.Update
	MustSync bool
	// MustMarkTail is set for a synced update that no peer could restore.
	MustMarkTail bool
	// OnDone follows the success of this and all earlier writes.
	OnDone func()
}

// Ready passes Raft the queued requests, and returns all work since the last call. The result is
// valid until Advance, which must precede any other call.
func (r *Replica) Ready() *Ready {
	if r.leader != nil && r.config.HasRegistry {
		r.leader.advanceGate()
	}
	r.updateLeadership()
	for r.node.HasReady() {
		r.handleRaftReady()
	}
	clear(r.log.predecessors)
	r.log.isAppendDeferred = false
	r.answerRecoveryQueries()
	r.ready.NeedsFallback = r.leader != nil && r.leader.needsFallback()
	return &r.ready
}

// Advance releases the result of Ready.
func (r *Replica) Advance() {
	last := &r.ready
	r.isReadyPending, r.ready = false, Ready{
		Messages: resetSlice(last.Messages), Writes: resetSlice(last.Writes), ApplyTasks: resetSlice(last.ApplyTasks), RegistryRequests: resetSlice(last.RegistryRequests),
	}
}

func resetSlice[Element any](elements []Element) []Element {
	clear(elements)
	return elements[:0]
}

func (r *Replica) handleRaftReady() {
	ready, hasOnlyHeaders := r.log.takeRaftReady()
	r.log.tail.Append(ready.Entries)
	isCommitSynced := r.leader != nil && probe.IsCommitSynced(r.membership)
	isLazy := r.leader != nil && !r.leader.needsCommitBroadcast()
	var heldMessages []*pb.RaftMessage
	for _, message := range ready.Messages {
		switch messageType := message.GetType(); {
		case messageType == raftpb.MsgStorageAppend:
			r.appendToLog(message, ready.MustSync || isCommitSynced)
		case messageType == raftpb.MsgStorageApply:
			r.enqueueApply(message, hasOnlyHeaders)
		case messageType == raftpb.MsgSnap:
			r.ready.SnapshotReplicaIDs = append(r.ready.SnapshotReplicaIDs, message.GetTo())
		case messageType == raftpb.MsgVote || isCommitSynced:
			// The votes of the peers can elect a candidate without its own. If its term
			// were not durable, it could restart and win that term again with another log.
			heldMessages = append(heldMessages, r.log.prepareMessage(message))
		case !isLazy || !r.leader.isRedundantAppend(message, ready.HardState != nil):
			r.sendRaftMessage(r.log.prepareMessage(message))
		}
	}
	if len(heldMessages) > 0 {
		r.sendAfterWrites(heldMessages)
	}
	if r.leader != nil && len(ready.ReadStates) > 0 {
		r.leader.receiveReadStates(ready.ReadStates)
		r.updateLeadership()
	}
}

func (r *Replica) sendAfterWrites(messages []*pb.RaftMessage) {
	r.heldBatchCount++
	r.runAfterWrites(func() {
		r.heldBatchCount--
		for _, message := range messages {
			r.sendRaftMessage(message)
		}
	})
}

// prepareMessage encodes a message of Raft. It returns nil if that must be dropped.
func (v *logView) prepareMessage(source *raftpb.Message) *pb.RaftMessage {
	message := encodeMessage(source)
	if !v.addChecksums(message) {
		return nil
	}
	return message
}

// sendRaftMessage takes the result of prepareMessage.
func (r *Replica) sendRaftMessage(message *pb.RaftMessage) {
	switch {
	case message == nil || message.To == nonMemberReplicaID:
	case message.Type == int32(raftpb.MsgVote):
		r.election.sendVoteRequest(message)
	default:
		r.addRounds(message)
		if l := r.findLeader(message.Term); l == nil || !l.deferMessage(message) {
			r.sendMessage(message)
		}
	}
}

// deliverResponses passes on the responses that waited for a log write or an apply.
func (r *Replica) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == r.id.Replica {
			r.stepRaft(response)
		} else {
			r.sendRaftMessage(r.log.prepareMessage(response))
		}
	}
}

// runAfterWrites defers action until the writes so far have succeeded. It runs within Ready.
func (s *raftState) runAfterWrites(action func()) {
	s.ready.Writes = append(s.ready.Writes, LogWrite{OnDone: func() {
		s.markChanged()
		action()
	}})
}

func (r *Replica) appendToLog(message *raftpb.Message, mustSync bool) {
	write := LogWrite{MustSync: mustSync, MustMarkTail: mustSync && r.membership.CountVoters() <= maxTailMarkingVoterCount}
	if len(message.Entries) > 0 || message.Term != nil {
		write.Update = &raftlog.Update{ID: r.id, Entries: message.Entries}
	}
	if message.Term != nil {
		write.Update.HardState = &raftlog.HardState{Term: message.GetTerm(), Vote: message.GetVote(), Commit: message.GetCommit()}
	}
	if len(message.Responses) > 0 {
		r.pendingResponseCount += len(message.Responses)
		write.OnDone = func() {
			r.markChanged()
			r.pendingResponseCount -= len(message.Responses)
			r.deliverResponses(message.Responses)
		}
	}
	r.ready.Writes = append(r.ready.Writes, write)
}
