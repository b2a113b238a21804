package store

import (
	"cmp"
	"fmt"

	"github.com/cutwater/cutwater/internal/mvcc"
)

// checkCaughtUp succeeds if each shard that counts on this store's vote has a replica
// here that has caught up. One of the shard's other stores may then stop.
func (s *store) checkCaughtUp() error {
	laggingCount, replicas := 0, s.listReplicas()
	for _, r := range replicas {
		if !r.group.HasKeptUp() {
			laggingCount++
		}
	}
	if laggingCount > 0 {
		return fmt.Errorf("%d of %d replicas are catching up or have no leader", laggingCount, len(replicas))
	}
	// A shard that was split off while the store was down may have no replica here yet.
	shards, err := s.router.ListShards(s.ctx, nil, mvcc.MaxRow)
	for _, shard := range shards {
		if member := shard.Membership.FindNode(s.GetID()); member != nil && !member.IsLearner {
			if r := s.findShardReplica(shard); r == nil || !r.group.HasKeptUp() {
				return fmt.Errorf("the replica of shard %d is waiting for a snapshot", shard.Id)
			}
		}
	}
	return err
}

// checkServing succeeds if the store has caught up since its start, and is in touch and
// making progress now.
func (s *store) checkServing() error {
	if err := cmp.Or(s.CheckReadiness(), s.host.CheckProgress()); err != nil {
		return err
	}
	replicas := s.listReplicas()
	if count := countLeaderless(replicas); count > 0 {
		return fmt.Errorf("%d of %d replicas have no leader", count, len(replicas))
	}
	return nil
}

func countLeaderless(replicas []*replica) (count int) {
	for _, r := range replicas {
		if r.group.GetLeaderNodeID() == 0 {
			count++
		}
	}
	return count
}
