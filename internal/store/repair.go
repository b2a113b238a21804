package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// discardTimeout is how long the other replicas get to elect a leader, and to apply the log of a damaged one.
	discardTimeout      = 10 * time.Second
	discardPollInterval = 200 * time.Millisecond
	// discardLockTimeout ends the wait for the lifecycle lock, which a split that waits for the damaged file never releases.
	discardLockTimeout = time.Minute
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

// unprovenCopiesError is a failure of checkOtherCopies. It can end once other stores start or catch up.
type unprovenCopiesError struct{ error }

// resolveDamageAtOpen returns once no replica is quarantined for a file of storage.Engine.DamagedAtOpen. The
// store waits for its peers as long as it has a replica that their quorums may need, and otherwise exits.
func (s *store) resolveDamageAtOpen() {
	for pending := s.engine.DamagedAtOpen; len(pending) > 0; {
		var remaining []*storage.DamagedFile
		var lastFailure error
		for _, file := range pending {
			err := s.engine.ResolveDamage(file)
			if _, isUnproven := errors.AsType[unprovenCopiesError](err); isUnproven && s.replaceDamagedReplicas(file) {
				err = s.engine.ResolveDamage(file)
			}
			if err == nil {
				err = s.replicas.ResumeReplicas(file.Number)
			}
			if _, isUnproven := errors.AsType[unprovenCopiesError](err); s.ctx.Err() != nil {
				return
			} else if isUnproven {
				s.node.Logger.Warn("the replicas that use a damaged run file remain quarantined", "error", err)
				remaining, lastFailure = append(remaining, file), err
			} else if err != nil {
				s.node.Fail(fmt.Errorf("data engine: %w", err))
				return
			}
		}
		hasPeers := func(r *replica.Replica) bool { return len(r.GetShard().Membership.Members) > 1 }
		if len(remaining) == len(pending) && !slices.ContainsFunc(s.replicas.ListReplicas(), hasPeers) {
			s.node.Fail(fmt.Errorf("data engine: %w", lastFailure))
			return
		}
		pending = remaining
	}
}

// replaceDamagedReplicas tries twice, since a peer whose checkpoint is too old stores a new one when it is asked.
// The first attempt may have replaced only some of the replicas that use file.
func (s *store) replaceDamagedReplicas(file *storage.DamagedFile) bool {
	hasReplaced := s.replicas.ReplaceDamagedReplicas(file)
	return (rpc.Sleep(s.ctx, time.Second) == nil && s.replicas.ReplaceDamagedReplicas(file)) || hasReplaced
}

// discardDamagedReplicas is storage.Config.DiscardReplicas.
func (s *store) discardDamagedReplicas(fileNumber uint64, listShardIDs func() []uint64, failure *storage.MissingCopyError) error {
	lockContext, cancel := context.WithTimeout(s.ctx, discardLockTimeout)
	defer cancel()
	return s.replicas.DiscardDamagedReplicas(lockContext.Done(), fileNumber, listShardIDs, func(id raftlog.ID, stored *pb.ShardState) error {
		last := s.node.GetLastLogPosition(id)
		if applied := multiraft.GetAppliedPosition(stored); !last.IsAtLeast(applied) {
			last = applied
		}
		for deadline := time.Now().Add(discardTimeout); ; {
			err := s.checkOtherCopies(stored, last, failure.FailedNodeIDs)
			if err == nil {
				return nil
			} else if time.Now().After(deadline) || rpc.Sleep(s.ctx, discardPollInterval) != nil {
				return unprovenCopiesError{err}
			}
		}
	})
}

// checkOtherCopies fails unless each row of a stopped replica, whose log ends at last, is on a quorum of the
// members of its current shard. Neither this store nor those of failedNodeIDs count.
func (s *store) checkOtherCopies(stored *pb.ShardState, last raftlog.Position, failedNodeIDs []uint64) error {
	ctx, cancel := context.WithTimeout(s.ctx, successorCheckTimeout)
	defer cancel()
	shards, err := s.router.ListShards(ctx, stored.Shard.Start, stored.Shard.End)
	if err != nil {
		return fmt.Errorf("locate the rows of shard %d: %w", stored.Shard.Id, err)
	}
	start := stored.Shard.Start
	for _, shard := range shards {
		if !shard.ContainsRow(start) {
			break
		}
		replicasByNodeID := s.describePeers(shard)
		if !shard.Membership.HasQuorum(func(nodeID uint64) bool {
			return !slices.Contains(failedNodeIDs, nodeID) && slices.ContainsFunc(replicasByNodeID[nodeID], func(peer *pb.ReplicaDescription) bool {
				return isCompleteCopy(peer.State, shard, stored.Shard, last)
			})
		}) {
			return fmt.Errorf("no quorum of other stores has shown that it holds all data of shard %d; start the stores of that shard, and this one if it has exited", shard.Id)
		}
		start = shard.End
	}
	if bytes.Compare(start, stored.Shard.End) < 0 {
		return fmt.Errorf("the coordinators know no shard for row %q of shard %d", start, stored.Shard.Id)
	}
	return nil
}

// isCompleteCopy reports whether peer is the state of a replica of current that has all that a replica of
// damaged, whose log ends at last, has in the range of current. An entry in a log does not suffice: it may
// be that of an import, whose files a follower fetches when it applies it.
func isCompleteCopy(peer *pb.ShardState, current, damaged *pb.ShardDescriptor, last raftlog.Position) bool {
	if peer.Shard.Id != current.Id || peer.Shard.Epoch != current.Epoch || peer.Shard.Membership.Version != current.Membership.Version || replica.IsRestoring(peer) {
		return false
	}
	if current.Id == damaged.Id {
		return multiraft.GetAppliedPosition(peer).IsAtLeast(last)
	}
	return current.Epoch > damaged.Epoch
}
