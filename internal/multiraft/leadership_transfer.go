package multiraft

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/cutwater/cutwater/internal/multiraft/health"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/timing"
)

const (
	transferPollInterval = 20 * time.Millisecond
	// A change of the leader waits for the target's last append, its term, a vote and the first append,
	// each behind the fsync in progress. The last commit, the candidacy and the first commit are registered.
	syncsPerElection, registrationsPerElection = 8, 3
)

// EstimateElectionDelay returns what the disks of this node and of the commit registry, which must be set,
// add to a change of the leader. It is zero unless the replica is a candidate or leads. It does not block.
func (g *Group) EstimateElectionDelay() time.Duration {
	if !g.IsCandidateOrLeader() {
		return 0
	}
	return syncsPerElection*time.Duration(g.host.lastSyncDuration.Load()) + registrationsPerElection*g.GetRegistryDelay()
}

// GetRegistryDelay returns the duration of this node's last finished call to the commit registry, which
// must be set. It does not block.
func (g *Group) GetRegistryDelay() time.Duration {
	return time.Duration(g.host.commitRequests.lastCallDuration.Load())
}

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
		g.host.runOnEventLoop(func() {
			isPending = !g.isStopped && g.replica.IsTransferPending()
		})
	}
	return true
}

func (g *Group) startCheckedTransfer(ctx context.Context, targetNodeID uint64) (isStarted bool) {
	var commitIndex uint64
	g.host.runOnEventLoop(func() { commitIndex = g.replica.GetProgress().CommitIndex })
	hasRejected := map[uint64]bool{}
	isEligible := func(nodeID uint64) bool { return !hasRejected[nodeID] && (targetNodeID == 0 || nodeID == targetNodeID) }
	// The first target differs between groups, so that a node's leaders spread.
	for rotation := g.id.Group; ; rotation++ {
		var nodeIDs []uint64
		var activeCount int
		g.host.runOnEventLoop(func() { nodeIDs, activeCount = g.replica.ListTransferTargets(isEligible) })
		if len(nodeIDs) > 0 {
			nodeID := nodeIDs[rotation%uint64(len(nodeIDs))]
			var err error
			if g.checkTransferTarget != nil {
				err = g.checkTransferTarget(ctx, nodeID, commitIndex)
			}
			if err == nil {
				g.host.runOnEventLoop(func() { isStarted = g.replica.StartTransfer(func(id uint64) bool { return id == nodeID }) != raft.None })
			}
			hasRejected[nodeID] = err != nil && !errors.Is(err, health.ErrCatchingUp)
		}
		if isStarted || activeCount == 0 || rpc.Sleep(ctx, transferPollInterval) != nil {
			return isStarted
		}
	}
}

// transferBeforeRemoval is TransferLeadership with a timeout that ends before the replica requests it again.
func (g *Group) transferBeforeRemoval(targetNodeID uint64) {
	ctx, cancel := context.WithTimeout(g.ctx, timing.ElectionTimeout)
	defer cancel()
	g.TransferLeadership(ctx, targetNodeID)
}
