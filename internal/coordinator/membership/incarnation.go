package membership

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/multiraft/restart"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/proto/pb"
)

// The coordinators are the witnesses of package restart.
// A coordinator must start while the group has no leader, so each of its peers is a
// witness by itself. Its run without a proof takes part in Raft only after peers that intersect
// every quorum have answered it, and it sends nothing to a peer with which it has not registered.
// So whichever peers form a majority with a later run, they know of that one.

// incarnationsFileName holds a pb.PeerIncarnations followed by its CRC-32.
const incarnationsFileName = "INCARNATIONS"

// Incarnations is a coordinator's part in the registration of incarnations between peers.
type Incarnations struct {
	ctx   context.Context
	node  *node.Node
	peers *PeerTracker
	// fileLock is a semaphore that guards stored and its file. stored is nil until it is read.
	fileLock chan struct{}
	stored   *pb.PeerIncarnations
	// witnessNodeIDs is the set of the peers that hold an incarnation of this run.
	witnessNodeIDs sync.Map
}

// NewIncarnations returns the state of a run that ends with ctx.
func NewIncarnations(ctx context.Context, peers *PeerTracker) *Incarnations {
	return &Incarnations{ctx: ctx, node: peers.node, peers: peers, fileLock: make(chan struct{}, 1)}
}

// raiseIncarnation reports whether request has changed incarnations.
func raiseIncarnation(incarnations *map[uint64]uint64, request *pb.IncarnationRequest) bool {
	if request.GetIncarnation() <= (*incarnations)[request.GetNodeId()] {
		return false
	}
	if *incarnations == nil {
		*incarnations = map[uint64]uint64{}
	}
	(*incarnations)[request.NodeId] = request.Incarnation
	return true
}

// RegisterPeer makes this node a witness of a peer's run.
func (i *Incarnations) RegisterPeer(request *pb.IncarnationRequest) (*pb.IncarnationResponse, error) {
	if request.WitnessNodeId != i.node.GetID() {
		return nil, status.Errorf(codes.NotFound, "the request is for node %x, and this is node %x", request.WitnessNodeId, i.node.GetID())
	}
	incarnation, err := i.storePeerIncarnation(request)
	if err == nil && request.MayDropCommits {
		// Whichever coordinator is elected with that peer's vote starts a new timeline.
		i.peers.discardProofs()
		err = i.node.RestartRecord.MarkPossibleRollback()
	}
	if err != nil {
		i.node.Fail(err)
		return nil, err
	}
	return &pb.IncarnationResponse{Incarnation: incarnation}, nil
}

// storePeerIncarnation returns only an incarnation that is durable.
func (i *Incarnations) storePeerIncarnation(request *pb.IncarnationRequest) (uint64, error) {
	i.fileLock <- struct{}{}
	defer func() { <-i.fileLock }()
	next := i.stored.CloneVT()
	if next == nil {
		next = &pb.PeerIncarnations{}
		if err := i.node.ReadChecksummedFile(incarnationsFileName, next.UnmarshalVT); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
	}
	// The file of an earlier process is written again, in case that did not sync its name.
	if raiseIncarnation(&next.Incarnations, request) || i.stored == nil {
		if err := i.node.WriteChecksummedFile(incarnationsFileName, pb.MustMarshal(next)); err != nil {
			return 0, err
		}
	}
	i.stored = next
	return next.Incarnations[request.NodeId], nil
}

// getWitness returns nil unless p is another coordinator of this cluster, and is up.
func (i *Incarnations) getWitness(p Peer) restart.Witness {
	if !p.IsUp || p.Identity.NodeId == i.node.GetID() || p.Identity.ClusterId != i.node.GetClusterID() {
		return nil
	}
	return func(incarnation uint64) (uint64, error) {
		ctx, cancel := context.WithTimeout(i.ctx, pollTimeout)
		defer cancel()
		response, err := p.client.RegisterPeerIncarnation(ctx, &pb.IncarnationRequest{
			NodeId: i.node.GetID(), Incarnation: incarnation, WitnessNodeId: p.Identity.NodeId, MayDropCommits: i.peers.config.AcceptsDataLoss && i.node.RestartRecord.HasPossibleRollback(),
		})
		return response.GetIncarnation(), err
	}
}

// fetchWitnessedIncarnations returns, by node ID, what the peers hold for this node, once that
// decides the claim of the restart record.
func (i *Incarnations) fetchWitnessedIncarnations() (map[uint64]uint64, error) {
	witnessed, addressCount := map[uint64]uint64{}, len(i.peers.config.Addresses)
	wait := newStartupWait(i.node)
	defer wait.clearCause()
	for startTime := time.Now(); i.node.RestartRecord.IsClaimPending() && addressCount > 1; {
		if err := rpc.Sleep(i.ctx, startupPollInterval/5); err != nil {
			return nil, err
		}
		peers := i.peers.ListPeers()
		for _, p := range peers {
			if witness := i.getWitness(p); witness != nil {
				if incarnation, err := witness(0); err == nil {
					witnessed[p.Identity.NodeId] = incarnation
				}
			}
		}
		if !hasWitnessQuorum(peers, witnessed) {
			wait.reportCause(describeClusterWait(peers))
			continue
		}
		// A member that joined while this node was down knows none of its runs, which disproves nothing.
		isDecided := slices.ContainsFunc(slices.Collect(maps.Values(witnessed)), i.node.RestartRecord.IsClaimDecidedBy)
		if isDecided || len(witnessed) == addressCount-1 || time.Since(startTime) >= pollTimeout {
			break
		}
	}
	return witnessed, nil
}

// hasWitnessQuorum reports whether this node and the witnessed ones are a majority of peers, and also
// of the peers that are not empty. An empty node has witnessed no run that took part in Raft.
func hasWitnessQuorum(peers []Peer, witnessed map[uint64]uint64) bool {
	memberCount, witnessCount := 0, 0
	for _, p := range peers {
		if p.isEmpty() {
			continue
		}
		memberCount++
		if _, hasResponded := witnessed[p.Identity.GetNodeId()]; hasResponded {
			witnessCount++
		}
	}
	return len(witnessed) >= len(peers)/2 && witnessCount >= memberCount/2
}

// RegisterSelf resolves the claim of the restart record, once the peers that have
// answered form a majority with this one. It then registers with each peer in the background.
func (i *Incarnations) RegisterSelf(tasks *sync.WaitGroup) error {
	witnessed, err := i.fetchWitnessedIncarnations()
	if err != nil {
		return err
	}
	if err := i.node.ResolveRestartClaim(slices.Collect(maps.Values(witnessed))...); err != nil {
		return err
	}
	if !i.node.RestartRecord.HasInheritedBounds() {
		if err := i.node.RestartRecord.MarkPossibleRollback(); err != nil {
			return err
		}
	}
	for index := range i.peers.config.Addresses {
		if i.peers.config.Addresses[index] != i.node.AdvertiseAddress {
			tasks.Go(func() { i.keepRegistered(index) })
		}
	}
	return nil
}

// keepRegistered repeats the registration at one address, because another node may take
// the address over, and another witness may raise this run's incarnation.
func (i *Incarnations) keepRegistered(peerIndex int) {
	for {
		p, interval := i.peers.ListPeers()[peerIndex], startupPollInterval
		if witness := i.getWitness(p); witness != nil && i.node.RestartRecord.Register(witness) == nil {
			i.witnessNodeIDs.Store(p.Identity.NodeId, struct{}{})
			interval = PollInterval
		}
		if rpc.Sleep(i.ctx, interval) != nil {
			return
		}
	}
}

// ResolveAddress implements multiraft.Owner. A peer has no address until it is a witness of this run.
func (i *Incarnations) ResolveAddress(nodeID uint64) string {
	if _, isWitness := i.witnessNodeIDs.Load(nodeID); !isWitness {
		return ""
	}
	for _, p := range i.peers.ListPeers() {
		if p.Identity.GetNodeId() == nodeID {
			return p.Address
		}
	}
	return ""
}
