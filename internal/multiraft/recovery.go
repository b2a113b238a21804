package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/recovery"
	"github.com/cutwater/cutwater/proto/pb"
)

// This file connects package recovery to Raft, the log and the transport.

// recoveryRefreshTicks allows for an election, and for the first append of its winner.
const recoveryRefreshTicks = 3 * electionTicks

// pendingQuery waits until the entries committed at its arrival are applied, so
// that the reply has every membership change that this replica knows of.
type pendingQuery struct {
	nonce, commitIndex uint64
}

// DeclareNewGroup lets this node's replica of a group start without recovery. That replica
// must never have run, as when the entry that creates it is a first application.
func (h *Host) DeclareNewGroup(groupID uint64, membership *pb.Membership) error {
	return h.config.RestartRecord.PutBounds(h.getReplicaID(groupID, membership), recovery.Bounds{})
}

// CountWaitingReplicas returns, by the ID of a silent node, how many replicas have waited
// longer than an election timeout for that node's answer in order to recover. The ID
// zero stands for the MembershipSource.
func (h *Host) CountWaitingReplicas() map[uint64]int {
	replicaCounts := map[uint64]int{}
	h.call(func() {
		for _, g := range h.groups {
			for _, nodeID := range g.recovery.ListMissingNodes(electionTicks) {
				replicaCounts[nodeID]++
			}
		}
	})
	return replicaCounts
}

func (h *Host) hasLostWrites() bool {
	return h.config.CheckLostWrites != nil && h.config.CheckLostWrites() != nil
}

func (g *Group) getLogState() raftlog.State {
	state, _ := g.host.config.Log.GetState(g.id)
	return state
}

// raiseTerm makes the replica a follower in term, if that is above its own.
func (g *Group) raiseTerm(term uint64) {
	if term > g.node.BasicStatus().GetTerm() {
		_ = g.node.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &g.id.Replica, Term: &term})
	}
}

// endTermsBefore is raiseTerm, after which a leader campaigns at its next tick.
func (g *Group) endTermsBefore(term uint64) {
	if g.leadership != nil && g.leadership.term < term {
		g.campaignTicks = electionTicks
	}
	g.raiseTerm(term)
}

// rejectsAcknowledgedIndex reports whether message tells a leader that a follower lacks an
// entry that it has acknowledged, as when the acknowledgement arrived after a rollback. Raft
// would answer each such rejection with the same append, until a new term resets its progress.
func (g *Group) rejectsAcknowledgedIndex(message *pb.RaftMessage) (isRejected bool) {
	if message.Reject && message.Type == int32(raftpb.MsgAppResp) && g.leadership != nil && g.leadership.term == message.Term {
		g.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
			if replicaID == message.From {
				isRejected = progress.State == tracker.StateProbe && progress.Match != 0 && progress.Match == message.Index
			}
		})
	}
	return isRejected
}

func (g *Group) handleRecoveryOutput(output recovery.Output) {
	if output.LostCommit != nil && g.host.hasLostWrites() {
		output.Failure = g.host.config.CheckLostWrites()
	} else if output.LostCommit != nil {
		g.reportMissingCommit(output.LostCommit)
	}
	if output.Failure != nil {
		g.host.config.Owner.Fail(fmt.Errorf("group %d may have committed entries that no other replica holds: %w", g.id.Group, output.Failure))
	}
	for replicaID, nodeID := range output.Queries {
		query := &pb.RecoveryQuery{Nonce: output.Nonce, MinTerm: output.QueryTerm}
		g.host.transport.enqueue(nodeID, &pb.RaftMessage{GroupId: g.id.Group, From: g.id.Replica, To: replicaID, RecoveryQuery: query})
	}
	if output.ReadsRegistry {
		g.host.commitReads.submitRequest(g, &pb.CommitRegistration{ShardId: g.id.Group}, func(stored *pb.ShardCommit) {
			g.handleRecoveryOutput(g.recovery.ReceiveRecord(output.Nonce, stored))
		})
	}
	if output.ReadsMembership {
		g.callMembershipSource(func(current *pb.Membership) {
			g.handleRecoveryOutput(g.recovery.ReceiveMembership(output.Nonce, current))
		})
	}
	if output.Bounds != nil {
		// The record is in memory, so this does not block the event loop.
		if err := g.host.config.RestartRecord.PutBounds(g.id, *output.Bounds); err != nil {
			g.host.config.Owner.Fail(err)
		}
	}
	if output.ForgottenIndex != 0 {
		g.logger.Warn("replica lacks entries that it once acknowledged; its disk was rolled back", "acknowledged_index", output.ForgottenIndex)
	}
	g.raiseTerm(output.MinTerm)
	if output.HasRecovered && g.isFirstCandidate() {
		g.campaignTicks = electionTicks
	}
}

// isFirstCandidate reports whether the replica campaigns at once after a restart, in case
// the whole group has restarted. The choice differs between groups, so that leaders spread.
func (g *Group) isFirstCandidate() bool {
	members := g.membership.Members
	return members[g.id.Group%uint64(len(members))].ReplicaId == g.id.Replica
}

func (g *Group) receiveRecoveryQuery(from uint64, query *pb.RecoveryQuery) {
	g.endTermsBefore(query.MinTerm)
	g.handleRecoveryOutput(g.recovery.ReceiveQuery(from, g.probe.FindNodeID(from)))
	if pending, isPending := g.pendingQueries[from]; !isPending || pending.nonce != query.Nonce {
		g.pendingQueries[from] = pendingQuery{nonce: query.Nonce, commitIndex: g.node.BasicStatus().GetCommit()}
	}
}

// answerRecoveryQueries must run when Raft has no output left, so that the
// replies wait behind every log write that precedes their queries.
func (g *Group) answerRecoveryQueries() {
	for replicaID, query := range g.pendingQueries {
		if g.appliedIndex < query.commitIndex {
			continue
		}
		delete(g.pendingQueries, replicaID)
		reply := &pb.RecoveryReply{Nonce: query.nonce, IsRecovered: g.recovery.IsCaughtUp(), Membership: g.membership}
		reply.HasCommandAfterMembership = g.recovery.HasCommandAfterMembership()
		reply.HasLostWrites = !reply.IsRecovered && g.host.hasLostWrites()
		g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if id == replicaID && g.leadership != nil {
				reply.MatchIndex = max(progress.Match, g.leadership.gate.acknowledged[id])
			}
		})
		g.writeLog(logWrite{onDone: func() {
			state := g.getLogState()
			reply.Term, reply.LastTerm, reply.LastIndex = state.HardState.Term, state.Last.Term, state.Last.Index
			// The term stays zero if the entry has been truncated.
			reply.MatchTerm, _ = g.host.config.Log.GetTerm(g.id, reply.MatchIndex)
			if g.host.config.CommitRegistry == nil {
				logged, err := g.readMemberships(g.membership, g.appliedIndex, state.Last.Index)
				if err != nil {
					// The peer repeats its query.
					return
				}
				g.recovery.AddRecentMemberships(reply, logged)
			}
			g.send(&pb.RaftMessage{To: replicaID, RecoveryReply: reply})
		}})
	}
}
