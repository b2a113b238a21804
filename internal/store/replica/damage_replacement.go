package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/storage/lsm/transfer"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// A quarantined replica is deleted only if a quorum has its rows, but that quorum may need replicas that are
// quarantined too. One peer suffices to replace it: the peer's checkpoint has only committed entries, and the
// log stays, with each entry that this replica has acknowledged.

const peerCheckpointTimeout = 3 * time.Second

// ReplaceDamagedReplicas gives the quarantined replicas that use file the checkpoints and files of peers, and
// reports whether it has replaced any. They stay quarantined until ResumeReplicas.
func (s *Set) ReplaceDamagedReplicas(file *storage.DamagedFile) (hasReplaced bool) {
	for _, stored := range s.quarantine.listFileUsers(file.Number) {
		if !slices.Contains(file.ShardIDs, stored.Shard.Id) || !s.Engine.Catalog.HasDeferredRuns(stored.Shard.Id) {
			continue
		}
		for _, member := range stored.Shard.Membership.Members {
			if member.NodeId == s.NodeID {
				continue
			}
			err := s.replaceDamagedReplica(stored, member.NodeId)
			s.Logger.Info("tried to replace a damaged replica by that of a peer", "shard", stored.Shard.Id, "error", err)
			if err == nil {
				hasReplaced = true
				break
			}
		}
	}
	return hasReplaced
}

func (s *Set) replaceDamagedReplica(stored *pb.ShardState, nodeID uint64) error {
	ctx, cancel := context.WithTimeout(s.ctx, peerCheckpointTimeout)
	defer cancel()
	peer, err := s.FetchStoredReplica(ctx, nodeID, stored.Shard)
	if err != nil {
		return err
	}
	state := peer.Checkpoint.State
	if _, err := s.listMergedReplicas(stored, state); err != nil {
		return err
	}
	receiver := transfer.NewReceiver(s.ctx, s.Engine.Directory, 0)
	defer receiver.Close()
	runs, err := s.FetchRuns(s.ctx, receiver, peer.Runs, nodeID)
	if err != nil {
		return err
	}
	defer runs.Release()
	return s.WithLifecycle(s.ctx.Done(), func() error {
		merged, err := s.listMergedReplicas(stored, state)
		if err != nil {
			return err
		}
		edit := &storage.CatalogEdit{}
		var logIDs []raftlog.ID
		for _, r := range merged {
			s.stopReplica(r)
			edit.RemoveReplica(r.ID.Group, s.recordTombstone(r.ID.Group, allReplicas, nil))
			logIDs = append(logIDs, r.ID)
		}
		edit.PutReplica(peer.Checkpoint, runs)
		if err := s.Engine.Catalog.Commit(edit); err != nil {
			return s.Engine.CheckError(err)
		}
		s.quarantine.updateState(state)
		return s.Engine.CheckError(s.removeLogs(logIDs...))
	})
}

// listMergedReplicas returns the running replicas whose rows state has merged since stored. It fails unless
// state, which is a peer's, can replace those and the quarantined replica of stored.
func (s *Set) listMergedReplicas(stored, state *pb.ShardState) ([]*Replica, error) {
	shard := state.Shard
	if state.AppliedIndex < stored.AppliedIndex {
		return nil, fmt.Errorf("the peer has stored only index %d", state.AppliedIndex)
	} else if s.getReplicaID(shard) != s.getReplicaID(stored.Shard) {
		return nil, errors.New("the replica has been removed from its shard")
	} else if bytes.Compare(shard.End, stored.Shard.End) < 0 || state.PendingSplit != nil || IsRestoring(state) {
		return nil, errors.New("the peer has split the shard, or has an unfinished import")
	}
	merged := s.listOverlappingReplicas(shard)
	mustStay := func(r *Replica) bool {
		return !IsMergedAway(r.GetShard(), shard) || bytes.Compare(r.GetShard().End, shard.End) > 0
	}
	quarantined := s.quarantine.listOverlappingStates(shard)
	if slices.ContainsFunc(merged, mustStay) || !slices.Equal(quarantined, []*pb.ShardState{stored}) {
		return nil, errors.New("the replica of the peer overlaps another one that must stay")
	}
	return merged, nil
}
