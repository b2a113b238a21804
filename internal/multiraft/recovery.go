package multiraft

import (
	"github.com/cutwater/cutwater/internal/multiraft/recovery"
	"github.com/cutwater/cutwater/internal/multiraft/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

// DeclareNewGroup lets this node's replica of a group start without recovery. That replica
// must never have run, as when the entry that creates it is a first application.
func (h *Host) DeclareNewGroup(groupID uint64, membership *pb.Membership) error {
	return h.config.RestartRecord.PutBounds(h.getReplicaID(groupID, membership), recovery.Bounds{})
}

// CountWaitingReplicas returns, by the ID of a silent node, how many replicas have waited
// longer than an election timeout for that node's answer in order to recover. The ID
// zero stands for the MembershipSource.
func (h *Host) CountWaitingReplicas() map[uint64]int {
	replicaCounts := map[uint64]int{}
	h.runOnEventLoop(func() {
		for _, g := range h.groups {
			for _, nodeID := range g.replica.ListMissingNodes() {
				replicaCounts[nodeID]++
			}
		}
	})
	return replicaCounts
}

func (g *Group) handleRecoveryResults(ready *replica.Ready) {
	config := &g.host.config
	if ready.LostWrites != nil {
		config.FailWithLostWrites(ready.LostWrites)
	}
	if ready.Failure != nil {
		config.Owner.Fail(ready.Failure)
	}
	if ready.Bounds != nil {
		// The record is in memory, so this does not block the event loop.
		if err := config.RestartRecord.PutBounds(g.id, *ready.Bounds); err != nil {
			config.Owner.Fail(err)
		}
	}
}
