package membership

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// proofTimeout is how long a leader that has no proof of its own waits for those of its peers. The
// group applies nothing meanwhile, so it is below the duration that counts as a stall.
const proofTimeout = 1500 * time.Millisecond

// discardProofs makes MayFollowRollback ignore the responses so far. An election can precede the next
// poll, and the last responses may be of runs that have ended.
func (t *PeerTracker) discardProofs() { t.proofGeneration.Add(1) }

// MayFollowRollback reports whether a leader must start a new timeline: neither it nor peers that
// intersect every quorum of membership can prove that the current one has lost no commit.
//
// A polled response without a proof may precede the peer's start, and so is no evidence. Such peers
// are asked again, until their responses decide the result or proofTimeout has passed.
func (t *PeerTracker) MayFollowRollback(ctx context.Context, membership *pb.Membership) bool {
	if !t.node.RestartRecord.HasPossibleRollback() {
		return false
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	// isProven has no key for a node whose result is unknown.
	isProven := map[uint64]bool{t.node.GetID(): false}
	peers := t.ListPeers()
	identities := make(chan *pb.IdentifyResponse, len(peers))
	for _, p := range peers {
		if p.IsUp && p.Identity.IsTimelineProven && p.proofGeneration == t.proofGeneration.Load() && p.Identity.NodeId != t.node.GetID() {
			isProven[p.Identity.NodeId] = true
		} else if p.Address != t.node.AdvertiseAddress {
			calls.Go(func() { identities <- fetchStartedIdentity(ctx, p.client) })
		}
	}
	for {
		if !membership.HasMajorityOfAnySet(func(member *pb.Member) bool { return !isProven[member.NodeId] }) {
			return false
		}
		if membership.HasMajorityOfAnySet(func(member *pb.Member) bool {
			hasProof, isKnown := isProven[member.NodeId]
			return isKnown && !hasProof
		}) {
			return true
		}
		select {
		case identity := <-identities:
			isProven[identity.GetNodeId()] = identity.GetIsTimelineProven()
		case <-ctx.Done():
			return true
		}
	}
}

// HasUnprovenPeer reports whether a peer of this cluster has caught up, but has no proof of its timeline.
func (t *PeerTracker) HasUnprovenPeer() bool {
	return slices.ContainsFunc(t.ListPeers(), func(p Peer) bool {
		return p.IsUp && p.Identity.ClusterId == t.node.GetClusterID() && p.Identity.IsReady && !p.Identity.IsTimelineProven
	})
}

// fetchStartedIdentity returns the first response of a peer whose replica is not starting, or nil if ctx ends.
func fetchStartedIdentity(ctx context.Context, client pb.CoordinatorClient) *pb.IdentifyResponse {
	for {
		if identity, err := client.Identify(ctx, &pb.Empty{}); err == nil && !identity.IsReplicaStarting {
			return identity
		}
		if rpc.Sleep(ctx, startupPollInterval) != nil {
			return nil
		}
	}
}
