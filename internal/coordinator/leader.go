package coordinator

import (
	"context"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/coordinator/assignment"
	"github.com/cutwater/cutwater/internal/coordinator/balancer"
	"github.com/cutwater/cutwater/internal/coordinator/directory"
	"github.com/cutwater/cutwater/internal/coordinator/gc"
	"github.com/cutwater/cutwater/internal/coordinator/leadership"
	"github.com/cutwater/cutwater/internal/coordinator/membership"
	"github.com/cutwater/cutwater/internal/coordinator/oracle"
	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/internal/coordinator/recorder"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// leader has the subsystems of one term of leadership.
type leader struct {
	term *leadership.Term
	// failoverTime is the start of the term, or zero in a new cluster.
	failoverTime time.Time
	cancel       context.CancelFunc
	stores       *directory.Tracker
	directory    *directory.Manager
	oracle       *oracle.Oracle
	collector    *gc.Collector
	balancer     *balancer.Balancer
	workers      assignment.Table
	linkFaults   linkFaults
	gateways     reportTable[*pb.GatewayReport]
	recorder     *recorder.Recorder
	// markCurrent closes isCurrent, once a store has passed checkStoreMemory.
	isCurrent   chan struct{}
	markCurrent func()
	// operatorMutex serializes the calls of callWithCompleteStatus.
	operatorMutex queue.LongMutex
}

// startLeader runs the background work of a term until leader.cancel is called.
func (c *coordinator) startLeader(r *replica, termNumber uint64) *leader {
	mayFollowRollback := c.peers.MayFollowRollback(c.ctx, r.State.GetMembership())
	ctx, cancel := context.WithCancel(c.ctx)
	term := leadership.NewTerm(ctx, termNumber, leadership.Config{
		ClusterID: c.node.GetClusterID(), Group: r.Group, State: r.State, Router: c.router, Logger: c.node.Logger, Clock: c.config.Clock, Fail: c.node.Fail,
	})
	l := &leader{term: term, cancel: cancel, stores: directory.NewTracker(term, c.config.DeadStoreTimeout)}
	if len(r.State.GetDirectory().GetStores()) > 0 {
		l.failoverTime = time.Now()
	}
	l.directory = directory.NewManager(term, l.stores, c.config.ReplicaCount)
	l.isCurrent = make(chan struct{})
	l.markCurrent = sync.OnceFunc(func() { close(l.isCurrent) })
	if rebuild := r.State.GetRebuild(); rebuild != nil && !rebuild.IsComplete {
		term.Fail(errUnfinishedRebuild)
	}
	l.oracle = oracle.New(term, l.stores, l.waitUntilServing, mayFollowRollback)
	l.collector = gc.NewCollector(term, l.oracle, c.config.Retention)
	l.balancer = balancer.New(term, l.stores, placement.Config{ReplicaCount: c.config.ReplicaCount, SplitLoad: c.config.SplitLoad, MergeDelay: c.config.MergeDelay})
	l.recorder = recorder.New(term)

	c.tasks.Go(func() { c.runStoreChecks(l) })
	c.tasks.Go(l.oracle.RunLimitCommits)
	c.tasks.Go(func() {
		rpc.Repeat(ctx, membership.PollInterval, func() {
			if c.peers.HasUnprovenPeer() {
				l.oracle.RepeatCeiling()
			}
		})
	})
	c.tasks.Go(l.balancer.Run)
	c.tasks.Go(l.directory.RunDrainChecks)
	c.tasks.Go(l.stores.RunOutageCommits)
	c.tasks.Go(func() {
		if c.finishRecovery(l) == nil {
			c.tasks.Go(l.collector.Run)
			l.recorder.Run(c.node.AdvertiseAddress, func() *pb.ClusterStatus { return c.buildStatus(l) })
		}
	})
	c.tasks.Go(membership.NewReconfigurer(term, c.peers).Run)
	c.node.Logger.Info("coordinator leads", "term", termNumber)
	return l
}
