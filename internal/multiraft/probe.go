package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cutwater/cutwater/internal/multiraft/probe"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// This file connects package probe to Raft and the transport.

// Confirmation asks whether Group still leads in Term.
type Confirmation struct {
	Group *Group
	Term  uint64
	// Done is called on the event loop, and must not block. It gets the result that
	// Group.ConfirmLeadership would return.
	Done func(error)
}

// ConfirmAll starts the confirmations together, with at most one message to each peer,
// and leaves quiescent groups quiescent. It is meant to be called periodically: a
// confirmation whose chosen followers do not answer waits for the next round.
func (h *Host) ConfirmAll(confirmations []Confirmation) {
	h.events.Push(func() {
		for _, confirmation := range confirmations {
			l := confirmation.Group.leadership
			if l == nil || l.term != confirmation.Term || !l.hasCommittedInTerm {
				confirmation.Done(ErrNotLeader)
				continue
			}
			confirmation.Group.requestProbedReads(confirmation.Done)
		}
		h.runProbeRound()
	})
}

func (h *Host) runProbeRound() {
	h.prober.StartRound()
	for _, g := range h.groups {
		g.confirmProbedReads(g.probe.AddToRound())
	}
	h.prober.FinishRound(func(nodeID uint64, request *pb.Probe) { h.transport.enqueue(nodeID, &pb.RaftMessage{Probe: request}) })
}

// answerProbe repeats the entries whose followers are in the entry's term.
func (h *Host) answerProbe(fromNodeID uint64, request *pb.Probe) {
	reply := &pb.Probe{RoundId: request.RoundId, IsReply: true, Entries: make([]uint64, 0, len(request.Entries))}
	for entry := range request.ListEntries() {
		g := h.groups[entry.GroupID]
		if g != nil && g.probe.ReceiveEntry(fromNodeID, entry) {
			reply.AppendEntry(g.newProbeReply(entry))
			continue
		}
		h.receiveMessage(fromNodeID, &pb.RaftMessage{
			GroupId: entry.GroupID, From: entry.LeaderID, To: entry.FollowerID, Type: int32(raftpb.MsgHeartbeat), Term: entry.Term, Commit: entry.Commit,
		})
		if g == nil || g.id.Replica != entry.FollowerID || !g.recovery.IsRecovered() || g.node.BasicStatus().GetTerm() != entry.Term {
			continue
		}
		reply.AppendEntry(g.newProbeReply(entry))
		// A replica that has not caught up needs its ticks.
		if g.recovery.IsCaughtUp() {
			g.probe.FollowEntry(entry)
		}
	}
	h.transport.enqueue(fromNodeID, &pb.RaftMessage{Probe: reply})
}

func (h *Host) receiveProbeReply(fromNodeID uint64, reply *pb.Probe) {
	h.prober.ReceiveReply(fromNodeID, reply.RoundId)
	for entry := range reply.ListEntries() {
		if g := h.groups[entry.GroupID]; g != nil && !g.detectForgottenEntry(raftlog.Position{Term: entry.Term, Index: entry.LastIndex}, entry.LastChecksum) {
			readIndex, hasReturned := g.probe.ReceiveReply(fromNodeID, reply.RoundId, entry)
			if hasReturned {
				g.markChanged()
			}
			g.confirmProbedReads(readIndex)
		}
	}
}

// confirmProbedReads notes the quorum of all confirmations so far, unless readIndex is zero.
func (g *Group) confirmProbedReads(readIndex uint64) {
	if readIndex == 0 {
		return
	}
	l := g.leadership
	for index := range l.probedReads {
		if reads := &l.probedReads[index]; !reads.hasQuorum {
			reads.hasQuorum, reads.index = true, max(reads.index, readIndex)
		}
	}
	l.releaseReads(g.appliedIndex)
	g.probeQueuedReads()
}

// probedGroup implements probe.Group.
type probedGroup struct{ *Group }

func (g probedGroup) GetMembership() *pb.Membership { return g.membership }

func (g probedGroup) ReadProgress(term uint64, progress *probe.Progress) bool {
	l, status := g.leadership, g.node.BasicStatus()
	if status.RaftState != raft.StateLeader || status.GetTerm() != term {
		return false
	}
	requestCount := len(l.queued) + len(l.appended) + len(l.queuedReads) + len(l.confirmingReads) + len(l.earlierReadRounds)
	progress.IsBusy = requestCount > 0 || g.membership.IsJoint() || !l.hasCommittedInTerm || status.LeadTransferee != raft.None
	progress.CommitIndex, progress.Members = status.GetCommit(), progress.Members[:0]
	g.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, member tracker.Progress) {
		progress.Members = append(progress.Members, probe.MemberProgress{
			ReplicaID: replicaID, MatchIndex: member.Match, IsLearner: member.IsLearner, IsReplicating: member.State == tracker.StateReplicate,
		})
	})
	return true
}
