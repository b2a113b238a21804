package membership

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cutwater/cutwater/internal/base/nonce"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/proto/pb"
)

// CheckQuorumWithoutNode has the group of n commit an event, which is dated now. It must precede the
// server and the replica of n, so that a quorum of the other members then has every earlier commit.
func CheckQuorumWithoutNode(ctx context.Context, n *node.Node, addresses []string, now time.Time) error {
	if n.GetClusterID() == 0 || len(addresses) == 1 {
		return errors.New("no other coordinator has a copy of it")
	}
	peers, err := StartPeerTracker(n, Config{Addresses: addresses}, n.DialOptions)
	if err != nil {
		return err
	}
	defer peers.Close()
	ctx, cancel := context.WithTimeout(ctx, node.LogReplacementTimeout)
	defer cancel()
	event := &pb.Event{
		Id: nonce.New(), TimeMs: now.UnixMilli(), Kind: pb.EventKindNodeState, CoordinatorAddress: n.AdvertiseAddress,
		State: "damaged_log", Message: "coordinator " + n.AdvertiseAddress + " has a damaged log",
	}
	for rpc.Sleep(ctx, PollInterval) == nil {
		for _, p := range peers.ListPeers() {
			// A rebuilt or separately bootstrapped group has another cluster ID, and not the entries of this one.
			if p.IsUp && p.Identity.ClusterId == n.GetClusterID() && p.commitEvent(ctx, event) == nil {
				return nil
			}
		}
	}
	// Rebooted peers wait for this node. They cannot prove that they are not old copies, so the operator must decide.
	return fmt.Errorf("the other coordinators have committed no entry within %s; start those that are stopped, and then this one; "+
		"if they run and wait for this one, as after a reboot, move this data directory aside and start with an empty one, "+
		"but only if a majority of the voters are undamaged and no directory was restored from a copy", node.LogReplacementTimeout)
}

// commitEvent fails unless p leads.
func (p *Peer) commitEvent(ctx context.Context, event *pb.Event) error {
	ctx, cancel := context.WithTimeout(ctx, node.LogReplacementTimeout/4)
	defer cancel()
	_, err := p.client.RecordEvent(ctx, event)
	return err
}
