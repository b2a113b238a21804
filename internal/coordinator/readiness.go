package coordinator

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cutwater/cutwater/proto/pb"
)

var errLagging = errors.New("the coordinator lacks entries that its leader committed seconds ago")

// checkCaughtUp succeeds if this coordinator is a voter that has caught up, and no
// replaced member still counts toward the quorum.
func (c *coordinator) checkCaughtUp() error {
	r := c.replica.Load()
	switch {
	case r == nil || r.State.GetMembership().FindNode(c.node.GetID()).GetIsLearner():
		return errors.New("the coordinator is waiting to be made a voter")
	case !r.Group.IsUpToDate():
		return errors.New("the coordinator is catching up or has no leader")
	case r.State.GetMembership().IsJoint() || r.State.GetMembership().CountVoters() > c.peers.GetMaxPeerCount():
		return errors.New("a replaced coordinator is still a voter")
	default:
		return nil
	}
}

// checkServing succeeds if the coordinator has caught up since its start, and is in touch
// and making progress now.
func (c *coordinator) checkServing() error {
	if err := cmp.Or(c.node.CheckReadiness(), c.host.CheckProgress()); err != nil {
		return err
	}
	r := c.replica.Load()
	if r == nil || r.Group.GetLeaderNodeID() == 0 {
		if waits := c.node.ListRecoveryWaits(); len(waits) > 0 {
			return errors.New(waits[0].Describe())
		}
		return errors.New("the coordinator has received no leader heartbeat within the election timeout")
	}
	for _, p := range c.peers.ListPeers() {
		if p.IsUp && slices.Contains(p.Identity.LaggingNodeIds, c.node.GetID()) {
			return errLagging
		}
	}
	if members := r.State.GetMembership(); pb.HasStalledCoordinatorQuorum(members, c.listCoordinators(r.Group, members)) {
		return errors.New("the coordinators cannot commit, because their quorum needs a stalled voter")
	}
	return nil
}
