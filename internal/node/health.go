package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/health"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/timing"
)

// A HealthSampler returns the state of a node and of its replicas. It may be called concurrently.
type HealthSampler func() (health.NodeSample, map[*multiraft.Group]health.ReplicaSample)

// GetHealthSample returns the part of a health.NodeSample that is common to all roles.
func (n *Node) GetHealthSample() health.NodeSample {
	return health.NodeSample{IsStarting: n.CheckReadiness() != nil, IsStopping: n.IsStopping()}
}

// StartHealthMonitor executes the decisions of a health.Monitor in one of tasks until ctx, the
// role's context, ends. A shutdown of the node waits for its leadership transfers.
func (n *Node) StartHealthMonitor(ctx context.Context, tasks *sync.WaitGroup, host *multiraft.Host, sampleHealth HealthSampler) {
	n.transferLeaders.Store(new(func(ctx context.Context) {
		// A further pass covers aborted transfers, and splits and elections that were in progress.
		// Each has a new monitor, since no backoff applies.
		for n.moveLeaders(ctx, health.NewMonitor(), host, sampleHealth) && ctx.Err() == nil {
		}
	}))
	tasks.Go(func() {
		monitor := health.NewMonitor()
		rpc.Repeat(ctx, timing.HealthCheckInterval, func() {
			if !n.IsStopping() {
				ctx, cancel := context.WithTimeout(ctx, timing.TransferTimeout)
				defer cancel()
				n.moveLeaders(ctx, monitor, host, sampleHealth)
			}
		})
	})
}

// moveLeaders executes the decisions for one sample concurrently, and reports whether any move started.
func (n *Node) moveLeaders(ctx context.Context, monitor *health.Monitor, host *multiraft.Host, sampleHealth HealthSampler) bool {
	nodeSample, samplesByGroup := sampleHealth()
	var samples []health.ReplicaSample
	groups := map[uint64]*multiraft.Group{}
	for group, sample := range samplesByGroup {
		samples, groups[sample.GroupID] = append(samples, sample), group
	}
	decisions := monitor.ObserveNode(time.Now(), nodeSample, samples)
	isStarted := make([]bool, len(decisions))
	var moves sync.WaitGroup
	for index, decision := range decisions {
		moves.Go(func() {
			if candidates := decision.CandidateNodeIDs; len(candidates) > 0 {
				isStarted[index] = host.ForceElections(n.GetID(), func(nodeID uint64) bool { return slices.Contains(candidates, nodeID) })
			} else {
				isStarted[index] = groups[decision.GroupID].TransferLeadership(ctx, 0)
			}
		})
	}
	moves.Wait()
	for index, decision := range decisions {
		if isStarted[index] && decision.Cause != health.CauseShutdown {
			monitor.RecordMove(time.Now(), decision.GroupID)
			n.Logger.Warn("moving the leadership to another node", "group", decision.GroupID, "cause", decision.Cause)
		}
	}
	return slices.Contains(isStarted, true)
}
