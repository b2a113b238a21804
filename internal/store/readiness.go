package store

import (
	"cmp"
	"fmt"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/internal/store/replica"
)

// checkCaughtUp succeeds if each shard that counts on this store's vote has a replica
// here that has caught up. One of the shard's other stores may then stop.
func (s *store) checkCaughtUp() error {
	if err := s.replicas.CheckQuarantine(); err != nil {
		return err
	}
	laggingCount, replicas := 0, s.replicas.ListReplicas()
	for _, r := range replicas {
		if !r.Group.IsUpToDate() {
			laggingCount++
		}
	}
	if laggingCount > 0 {
		return fmt.Errorf("%d of %d replicas are catching up or have no leader", laggingCount, len(replicas))
	}
	// A shard that was split off while the store was down may have no replica here yet.
	shards, err := s.router.ListShards(s.ctx, nil, rowcodec.MaxRow)
	for _, shard := range shards {
		if member := shard.Membership.FindNode(s.node.GetID()); member != nil && !member.IsLearner {
			if r := s.replicas.FindShardReplica(shard); r == nil || !r.Group.IsUpToDate() {
				return fmt.Errorf("the replica of shard %d is waiting for a snapshot", shard.Id)
			}
		}
	}
	return err
}

// checkServing succeeds if the store has caught up since its start, and all its replicas can
// commit now.
func (h *heartbeater) checkServing() error {
	if err := cmp.Or(h.node.CheckReadiness(), h.replicas.CheckQuarantine(), h.checkProgress(), h.host.CheckRegistry()); err != nil {
		return err
	}
	replicas := h.replicas.ListReplicas()
	if count := countLeaderless(replicas); count > 0 {
		return fmt.Errorf("%d of %d replicas have no leader", count, len(replicas))
	}
	if count := h.laggingReplicaCount.Load(); count > 0 {
		return fmt.Errorf("%d of %d replicas are catching up with their leaders", count, len(replicas))
	}
	for _, r := range replicas {
		if r.Group.IsCommitOverdue() {
			return fmt.Errorf("the leader of shard %d cannot commit an entry within %s; check the disks of its stores and of the coordinators", r.ID.Group, timing.StallTimeout)
		}
	}
	return nil
}

func countLeaderless(replicas []*replica.Replica) (count int) {
	for _, r := range replicas {
		if r.Group.GetLeaderNodeID() == 0 {
			count++
		}
	}
	return count
}
