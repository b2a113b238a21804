// Package coordinator is the node that allocates timestamps and keeps the cluster's metadata: the
// stores, the shard map, the commit registry and the garbage collection safe point. The
// coordinators form one Raft group. Rows never pass through it.
//
// This package has the node's lifecycle and its gRPC handlers. Each subpackage owns one subsystem.
package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/coordinator/leadership"
	"github.com/cutwater/cutwater/internal/coordinator/membership"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/proto/pb"
)

// Config configures a coordinator. Zero values select the defaults.
type Config struct {
	Node node.Config
	// Peers has the advertised address of every coordinator, this one included.
	// The default is a group of one.
	Peers []string
	// LostPeers are those of Peers that a restarted coordinator does not wait for while
	// they are down. That is safe unless this node's disk has been rolled back.
	LostPeers []string
	// AcceptsDataLoss allows LostPeers, and lets a restarted coordinator recover without the
	// voters for which Peers has no address left. Each starts a new timeline.
	AcceptsDataLoss bool
	// FailureDomain, unless empty, makes the coordinator give up its leadership during the maintenance
	// windows of that domain.
	FailureDomain string
	// ReplicaCount is the number of replicas of each shard. The default is 3.
	ReplicaCount int
	// Retention is how long a snapshot stays readable. The default is 10 minutes.
	Retention time.Duration
	// DeadStoreTimeout is how long a store may be silent before its replicas are
	// rebuilt elsewhere. The default is 5 minutes.
	DeadStoreTimeout time.Duration
	// SplitLoad is the rows per second at which a shard splits, even if the load is
	// already spread over all stores. The default is 400,000.
	SplitLoad float64
	// MergeDelay is how long a surplus of shards lasts before they are merged. The default
	// is 30 seconds, so that a brief surplus causes no merge that a split must undo.
	MergeDelay time.Duration
	// Clock replaces time.Now as the source of the milliseconds in timestamps.
	Clock func() time.Time
}

// coordinator connects the subsystems of a running coordinator node, and is its multiraft.Owner.
type coordinator struct {
	node   *node.Node
	config Config
	ctx    context.Context
	tasks  sync.WaitGroup
	router *routing.Router
	host   *multiraft.Host

	peers           *membership.PeerTracker
	incarnations    *membership.Incarnations
	recovery        *membership.Recovery
	callers         *callerCheck
	timestampServer *routing.TimestampServer

	// identity is the constant part of the response to Identify.
	identity atomic.Pointer[pb.IdentifyResponse]
	// replicaMutex is held to start, replace or stop the replica.
	replicaMutex sync.Mutex
	replica      atomic.Pointer[replica]
}

// Run runs a coordinator until ctx ends, when it returns nil, or until it fails.
func Run(ctx context.Context, config Config) error {
	if err := config.CheckDataLossIsAccepted(); err != nil {
		return err
	}
	config.ReplicaCount = cmp.Or(config.ReplicaCount, 3)
	config.SplitLoad, config.MergeDelay = cmp.Or(config.SplitLoad, 400_000), cmp.Or(config.MergeDelay, 30*time.Second)
	config.Retention = cmp.Or(config.Retention, 10*time.Minute)
	config.DeadStoreTimeout = cmp.Or(config.DeadStoreTimeout, 5*time.Minute)
	// The log is replayed at every start. This is two seconds of the registrations of 1,000 busy stores.
	config.Node.LogRetentionBytes = cmp.Or(config.Node.LogRetentionBytes, 24<<20)
	if config.Clock == nil {
		config.Clock = time.Now
	}
	config.Node.DefersRaftLog = true
	callers := &callerCheck{}
	config.Node.ServerOptions = append(slices.Clip(config.Node.ServerOptions), grpc.ChainUnaryInterceptor(callers.interceptCall))
	return node.Run(ctx, config.Node, "coordinator", func(ctx context.Context, n *node.Node) error {
		if len(config.Peers) == 0 {
			config.Peers = []string{n.AdvertiseAddress}
		}
		if !slices.Contains(config.Peers, n.AdvertiseAddress) {
			return fmt.Errorf("peers %q do not include this coordinator's address %s", config.Peers, n.AdvertiseAddress)
		}
		config.Peers = slices.Compact(slices.Sorted(slices.Values(config.Peers)))
		// Without its log, the replica continues from its stored state, and recovers like that of an old disk.
		if err := n.OpenOrReplaceRaftLog(func() error { return membership.CheckQuorumWithoutNode(ctx, n, config.Peers, config.Clock()) }); err != nil {
			return err
		}
		callers.coordinator = &coordinator{node: n, config: config, ctx: ctx, callers: callers}
		err := callers.coordinator.run()
		if errors.Is(err, raftlog.ErrCorrupted) {
			n.Fail(err)
		}
		n.SuspectLog(context.Cause(ctx))
		return err
	})
}

func (c *coordinator) run() (err error) {
	if c.router, err = routing.New(c.config.Peers, c.node.DialOptions); err != nil {
		return err
	}
	defer c.router.Close()
	c.node.AttachLinks(c.router.GetLinks())
	group := membership.Config{Addresses: c.config.Peers, LostAddresses: c.config.LostPeers, AcceptsDataLoss: c.config.AcceptsDataLoss}
	if c.peers, err = membership.StartPeerTracker(c.node, group, append(slices.Clip(c.node.DialOptions), grpc.WithChainUnaryInterceptor(c.identifyCaller))); err != nil {
		return err
	}
	defer c.peers.Close()
	c.incarnations, c.recovery = membership.NewIncarnations(c.ctx, c.peers), membership.NewRecovery(c.ctx, c.peers, c.getReplica)
	state, err := c.loadState()
	if err != nil {
		return err
	}
	c.publishIdentity(state)
	c.timestampServer = routing.StartOracleServer(c.ctx, c.allocateTimestamps)
	pb.RegisterCoordinatorServer(c.node.Server, server{coordinator: c})
	c.node.Serve()
	defer c.node.Server.Stop()

	if state, err = c.findCluster(state); err != nil {
		return err
	}
	if err := c.learnClusterVersion(); err != nil {
		return err
	}
	if err := c.incarnations.RegisterSelf(&c.tasks); err != nil {
		return err
	}
	c.host = c.node.NewHost(c, nil, c.recovery.FetchMembership)
	defer c.host.Close()
	if state != nil {
		if err := c.startReplica(state); err != nil {
			return err
		}
	}
	c.node.AttachHost(c.host)
	c.node.StartHealthMonitor(c.ctx, &c.tasks, c.host, c.sampleHealth)
	c.tasks.Go(func() { c.node.AwaitReadiness(c.ctx, c.checkCaughtUp) })
	c.tasks.Go(func() {
		c.node.ReportRecoveryWaits(c.ctx, c.host, c.recovery.DescribeMissingPeer, c.recovery.ListQuorumWaits)
	})
	c.publishMetrics()
	c.node.Logger.Info("coordinator started", "address", c.node.AdvertiseAddress)

	<-c.ctx.Done()
	c.replicaMutex.Lock()
	c.stopReplica()
	c.replicaMutex.Unlock()
	c.node.Server.Stop()
	c.tasks.Wait()
	return nil
}

// getLeader returns the leader's state, if this coordinator leads.
func (c *coordinator) getLeader() (*leader, error) {
	if c.callers.hasClusterIDMismatch() {
		return nil, errClusterIDMismatch
	}
	if r := c.replica.Load(); r != nil {
		if l := r.leader.Load(); l != nil {
			return l, nil
		}
	}
	return nil, leadership.ErrNotLeader
}

// allocateTimestamps answers the merged requests of all streams.
func (c *coordinator) allocateTimestamps(request *pb.TimestampRequest) (*pb.TimestampResponse, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	return l.oracle.AllocateBatch(request)
}

// ResolveAddress implements multiraft.Owner.
func (c *coordinator) ResolveAddress(nodeID uint64) string {
	return c.incarnations.ResolveAddress(nodeID)
}

// IsLost implements multiraft.Owner.
func (c *coordinator) IsLost(nodeID uint64) bool { return c.recovery.IsLost(nodeID) }

// Fail implements multiraft.Owner.
func (c *coordinator) Fail(err error) { c.node.Fail(err) }
