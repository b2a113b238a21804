package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	peerPollInterval = 500 * time.Millisecond
	// startupPollInterval applies to a peer that is down or has no cluster yet.
	startupPollInterval = 50 * time.Millisecond
	peerPollTimeout     = 2 * time.Second
)

// peerTracker knows which node answers at each coordinator address. Members are
// known by node ID alone, so an address can change, or pass to a new disk.
type peerTracker struct {
	cancel context.CancelFunc
	mutex  sync.Mutex
	peers  []peer
}

type peer struct {
	address string
	client  pb.CoordinatorClient
	// identity is the last answer, and isUp says whether it is current.
	identity *pb.IdentifyResponse
	isUp     bool
	// roundTrips has peerPollTimeout for a poll that failed.
	roundTrips roundTripSamples
}

func newPeerTracker(addresses []string, options []grpc.DialOption) (*peerTracker, error) {
	t := &peerTracker{peers: make([]peer, len(addresses))}
	var ctx context.Context
	ctx, t.cancel = context.WithCancel(context.Background())
	for index, address := range addresses {
		connection, err := rpc.Dial(address, options)
		if err != nil {
			t.close()
			return nil, err
		}
		t.peers[index].address, t.peers[index].client = address, pb.NewCoordinatorClient(connection)
		go t.poll(ctx, connection, &t.peers[index])
	}
	return t, nil
}

func (t *peerTracker) close() { t.cancel() }

func (t *peerTracker) poll(ctx context.Context, connection *grpc.ClientConn, p *peer) {
	defer func() { _ = connection.Close() }()
	for {
		callContext, cancel := context.WithTimeout(ctx, peerPollTimeout)
		startTime := time.Now()
		identity, err := p.client.Identify(callContext, &pb.Empty{})
		cancel()
		t.mutex.Lock()
		if p.isUp = err == nil; p.isUp {
			p.identity = identity
			p.roundTrips.addSample(time.Since(startTime))
		} else {
			p.roundTrips.addSample(peerPollTimeout)
		}
		t.mutex.Unlock()
		interval := peerPollInterval
		if identity.GetClusterId() == 0 {
			interval = startupPollInterval
		}
		if rpc.Sleep(ctx, interval) != nil {
			return
		}
	}
}

func (t *peerTracker) listPeers() []peer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.peers)
}

// ResolveAddress implements multiraft.Owner. A peer has no address until it is a
// witness of this run.
func (c *coordinator) ResolveAddress(nodeID uint64) string {
	for _, p := range c.peers.listPeers() {
		if p.identity.GetNodeId() == nodeID && c.isRegisteredWith(nodeID) {
			return p.address
		}
	}
	return ""
}

// IsLost implements multiraft.Owner. A node is lost if others answer at every address
// that has not been declared lost.
func (c *coordinator) IsLost(nodeID uint64) bool {
	return !slices.ContainsFunc(c.peers.listPeers(), func(p peer) bool {
		return (p.isUp && p.identity.NodeId == nodeID) || (!p.isUp && !slices.Contains(c.config.LostPeers, p.address))
	})
}

// Identify implements pb.CoordinatorServer.
func (c *coordinator) Identify(context.Context, *pb.Empty) (*pb.IdentifyResponse, error) {
	identity := c.identity.Load().CloneVT()
	identity.Usage = rpc.ReadUsage()
	identity.IsTimelineProven = c.replica.Load() != nil && !c.RestartRecord.HasPossibleRollback()
	identity.StoreClusterId = c.getKnownStoreClusterID()
	identity.PeerAddresses, identity.RebuildStoreCount = c.config.Peers, uint32(c.config.RebuildStoreCount)
	c.addHealth(identity)
	identity.RecoveryWaits = slices.Concat(c.ListRecoveryWaits(), c.listStoreWaits())
	return identity, nil
}

func (c *coordinator) publishIdentity(state *pb.CoordinatorState) {
	identity := &pb.IdentifyResponse{NodeId: c.GetID(), ClusterId: c.GetClusterID(), FounderNodeIds: state.GetFounderNodeIds()}
	identity.IsRebuilt = len(c.config.RebuildFrom) > 0
	if state != nil {
		identity.ClusterId, identity.IsRebuilt = deriveClusterID(state.FounderNodeIds), state.Rebuild != nil
	}
	c.identity.Store(identity)
}

// mayFollowRollback reports whether a leader must start a new timeline: neither it nor peers that
// intersect every quorum of membership can prove that the current one has lost no commit.
func (c *coordinator) mayFollowRollback(membership *pb.Membership) bool {
	peers := c.peers.listPeers()
	return c.RestartRecord.HasPossibleRollback() && membership.HasMajorityOfAnySet(func(member *pb.Member) bool {
		return !slices.ContainsFunc(peers, func(p peer) bool { return p.isUp && p.identity.NodeId == member.NodeId && p.identity.IsTimelineProven })
	})
}
