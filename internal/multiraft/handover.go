package multiraft

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

const handoverPollInterval = 5 * time.Millisecond

// HandOverLeadership returns once another replica leads, if this one does. It gives up
// when ctx ends, or when no active voter is left that offerLeadership has not reported
// to refuse.
func (g *Group) HandOverLeadership(ctx context.Context, offerLeadership func(nodeID uint64) bool) {
	hasRefused := map[uint64]bool{g.host.config.NodeID: true}
	for isOffered, isDone := false, false; ; {
		var successorNodeID uint64
		g.host.call(func() {
			switch {
			case g.isStopped:
				isDone = true
			case g.leadership == nil:
				// The successor may need this replica's vote.
				isDone = !isOffered || g.GetLeaderNodeID() != 0
			case g.node.BasicStatus().LeadTransferee == raft.None:
				successorNodeID, isDone = g.chooseSuccessor(hasRefused)
			}
		})
		if successorNodeID != 0 {
			hasRefused[successorNodeID] = !offerLeadership(successorNodeID)
			isOffered = (!hasRefused[successorNodeID] && g.TransferLeadership(successorNodeID)) || isOffered
		}
		if isDone || rpc.Sleep(ctx, handoverPollInterval) != nil {
			return
		}
	}
}

// chooseSuccessor returns zero while the candidates lag. The order differs between
// groups, so that a node's leaders spread.
func (g *Group) chooseSuccessor(isExcluded map[uint64]bool) (nodeID uint64, hasNoCandidate bool) {
	caughtUp, candidateCount := g.listCaughtUpReplicas(), 0
	var nodeIDs []uint64
	for _, member := range g.membership.Members {
		if member.IsLearner || member.IsOutgoing || isExcluded[member.NodeId] || !g.probe.IsActive(member.ReplicaId) {
			continue
		}
		candidateCount++
		if slices.Contains(caughtUp, member.ReplicaId) {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	if len(nodeIDs) == 0 {
		return 0, candidateCount == 0
	}
	return nodeIDs[g.id.Group%uint64(len(nodeIDs))], false
}

// HasKeptUp reports whether, at any time since it started, the replica had recovered
// and had applied all that its leader had committed one tick earlier.
func (g *Group) HasKeptUp() bool { return g.hasKeptUp.Load() }

// positionQuery asks for the end of the leader's log. A replica that has skipped recovery
// cannot otherwise tell that it lags: a heartbeat commits only what it has acknowledged.
type positionQuery struct {
	nonce uint64
	// position is nil until a leader has answered.
	position *raftlog.Position
}

// hasReachedLeaderPosition repeats the positionQuery, if there is one, until it is answered.
func (g *Group) hasReachedLeaderPosition() bool {
	switch query := g.positionQuery; {
	case query == nil || g.leadership != nil:
		return true
	case query.position == nil:
		g.send(&pb.RaftMessage{To: g.node.BasicStatus().Lead, RecoveryQuery: &pb.RecoveryQuery{Nonce: query.nonce}})
		return false
	default:
		return g.GetLastPosition().IsAtLeast(*query.position)
	}
}

func (g *Group) receiveLeaderPosition(reply *pb.RecoveryReply) {
	if query := g.positionQuery; query != nil && query.nonce == reply.Nonce && !reply.IsAbsent {
		query.position = &raftlog.Position{Term: reply.LastTerm, Index: reply.LastIndex}
	}
}

// updateKeptUp runs at every tick, also in a quiescent replica.
func (g *Group) updateKeptUp() {
	switch {
	case g.HasKeptUp():
	case g.GetLeaderNodeID() == 0 || !g.recovery.IsCaughtUp():
		g.keepUpIndex = 0
	case !g.hasReachedLeaderPosition():
	case g.keepUpIndex != 0 && g.appliedIndex >= g.keepUpIndex:
		g.hasKeptUp.Store(true)
	default:
		g.keepUpIndex = max(g.leaderCommitIndex, g.node.BasicStatus().GetCommit())
	}
}
