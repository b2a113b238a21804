package coordinator

import (
	"context"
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
	"github.com/cutwater/cutwater/internal/coordinator/rebuild"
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
	generation   *rebuild.GenerationCheck
	rebuilder    *rebuild.Rebuilder
	oracle       *oracle.Oracle
	collector    *gc.Collector
	balancer     *balancer.Balancer
	workers      assignment.Table
	linkFaults   linkFaults
	gateways     reportTable[*pb.GatewayReport]
	recorder     *recorder.Recorder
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
	l.generation = rebuild.NewGenerationCheck(term, l.stores, func(group *pb.CoordinatorGroup, position *pb.CoordinatorPosition) error {
		if err := membership.CheckReportedGroup(term, group); err != nil {
			return err
		}
		return c.checkReportedPosition(term, position)
	})
	l.rebuilder = rebuild.New(term, l.stores, l.directory, l.generation, rebuild.Config{NodeName: c.node.Name, GetStoreCount: c.getRebuildStoreCount, GetClusterID: c.getRebuildClusterID})
	l.oracle = oracle.New(term, l.stores, l.rebuilder.WaitUntilServing, mayFollowRollback)
	l.collector = gc.NewCollector(term, l.oracle, c.config.Retention)
	l.balancer = balancer.New(term, l.stores, placement.Config{ReplicaCount: c.config.ReplicaCount, SplitLoad: c.config.SplitLoad, MergeDelay: c.config.MergeDelay})
	l.recorder = recorder.New(term)

	c.tasks.Go(l.generation.Run)
	c.tasks.Go(l.oracle.RunLimitCommits)
	c.tasks.Go(func() {
		rpc.Repeat(ctx, membership.PollInterval, func() {
			if c.peers.HasUnprovenPeer() {
				l.oracle.RepeatCeiling()
			}
		})
	})
	c.tasks.Go(func() {
		if l.rebuilder.Finish(l.oracle.Advance) == nil {
			c.tasks.Go(l.collector.Run)
			c.tasks.Go(l.directory.RunDrainChecks)
			c.tasks.Go(l.stores.RunOutageCommits)
			c.tasks.Go(func() { l.recorder.Run(c.node.AdvertiseAddress, func() *pb.ClusterStatus { return c.buildStatus(l) }) })
			l.balancer.Run()
		}
	})
	c.tasks.Go(membership.NewReconfigurer(term, c.peers).Run)
	c.node.Logger.Info("coordinator leads", "term", termNumber)
	return l
}
