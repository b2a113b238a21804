package multiraft

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/cutwater/cutwater/internal/health"
	"github.com/cutwater/cutwater/internal/rpc"
)

const transferPollInterval = 20 * time.Millisecond

// TransferLeadership transfers the leadership to the voter on targetNodeID or, if that is zero, to any
// voter. The leader keeps serving until a target has passed GroupConfig.CheckTransferTarget. The call
// then starts one Raft transfer, and waits until another replica leads, Raft aborts, or ctx ends.
//
// It returns false if it started none: the replica does not lead, each target is inactive or has
// rejected the transfer, or none has caught up before the end of ctx.
func (g *Group) TransferLeadership(ctx context.Context, targetNodeID uint64) (isStarted bool) {
	if !g.startCheckedTransfer(ctx, targetNodeID) {
		return false
	}
	for isPending := true; isPending && rpc.Sleep(ctx, transferPollInterval) == nil; {
		// Until the target has won, it may need this replica's vote.
		g.host.call(func() {
			isPending = !g.isStopped && (g.GetLeaderNodeID() == 0 || g.node.BasicStatus().LeadTransferee != raft.None)
		})
	}
	return true
}

func (g *Group) startCheckedTransfer(ctx context.Context, targetNodeID uint64) (isStarted bool) {
	var commitIndex uint64
	g.host.call(func() { commitIndex = g.node.BasicStatus().GetCommit() })
	hasRejected := map[uint64]bool{}
	isEligible := func(nodeID uint64) bool { return !hasRejected[nodeID] && (targetNodeID == 0 || nodeID == targetNodeID) }
	// The first target differs between groups, so that a node's leaders spread.
	for rotation := g.id.Group; ; rotation++ {
		var nodeIDs []uint64
		var activeCount int
		g.host.call(func() { nodeIDs, activeCount = g.listTransferTargets(isEligible) })
		if len(nodeIDs) > 0 {
			nodeID := nodeIDs[rotation%uint64(len(nodeIDs))]
			var err error
			if g.checkTransferTarget != nil {
				err = g.checkTransferTarget(ctx, nodeID, commitIndex)
			}
			if err == nil {
				g.host.call(func() { isStarted = g.startRaftTransfer(func(id uint64) bool { return id == nodeID }) != raft.None })
			}
			hasRejected[nodeID] = err != nil && !errors.Is(err, health.ErrCatchingUp)
		}
		if isStarted || activeCount == 0 || rpc.Sleep(ctx, transferPollInterval) != nil {
			return isStarted
		}
	}
}

// listTransferTargets counts a leader's active, eligible voters, and returns the nodes of those
// whose logs have caught up.
func (g *Group) listTransferTargets(isEligible func(nodeID uint64) bool) (nodeIDs []uint64, activeCount int) {
	if g.leadership == nil {
		return nil, 0
	}
	caughtUp := g.listCaughtUpReplicas()
	for _, member := range g.membership.Members {
		if member.IsLearner || member.IsOutgoing || member.ReplicaId == g.id.Replica || !isEligible(member.NodeId) || !g.probe.IsActive(member.ReplicaId) {
			continue
		}
		activeCount++
		if slices.Contains(caughtUp, member.ReplicaId) {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	return nodeIDs, activeCount
}

// startRaftTransfer starts a transfer to the first of listTransferTargets, or returns raft.None. It does
// not replace a pending transfer, since two targets would split the vote.
func (g *Group) startRaftTransfer(isEligible func(nodeID uint64) bool) (replicaID uint64) {
	if nodeIDs, _ := g.listTransferTargets(isEligible); len(nodeIDs) > 0 && g.node.BasicStatus().LeadTransferee == raft.None {
		replicaID = g.membership.FindNode(nodeIDs[0]).ReplicaId
		g.node.TransferLeader(replicaID)
		g.markChanged()
	}
	return replicaID
}
