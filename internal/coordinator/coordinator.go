// Package coordinator is the node that allocates timestamps and keeps the
// cluster's metadata: the stores, the shard map and the garbage collection safe
// point. The coordinators form one Raft group. Rows never pass through it.
package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// groupID is the coordinators' Raft group. Shard IDs start at 1.
const groupID = 0

var errNotLeader = status.Error(codes.Unavailable, "coordinator is not the leader")

// Config configures a coordinator. Zero values select the defaults.
type Config struct {
	Node node.Config
	// Peers has the advertised address of every coordinator, this one included.
	// The default is a group of one.
	Peers []string
	// LostPeers are those of Peers that a restarted coordinator does not wait for while
	// they are down. That is safe unless this node's disk has been rolled back.
	LostPeers []string
	// RebuildFrom has the addresses of a group that has lost its quorum. If it is set, an
	// empty coordinator founds a group that takes over the stores of that one.
	RebuildFrom []string
	// RebuildStoreCount is how many stores with data a rebuild waits for. No rebuild ends while it
	// is zero on every coordinator.
	RebuildStoreCount int
	// AcceptsDataLoss allows RebuildFrom and LostPeers, and lets a restarted coordinator recover
	// without the voters for which Peers has no address left. Each starts a new timeline.
	AcceptsDataLoss bool
	// ReplicaCount is the number of replicas of each shard. The default is 3.
	ReplicaCount int
	// Retention is how long a snapshot stays readable. The default is 10 minutes.
	Retention time.Duration
	// DeadStoreTimeout is how long a store may be silent before its replicas are
	// rebuilt elsewhere. The default is 5 minutes.
	DeadStoreTimeout time.Duration
	// SplitLoad is the rows per second at which a shard splits, even if the load is
	// already spread over all stores. The default is 300,000.
	SplitLoad float64
	// MergeDelay is how long a surplus of shards lasts before they are merged. The default
	// is 30 seconds, so that a brief surplus causes no merge that a split must undo.
	MergeDelay time.Duration
	// Clock replaces time.Now as the source of the milliseconds in timestamps.
	Clock func() time.Time
}

// coordinator is a running coordinator node.
type coordinator struct {
	*node.Node
	pb.UnimplementedCoordinatorServer
	config Config
	ctx    context.Context
	tasks  sync.WaitGroup
	peers  *peerTracker
	router *routing.Router
	host   *multiraft.Host

	witnesses       *witnessState
	callers         *callerCheck
	timestampServer *routing.TimestampServer

	membershipReports membershipReports

	// identity is what Identify answers.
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
	config.SplitLoad, config.MergeDelay = cmp.Or(config.SplitLoad, 300_000), cmp.Or(config.MergeDelay, 30*time.Second)
	config.Retention = cmp.Or(config.Retention, 10*time.Minute)
	config.DeadStoreTimeout = cmp.Or(config.DeadStoreTimeout, 5*time.Minute)
	// The log is replayed at every start, and the state that it leads to is small.
	config.Node.LogRetentionBytes = cmp.Or(config.Node.LogRetentionBytes, 4<<20)
	if config.Clock == nil {
		config.Clock = time.Now
	}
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
		callers.coordinator = &coordinator{Node: n, config: config, ctx: ctx, witnesses: newWitnessState(), callers: callers}
		return callers.coordinator.run()
	})
}

func (c *coordinator) run() (err error) {
	if c.router, err = routing.New(c.config.Peers, c.DialOptions); err != nil {
		return err
	}
	defer c.router.Close()
	c.AttachLinks(c.router.GetLinks())
	if c.peers, err = newPeerTracker(c.config.Peers, append(slices.Clip(c.DialOptions), grpc.WithChainUnaryInterceptor(c.identifyCaller))); err != nil {
		return err
	}
	defer c.peers.close()
	state, err := c.loadState()
	if err != nil {
		return err
	}
	if err := c.checkRebuildIsNeeded(state); err != nil {
		return err
	}
	c.publishIdentity(state)
	c.timestampServer = routing.StartOracleServer(c.ctx, c.allocateBatch)
	pb.RegisterCoordinatorServer(c.Server, c)
	c.Serve()
	defer c.Server.Stop()

	if state, err = c.findCluster(state); err != nil {
		return err
	}
	if err := c.registerIncarnation(); err != nil {
		return err
	}
	c.host = c.NewHost(recoveryOwner{c}, nil, c.fetchMembership)
	defer c.host.Close()
	if state != nil {
		if err := c.startReplica(state); err != nil {
			return err
		}
	}
	c.AttachHost(c.host)
	c.StartHealthMonitor(c.ctx, &c.tasks, c.host, c.sampleHealth)
	c.tasks.Go(func() { c.AwaitReadiness(c.ctx, c.checkCaughtUp) })
	c.tasks.Go(func() { c.ReportRecoveryWaits(c.ctx, c.host, c.describeMissingPeer) })
	c.publishMetrics()
	c.Logger.Info("coordinator started", "address", c.AdvertiseAddress)

	<-c.ctx.Done()
	c.replicaMutex.Lock()
	c.stopReplica()
	c.replicaMutex.Unlock()
	c.Server.Stop()
	c.tasks.Wait()
	return nil
}

// getLeader returns the leader's state, if this coordinator leads.
func (c *coordinator) getLeader() (*leader, error) {
	if c.callers.isStray() {
		return nil, errStray
	}
	if r := c.replica.Load(); r != nil {
		if l := r.leader.Load(); l != nil {
			return l, nil
		}
	}
	return nil, errNotLeader
}
