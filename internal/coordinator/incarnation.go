package coordinator

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/multiraft/restart"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// The coordinators are the witnesses of package restart.
// A coordinator must start while the group has no leader, so each of its peers is a
// witness by itself. Its run without a proof takes part in Raft only after peers that intersect
// every quorum have answered it, and it sends nothing to a peer with which it has not registered.
// So whichever peers form a majority with a later run, they know of that one.

// incarnationsFileName holds a pb.PeerIncarnations followed by its CRC-32.
const incarnationsFileName = "INCARNATIONS"

// witnessState is a coordinator's part in the registration of incarnations between peers.
type witnessState struct {
	// fileLock is a semaphore that guards stored and its file. stored is nil until it is read.
	fileLock chan struct{}
	stored   *pb.PeerIncarnations
	// witnessNodeIDs is the set of the peers that hold an incarnation of this run.
	witnessNodeIDs sync.Map
}

func newWitnessState() *witnessState { return &witnessState{fileLock: make(chan struct{}, 1)} }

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

// RegisterPeerIncarnation implements pb.CoordinatorServer.
func (c *coordinator) RegisterPeerIncarnation(_ context.Context, request *pb.IncarnationRequest) (*pb.IncarnationResponse, error) {
	if request.WitnessNodeId != c.GetID() {
		return nil, status.Errorf(codes.NotFound, "the request is for node %x, and this is node %x", request.WitnessNodeId, c.GetID())
	}
	incarnation, err := c.storePeerIncarnation(request)
	if err == nil && request.MayDropCommits {
		// Whichever coordinator is elected with that peer's vote starts a new timeline.
		err = c.RestartRecord.MarkPossibleRollback()
	}
	if err != nil {
		c.Fail(err)
		return nil, err
	}
	return &pb.IncarnationResponse{Incarnation: incarnation}, nil
}

// storePeerIncarnation returns only an incarnation that is durable.
func (c *coordinator) storePeerIncarnation(request *pb.IncarnationRequest) (uint64, error) {
	w := c.witnesses
	w.fileLock <- struct{}{}
	defer func() { <-w.fileLock }()
	next := w.stored.CloneVT()
	if next == nil {
		next = &pb.PeerIncarnations{}
		if err := c.ReadChecksummedFile(incarnationsFileName, next.UnmarshalVT); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
	}
	// The file of an earlier process is written again, in case that did not sync its name.
	if raiseIncarnation(&next.Incarnations, request) || w.stored == nil {
		if err := c.WriteChecksummedFile(incarnationsFileName, pb.MustMarshal(next)); err != nil {
			return 0, err
		}
	}
	w.stored = next
	return next.Incarnations[request.NodeId], nil
}

// getWitness returns nil unless p is another coordinator of this cluster, and is up.
func (c *coordinator) getWitness(p peer) restart.Witness {
	if !p.isUp || p.identity.NodeId == c.GetID() || p.identity.ClusterId != c.GetClusterID() {
		return nil
	}
	return func(incarnation uint64) (uint64, error) {
		ctx, cancel := context.WithTimeout(c.ctx, peerPollTimeout)
		defer cancel()
		response, err := p.client.RegisterPeerIncarnation(ctx, &pb.IncarnationRequest{
			NodeId: c.GetID(), Incarnation: incarnation, WitnessNodeId: p.identity.NodeId, MayDropCommits: c.config.AcceptsDataLoss && c.RestartRecord.HasPossibleRollback(),
		})
		return response.GetIncarnation(), err
	}
}

// registerIncarnation resolves the claim of the restart record, once the peers that have
// answered form a majority with this one. It then registers with each peer in the background.
func (c *coordinator) registerIncarnation() error {
	witnessed := map[uint64]uint64{}
	for c.RestartRecord.IsClaimPending() && len(witnessed) < len(c.config.Peers)/2 {
		if err := rpc.Sleep(c.ctx, startupPollInterval/5); err != nil {
			return err
		}
		for _, p := range c.peers.listPeers() {
			if witness := c.getWitness(p); witness != nil {
				if incarnation, err := witness(0); err == nil {
					witnessed[p.identity.NodeId] = incarnation
				}
			}
		}
	}
	if err := c.ResolveRestartClaim(slices.Collect(maps.Values(witnessed))...); err != nil {
		return err
	}
	if !c.RestartRecord.HasInheritedBounds() {
		if err := c.RestartRecord.MarkPossibleRollback(); err != nil {
			return err
		}
	}
	for index := range c.config.Peers {
		if c.config.Peers[index] != c.AdvertiseAddress {
			c.tasks.Go(func() { c.keepRegistered(index) })
		}
	}
	return nil
}

// keepRegistered repeats the registration at one address, because another node may take
// the address over, and another witness may raise this run's incarnation.
func (c *coordinator) keepRegistered(peerIndex int) {
	for {
		p, interval := c.peers.listPeers()[peerIndex], startupPollInterval
		if witness := c.getWitness(p); witness != nil && c.RestartRecord.Register(witness) == nil {
			c.witnesses.witnessNodeIDs.Store(p.identity.NodeId, struct{}{})
			interval = peerPollInterval
		}
		if rpc.Sleep(c.ctx, interval) != nil {
			return
		}
	}
}

// isRegisteredWith reports whether Raft messages may go to a node.
func (c *coordinator) isRegisteredWith(nodeID uint64) bool {
	_, isRegistered := c.witnesses.witnessNodeIDs.Load(nodeID)
	return isRegistered
}
