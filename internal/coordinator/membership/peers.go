package membership

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/proto/pb"
)

// GroupID is the coordinators' Raft group. Shard IDs start at 1.
const GroupID = 0

const (
	// PollInterval separates the calls to a peer that answers.
	PollInterval = 500 * time.Millisecond
	// startupPollInterval applies to a peer that is down or has no cluster yet.
	startupPollInterval = 50 * time.Millisecond
	pollTimeout         = 2 * time.Second
)

// Config describes the group as the operator has configured it.
type Config struct {
	// Addresses has that of every coordinator, this one included, in ascending order.
	Addresses []string
	// LostAddresses are those that a recovery does not wait for while they are down.
	LostAddresses []string
	// AcceptsDataLoss lets a recovery skip the voters for which no address is left.
	AcceptsDataLoss bool
}

// PeerTracker knows which node answers at each coordinator address. Members are
// known by node ID alone, so an address can change, or pass to a new disk.
type PeerTracker struct {
	node   *node.Node
	config Config
	cancel context.CancelFunc
	mutex  sync.Mutex
	peers  []Peer
	// proofGeneration counts the calls of discardProofs.
	proofGeneration atomic.Uint64
}

// Peer is the state of one address.
type Peer struct {
	Address string
	// Identity is the last response, and IsUp says whether it is current.
	Identity *pb.IdentifyResponse
	IsUp     bool
	client   pb.CoordinatorClient
	// roundTrips has pollTimeout for a poll that failed.
	roundTrips roundTripSamples
	// proofGeneration is that of the tracker before Identity was requested.
	proofGeneration uint64
}

// StartPeerTracker polls the addresses of config until Close.
func StartPeerTracker(n *node.Node, config Config, options []grpc.DialOption) (*PeerTracker, error) {
	t := &PeerTracker{node: n, config: config, peers: make([]Peer, len(config.Addresses))}
	var ctx context.Context
	ctx, t.cancel = context.WithCancel(context.Background())
	for index, address := range config.Addresses {
		connection, err := rpc.Dial(address, options)
		if err != nil {
			t.Close()
			return nil, err
		}
		t.peers[index].Address, t.peers[index].client = address, pb.NewCoordinatorClient(connection)
		go t.poll(ctx, connection, &t.peers[index])
	}
	return t, nil
}

// Close ends the polls.
func (t *PeerTracker) Close() { t.cancel() }

func (t *PeerTracker) poll(ctx context.Context, connection *grpc.ClientConn, p *Peer) {
	defer func() { _ = connection.Close() }()
	for {
		callContext, cancel := context.WithTimeout(ctx, pollTimeout)
		startTime, proofGeneration := time.Now(), t.proofGeneration.Load()
		identity, err := p.client.Identify(callContext, &pb.Empty{})
		cancel()
		t.mutex.Lock()
		if p.IsUp = err == nil; p.IsUp {
			p.Identity, p.proofGeneration = identity, proofGeneration
			p.roundTrips.addSample(time.Since(startTime))
		} else {
			p.roundTrips.addSample(pollTimeout)
		}
		t.mutex.Unlock()
		interval := PollInterval
		if identity.GetClusterId() == 0 {
			interval = startupPollInterval
		}
		if rpc.Sleep(ctx, interval) != nil {
			return
		}
	}
}

// ListPeers returns a copy of the state of each address.
func (t *PeerTracker) ListPeers() []Peer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.peers)
}

// isLost reports whether other nodes than nodeID answer at every address
// that has not been declared lost.
func (t *PeerTracker) isLost(nodeID uint64) bool {
	return !slices.ContainsFunc(t.ListPeers(), func(p Peer) bool {
		return (p.IsUp && p.Identity.NodeId == nodeID) || (!p.IsUp && !slices.Contains(t.config.LostAddresses, p.Address))
	})
}

// listUnlistedAddresses returns those that a peer of this cluster has in its list, and that
// the list of this node lacks.
func (t *PeerTracker) listUnlistedAddresses() (addresses []string) {
	for _, p := range t.ListPeers() {
		if p.Identity.GetClusterId() == t.node.GetClusterID() {
			addresses = append(addresses, p.Identity.PeerAddresses...)
		}
	}
	slices.Sort(addresses)
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return slices.Contains(t.config.Addresses, address) })
}

// GetMaxPeerCount returns the length of the longest list of addresses that a running
// coordinator has. The lists differ while the group is being resized.
func (t *PeerTracker) GetMaxPeerCount() int {
	peerCount := len(t.config.Addresses)
	for _, p := range t.ListPeers() {
		if p.IsUp {
			peerCount = max(peerCount, len(p.Identity.PeerAddresses))
		}
	}
	return peerCount
}

// hasPeer reports whether a node gave the last answer at one of the addresses.
func hasPeer(peers []Peer, nodeID uint64) bool {
	return slices.ContainsFunc(peers, func(p Peer) bool { return p.Identity.GetNodeId() == nodeID })
}
