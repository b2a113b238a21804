package store

import (
	"maps"
	"slices"
)

// listRepairSources returns the other stores, first those that share a shard with this one. While the
// engine opens, those are not known yet.
func (s *store) listRepairSources() (nodeIDs []uint64) {
	for _, r := range s.replicas.ListReplicas() {
		for _, member := range r.GetShard().Membership.Members {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	isListed := map[uint64]bool{s.node.GetID(): true}
	return slices.DeleteFunc(slices.AppendSeq(nodeIDs, maps.Keys(s.router.GetDirectory().Stores)), func(nodeID uint64) bool {
		isRepeated := isListed[nodeID]
		isListed[nodeID] = true
		return isRepeated || s.IsLost(nodeID)
	})
}
