package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/storage/lsm/transfer"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// A quorum has staged the files of a committed import, and each of those stores keeps them until
// it has stored a checkpoint at or after the entry. So a replica that lacks them finds either the
// files or such a checkpoint on a peer.

// fetchWarningInterval separates the warnings of a replica that finds neither.
const fetchWarningInterval = 30 * time.Second

// FetchRuns returns the durable partitions of list, which the caller must release. It reads the
// files that this store lacks from nodeID.
func (s *Set) FetchRuns(ctx context.Context, receiver *transfer.Receiver, list *pb.RunList, nodeID uint64) (lsm.Partitions, error) {
	manifest := storage.DecodeRuns(list)
	receiver.SelectFiles(manifest.Files)
	options := transfer.FetchOptions{Policy: table.SnapshotPolicy, OnReceive: func(byteCount int) { s.Events.Record(events.ShippedByte, byteCount) }}
	if err := s.Peers.FetchFiles(ctx, receiver, options, nodeID); err != nil {
		return nil, err
	}
	return receiver.OpenPartitions(manifest.Partitions)
}

// ReadStoredReplica serves Config.FetchStoredReplica. A shard with ID zero stands for any with its start.
func (s *Set) ReadStoredReplica(shard *pb.ShardDescriptor) (*pb.StoredReplica, error) {
	r := s.FindReplica(shard.GetStart())
	if r == nil || !bytes.Equal(r.GetShard().Start, shard.GetStart()) || (shard.GetId() != 0 && shard.Id != r.ID.Group) {
		return nil, pb.ErrWrongStore
	}
	stored, err := r.Storage.ReadStoredReplica()
	if stored.GetCheckpoint().GetState().GetAppliedIndex() < r.GetState().AppliedIndex {
		// The caller may need a later membership, or the end of a pending split.
		r.Storage.RequestCheckpoint()
	}
	return stored, s.Engine.CheckError(err)
}

// openImportedRuns returns the runs of the current entry, which the caller must release. It fails
// with multiraft.ErrStopped if the replica restarts from the checkpoint of a peer instead.
func (a *applier) openImportedRuns(list *pb.RunList) (table.Runs, error) {
	receiver := transfer.NewReceiver(a.set.ctx, a.set.Engine.Directory, 0)
	defer receiver.Close()
	manifest := storage.DecodeRuns(list)
	if receiver.SelectFiles(manifest.Files); receiver.HasAllFiles() {
		partitions, err := receiver.OpenPartitions(manifest.Partitions)
		return partitions.ListRuns(), err
	}
	if a.set.isReplaying {
		return nil, fmt.Errorf("%w, which imports files of other stores", errEndOfReplay)
	}
	// The fetch may take any time, and a checkpoint that waited for it would hold a flush slot of the store.
	a.publishPreviousEntries()
	a.applyMutex.Unlock()
	defer a.applyMutex.Lock()
	return a.fetchImportedRuns(receiver, list)
}

func (a *applier) fetchImportedRuns(receiver *transfer.Receiver, list *pb.RunList) (table.Runs, error) {
	ctx, cancel := context.WithCancel(a.set.ctx)
	defer cancel()
	go func() {
		select {
		case <-a.Group.Stopping():
			cancel()
		case <-ctx.Done():
		}
	}()
	checkpointReceiver := transfer.NewReceiver(a.set.ctx, a.set.Engine.Directory, 0)
	defer checkpointReceiver.Close()
	warningTime := time.Now().Add(fetchWarningInterval)
	for backoff := (rpc.Backoff{Initial: 50 * time.Millisecond, Max: 2 * time.Second}); ; {
		for _, nodeID := range a.listPeers() {
			partitions, err := a.set.FetchRuns(ctx, receiver, list, nodeID)
			if errors.Is(err, transfer.ErrFileNotFound) {
				err = a.restartFromPeer(ctx, checkpointReceiver, nodeID)
			}
			if err == nil || (ctx.Err() == nil && !errors.Is(err, table.ErrIncompleteTransfer) && !errors.Is(err, diskspace.ErrNoSpace)) {
				return partitions.ListRuns(), err
			}
			if time.Now().After(warningTime) {
				warningTime = time.Now().Add(fetchWarningInterval)
				a.set.Logger.Warn("the replica waits for the files of an import; start the shard's other stores with their current directories, or add disk space",
					"shard", a.ID.Group, "index", a.state.AppliedIndex, "error", err)
			}
		}
		if backoff.Wait(ctx) != nil {
			return nil, multiraft.ErrStopped
		}
	}
}

// listPeers returns the leader first. It may have joined after the applied membership.
func (a *applier) listPeers() []uint64 {
	nodeIDs := []uint64{a.Group.GetLeaderNodeID()}
	for _, member := range a.state.Shard.Membership.Members {
		if member.NodeId != nodeIDs[0] {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	return slices.DeleteFunc(nodeIDs, func(nodeID uint64) bool { return nodeID == 0 || nodeID == a.set.NodeID })
}

// restartFromPeer fetches the stored replica of nodeID, installs it in the background, and returns
// multiraft.ErrStopped. Unlike a snapshot it keeps a log that reaches the checkpoint, and so each
// entry that this replica has acknowledged.
func (a *applier) restartFromPeer(ctx context.Context, receiver *transfer.Receiver, nodeID uint64) error {
	s, r := a.set, a.Replica
	stored, err := s.FetchStoredReplica(ctx, nodeID, a.state.Shard)
	if index := stored.GetCheckpoint().GetState().GetAppliedIndex(); err == nil && index < a.state.AppliedIndex {
		err = fmt.Errorf("the peer has stored only index %d", index)
	} else if err == nil {
		_, err = s.listReplacedByRestart(r, stored.Checkpoint.State)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", table.ErrIncompleteTransfer, err)
	}
	runs, err := s.FetchRuns(ctx, receiver, stored.Runs, nodeID)
	if err != nil {
		return err
	}
	right, err := s.fetchSplitOffReplica(ctx, stored.Checkpoint.State)
	if err != nil {
		runs.Release()
		return err
	}
	s.Tasks.Go(func() {
		defer runs.Release()
		defer right.Runs.Release()
		_ = s.Engine.CheckError(s.WithLifecycle(s.ctx.Done(), func() error {
			return s.restartReplica(r, Image{stored.Checkpoint, runs}, right)
		}))
	})
	return multiraft.ErrStopped
}

// listReplacedByRestart is listReplaced for a replica that cannot apply its log up to a pending split.
func (s *Set) listReplacedByRestart(r *Replica, state *pb.ShardState) ([]*Replica, error) {
	state = state.CloneVT()
	state.PendingSplit = nil
	return s.listReplaced(r.ID, state)
}

// restartReplica starts r again from image, or from its own checkpoint if that can no longer be
// installed. right is from fetchSplitOffReplica. The caller holds the lifecycle lock.
func (s *Set) restartReplica(r *Replica, image, right Image) error {
	if s.FindShardReplica(r.GetShard()) != r {
		return nil
	}
	var images []Image
	replaced, err := s.listReplacedByRestart(r, image.Checkpoint.State)
	if err == nil {
		replaced, images, err = s.includeSplitOffReplica(replaced, image, right)
	}
	if s.stopReplica(r); err != nil {
		return s.startReplica(r.ID.Group, false)
	}
	return s.storeReplacement(replaced, r.ID, images)
}
