package multiraft

import (
	"math"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// recoveryRefreshTicks is how long a recovered replica waits to catch up before
// it asks its peers again, in case the longest log has since been lost.
const recoveryRefreshTicks = 3 * electionTicks

// Standing is what a replica has learned, in this process, about the promises
// that its disk may have forgotten.
//
// An old copy of a disk looks valid, but lacks votes and acknowledgements that
// its replica once gave. So a starting replica ignores Raft until the other
// voters have told it their term and log position, or until the winner of the last
// election has: see TermRegistry. From then on it rejects leaders of earlier terms,
// votes only in later terms, and votes only for a log as new as the newest of theirs.
type Standing struct {
	isRecovered bool
	term        uint64
	position    raftlog.Position
	// lastIndex is the greatest index in any peer's log.
	lastIndex uint64
}

// NewGroupStanding returns the standing of a replica that cannot have run before,
// because the entry that creates it is a first application.
func NewGroupStanding() Standing { return Standing{isRecovered: true} }

func (s Standing) getFirstNewIndex() uint64 {
	if !s.isRecovered {
		return math.MaxUint64
	}
	return s.lastIndex + 1
}

// recoveryRound collects the replies to one nonce.
type recoveryRound struct {
	nonce   uint64
	replies map[uint64]*pb.RecoveryReply
	// membership is the newest that any replica has reported.
	membership *pb.Membership
	startTick  uint64
	// wonTerm is the greatest of the replies'. registeredTerm is zero until it is known.
	wonTerm, registeredTerm uint64
	hasAskedRegistry        bool
}

// pendingQuery waits until the entries committed at its arrival are applied, so
// that the reply has every membership change that this replica knows of.
type pendingQuery struct {
	nonce, commitIndex uint64
}

func isAtLeast(position, other raftlog.Position) bool {
	return position.Term > other.Term || (position.Term == other.Term && position.Index >= other.Index)
}

func (g *Group) getLogState() raftlog.State {
	state, _ := g.host.config.Log.GetState(g.id)
	return state
}

// isCaughtUp reports whether the replica's own log has all that it may have
// acknowledged, after which the ordinary rules of Raft suffice.
func (g *Group) isCaughtUp() bool {
	if g.standing.position != (raftlog.Position{}) && isAtLeast(g.getLogState().Last, g.standing.position) {
		g.standing.position = raftlog.Position{}
	}
	return g.standing.isRecovered && g.standing.position == raftlog.Position{}
}

// admitMessage reports whether Raft may see the message, which it may modify.
func (g *Group) admitMessage(message *pb.RaftMessage) bool {
	if !g.standing.isRecovered {
		return false
	}
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		candidate := raftlog.Position{Term: message.LogTerm, Index: message.Index}
		return message.Term > g.standing.term && isAtLeast(candidate, g.standing.position)
	case raftpb.MsgTimeoutNow:
		return g.isCaughtUp()
	case raftpb.MsgHeartbeat:
		// Raft trusts the commit index of a heartbeat without matching logs, because
		// it is at most what this replica has acknowledged.
		last := g.getLogState().Last
		if message.Commit > last.Index {
			g.raiseTerm(message.Term + 1)
		} else if last.Term != message.Term {
			message.Commit = 0
		}
	}
	return true
}

// raiseTerm makes the replica a follower in term, if that is above its own.
func (g *Group) raiseTerm(term uint64) {
	if term > g.node.BasicStatus().GetTerm() {
		_ = g.node.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &g.id.Replica, Term: &term})
	}
}

func (g *Group) tickRecovery() {
	if g.recovery == nil {
		g.recovery = &recoveryRound{nonce: rand.Uint64(), replies: map[uint64]*pb.RecoveryReply{}, membership: g.membership, startTick: g.host.tickCount}
	}
	round := g.recovery
	// Replaying the log can reach a membership that no peer has applied.
	if g.membership.Version > round.membership.Version {
		round.membership = g.membership
	}
	if g.standing.isRecovered && g.host.tickCount-round.startTick < recoveryRefreshTicks {
		return
	}
	// After a long rollback, every member that the disk knows of may be gone, and
	// only those that make contact can report the present membership.
	peers := map[uint64]uint64{}
	for replicaID, contact := range g.contacts {
		peers[replicaID] = contact.nodeID
	}
	for _, member := range round.membership.Members {
		peers[member.ReplicaId] = member.NodeId
	}
	// Peers that have replied are asked again: they may since have removed a silent one.
	for replicaID, nodeID := range peers {
		if replicaID != g.id.Replica {
			query := &pb.RecoveryQuery{Nonce: round.nonce}
			g.host.transport.enqueue(nodeID, &pb.RaftMessage{GroupId: g.id.Group, From: g.id.Replica, To: replicaID, RecoveryQuery: query})
		}
	}
	g.readRegisteredTerm(round)
	g.finishRecoveryIfComplete()
}

func (g *Group) receiveRecoveryReply(from uint64, reply *pb.RecoveryReply) {
	round := g.recovery
	if round == nil || reply.Nonce != round.nonce {
		return
	}
	// A delayed reply must not replace the one that showed the win.
	if reply.WonTerm >= round.replies[from].GetWonTerm() {
		round.replies[from], round.wonTerm = reply, max(round.wonTerm, reply.WonTerm)
	}
	if reply.Membership.GetVersion() > round.membership.Version {
		round.membership = reply.Membership
	}
	g.finishRecoveryIfComplete()
}

// isComplete reports whether the replies cover every quorum that self was in. That holds
// if every other voter has answered or is lost, given that only a minority of disks are
// rolled back or lost. The winner of the last election covers them alone.
//
// A majority of recovered peers does not: a silent leader or candidate may hold an
// acknowledgement or a vote of self, and complete its quorum later. It is enough for a
// learner whose promotion makes the voters even, since any two quorums then share a peer.
func (r *recoveryRound) isComplete(self uint64, isLost func(nodeID uint64) bool) bool {
	recoveredCount, presentCount, silentCount := 0, 0, 0
	for _, member := range r.membership.Members {
		switch reply := r.replies[member.ReplicaId]; {
		case member.IsLearner:
		case member.ReplicaId == self:
			presentCount++
		case reply == nil && !isLost(member.NodeId):
			silentCount++
		case reply != nil && !reply.IsAbsent:
			presentCount++
			if reply.IsRecovered {
				recoveredCount++
			}
		}
	}
	own, voterCount := r.membership.FindReplica(self), r.membership.CountVoters()
	majority := voterCount/2 + 1
	isCoveredLearner := own.GetIsLearner() && voterCount%2 == 1 && recoveredCount >= majority
	hasLastWinner := r.registeredTerm != 0 && r.wonTerm >= r.registeredTerm
	return own != nil && (hasLastWinner || isCoveredLearner || (silentCount == 0 && presentCount >= majority))
}

func (g *Group) finishRecoveryIfComplete() {
	round := g.recovery
	if !round.isComplete(g.id.Replica, g.host.config.Owner.IsLost) {
		return
	}
	g.recovery = nil
	learned := Standing{isRecovered: true}
	for _, reply := range round.replies {
		learned.term = max(learned.term, reply.Term)
		learned.lastIndex = max(learned.lastIndex, reply.LastIndex)
		if last := (raftlog.Position{Term: reply.LastTerm, Index: reply.LastIndex}); isAtLeast(last, learned.position) {
			learned.position = last
		}
	}
	if g.standing.isRecovered {
		g.standing.position = learned.position
		return
	}
	learned.lastIndex = max(learned.lastIndex, g.getLogState().Last.Index)
	g.standing = learned
	g.raiseTerm(learned.term)
	for _, reply := range round.replies {
		if reply.MatchIndex != 0 && !g.host.HasPosition(g.id, raftlog.Position{Term: reply.MatchTerm, Index: reply.MatchIndex}) {
			// Only a new term makes the leader forget the acknowledgement.
			g.logger.Warn("replica lacks entries that it once acknowledged; its disk was rolled back", "acknowledged_index", reply.MatchIndex)
			g.raiseTerm(reply.Term + 1)
		}
	}
	if members := g.membership.Members; members[g.id.Group%uint64(len(members))].ReplicaId == g.id.Replica {
		g.campaignTicks = electionTicks
	}
}

func (g *Group) receiveRecoveryQuery(from uint64, query *pb.RecoveryQuery) {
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
		reply := &pb.RecoveryReply{Nonce: query.nonce, IsRecovered: g.isCaughtUp(), Membership: g.membership, WonTerm: g.wonTerm}
		g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if id == replicaID && g.leadership != nil {
				reply.MatchIndex = progress.Match
			}
		})
		g.writeLog(logWrite{onDone: func() {
			state := g.getLogState()
			reply.Term, reply.LastTerm, reply.LastIndex = state.HardState.Term, state.Last.Term, state.Last.Index
			// The term stays zero if the entry has been truncated.
			reply.MatchTerm, _ = g.host.config.Log.GetTerm(g.id, reply.MatchIndex)
			g.send(&pb.RaftMessage{To: replicaID, RecoveryReply: reply})
		}})
	}
}
