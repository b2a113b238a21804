package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/internal/diskspace"
	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

const maxConcurrentSnapshots = 4

// snapshotSink stores the chunks of a snapshotSource. One edit of the catalog then puts
// them in place of whatever the store held for those rows.
type snapshotSink struct {
	store *store
	id    raftlog.ID
	// checkpoint has the state of the header, until the sender's final one arrives.
	checkpoint  *pb.Checkpoint
	staging     *staging
	resumeToken []byte
	// fileIndex and runList collect the parts in which they arrive.
	fileIndex []byte
	runList   pb.RunList
}

// ReceiveSnapshot implements multiraft.Owner.
func (s *store) ReceiveSnapshot(header *pb.SnapshotHeader) (multiraft.SnapshotSink, error) {
	sink := &snapshotSink{store: s, checkpoint: &pb.Checkpoint{State: &pb.ShardState{}}}
	sink.id, _ = multiraft.GetSnapshotTarget(header)
	if err := sink.checkpoint.State.UnmarshalVT(header.State); err != nil {
		return nil, err
	}
	if !s.hasReplayed() {
		return nil, errors.New("store is replaying its log")
	}
	if _, err := sink.listReplaced(); err != nil {
		return nil, err
	}
	select {
	case s.snapshotSlots <- struct{}{}:
	default:
		return nil, errors.New("store is receiving too many snapshots")
	}
	if err := sink.beginStaging(header.FromNodeId, header.BulkBytes); err != nil {
		sink.Close()
		return nil, err
	}
	return sink, nil
}

func (sink *snapshotSink) beginStaging(fromNodeID uint64, bulkBytes int64) (err error) {
	s, origin := sink.store, lsm.Origin{TreeID: sink.id.Group, NodeID: fromNodeID}
	canResume := func(nodeID uint64) bool {
		return sink.checkpoint.State.Shard.Membership.FindNode(nodeID) != nil && !s.IsLost(nodeID)
	}
	var missingBytes int64
	if sink.staging, missingBytes, err = s.staged.begin(origin, bulkBytes, s.directory.NewReceiver(s.ctx), canResume); err != nil {
		return err
	}
	if err := s.Disk.CheckSpace(diskspace.Snapshot, missingBytes); err != nil {
		sink.staging.discard()
		sink.destroyCopyWithoutSpace(bulkBytes)
		return err
	}
	return sink.useReceiver(0, func(receiver *lsm.Receiver) error {
		sink.resumeToken = pb.MustMarshal(encodeInventory(receiver.BeginTransfer(origin)))
		return nil
	})
}

// destroyCopyWithoutSpace deletes the replica that the snapshot would replace, if the disk
// holds only one of the two. The sender's log no longer reaches that replica, so a majority
// has committed more than it has. The restart record keeps the bounds of its promises.
func (sink *snapshotSink) destroyCopyWithoutSpace(bulkBytes int64) {
	s := sink.store
	lackingBytes := bulkBytes - s.Disk.GetSpareBytes(diskspace.Snapshot)
	if r := s.findShardReplica(sink.checkpoint.State.Shard); r != nil && lackingBytes > 0 && lackingBytes <= r.tree.GetStatus().DiskBytes {
		s.destroyReplicaAndLog(r, 0, nil, func() bool { return s.findAbsorber(r) == nil && !r.isSalvageSource.Load() }, s.host.DiscardLog)
	}
}

// GetResumeToken implements multiraft.ResumableSink.
func (sink *snapshotSink) GetResumeToken() []byte { return sink.resumeToken }

// useReceiver gives the space back at once if it has run out.
func (sink *snapshotSink) useReceiver(byteCount int, use func(*lsm.Receiver) error) error {
	err := sink.staging.useReceiver(byteCount, use)
	if errors.Is(err, diskspace.ErrNoSpace) {
		sink.staging.discard()
	}
	return err
}

// listReplaced returns the local replicas that the snapshot overlaps, or an error
// if one of them must stay. Such a replica has yet to apply a split or a merge,
// and destroying it would lose entries that it has acknowledged.
func (sink *snapshotSink) listReplaced() ([]*replica, error) {
	s, shard := sink.store, sink.checkpoint.State.Shard
	if shard.Membership.FindNode(s.GetID()).GetReplicaId() != sink.id.Replica || s.IsRemoved(sink.id) {
		return nil, fmt.Errorf("replica %d of shard %d has been removed", sink.id.Replica, shard.Id)
	}
	if s.catalog.hasReplica(shard.Id) && s.findShardReplica(shard) == nil {
		return nil, fmt.Errorf("snapshot of shard %d has the ID of a replica with other rows", shard.Id)
	}
	replaced := slices.DeleteFunc(s.listReplicas(), func(r *replica) bool {
		return bytes.Compare(r.getShard().End, shard.Start) <= 0 || bytes.Compare(r.getShard().Start, shard.End) >= 0
	})
	for _, r := range replaced {
		isOlderCopy := r.id.Group == sink.id.Group && r.id.Replica <= sink.id.Replica
		if r.id == sink.id {
			if err := r.requireSplitApplied(sink.checkpoint.State.PendingSplit); err != nil {
				return nil, err
			}
		}
		absorber := s.findAbsorber(r)
		if !isOlderCopy && (!isMergedAway(r.getShard(), shard) || (absorber != nil && !slices.Contains(replaced, absorber))) {
			return nil, fmt.Errorf("snapshot of shard %d overlaps replica %d of shard %d", shard.Id, r.id.Replica, r.id.Group)
		}
		if s.CheckLostWrites() != nil && bytes.Compare(r.getShard().End, shard.End) > 0 && !s.mayDropRows(r) {
			return nil, fmt.Errorf("snapshot of shard %d lacks rows of which replica %d of shard %d may be the last copy", shard.Id, r.id.Replica, r.id.Group)
		}
	}
	return replaced, nil
}

// WriteChunk implements multiraft.SnapshotSink.
func (sink *snapshotSink) WriteChunk(data []byte) error {
	var chunk pb.ShardChunk
	if err := chunk.UnmarshalVTUnsafe(data); err != nil {
		return err
	}
	return sink.useReceiver(len(data), func(receiver *lsm.Receiver) (err error) {
		switch content := chunk.Content.(type) {
		case nil:
			sink.staging.recordProgress()
		case *pb.ShardChunk_NeededFiles:
			err = receiver.SelectFiles(content.NeededFiles.Sections)
		case *pb.ShardChunk_FileIndex:
			sink.fileIndex = append(sink.fileIndex, content.FileIndex...)
		case *pb.ShardChunk_FileStart:
			start := content.FileStart
			sink.fileIndex, err = nil, receiver.StartFile(lsm.FileHeader{Number: start.FileNumber, Sections: start.Sections, FileIndex: append(sink.fileIndex, start.FileIndex...)})
		case *pb.ShardChunk_ResumedFile:
			err = receiver.ResumeFile(content.ResumedFile.FileNumber, content.ResumedFile.Digest)
		case *pb.ShardChunk_Sections:
			err = receiver.WriteSections(content.Sections)
			sink.staging.recordProgress()
		case *pb.ShardChunk_FileEnd:
			err = receiver.FinishFile(content.FileEnd.Digest)
		case *pb.ShardChunk_Runs:
			sink.runList.Runs = append(sink.runList.Runs, content.Runs.CloneVT().Runs...)
		case *pb.ShardChunk_Checkpoint:
			final := content.Checkpoint.CloneVT()
			lower, _ := getDataSpan(final.State.Shard)
			sink.checkpoint.State, err = final.State, receiver.OpenPartitions(decodeRuns(&sink.runList), lower)
		case *pb.ShardChunk_Entries:
			return sink.addEntries(receiver, content.Entries)
		}
		return sink.store.checkEngineError(err)
	})
}

func (sink *snapshotSink) addEntries(receiver *lsm.Receiver, chunk []byte) error {
	for len(chunk) > 0 {
		key, value, rest, err := cutEntry(chunk)
		if err != nil {
			return err
		}
		switch {
		case string(key) == lockEntryKey:
			record := &pb.LockRecord{}
			sink.checkpoint.Locks, err = append(sink.checkpoint.Locks, record), record.UnmarshalVT(value)
		case mvcc.Keyspace(key[0]) == mvcc.KeyspaceNotifications:
			sink.checkpoint.NotificationKeys = append(sink.checkpoint.NotificationKeys, bytes.Clone(key))
		default:
			err = sink.store.checkEngineError(receiver.AddEntry(key, value))
		}
		if err != nil {
			return err
		}
		chunk = rest
	}
	return nil
}

// Install implements multiraft.SnapshotSink.
func (sink *snapshotSink) Install() error {
	err := sink.useReceiver(0, sink.installPartitions)
	if err == nil {
		sink.staging.discard()
	}
	return err
}

func (sink *snapshotSink) installPartitions(receiver *lsm.Receiver) error {
	s := sink.store
	_, upper := getDataSpan(sink.checkpoint.State.Shard)
	runs, err := receiver.Finish(upper)
	if err != nil {
		return s.checkEngineError(err)
	}
	defer runs.Release()
	return s.withLifecycle(s.ctx.Done(), func() error {
		replaced, err := sink.listReplaced()
		if err != nil {
			return err
		}
		return s.checkEngineError(sink.replaceReplicas(replaced, runs))
	})
}

func (sink *snapshotSink) replaceReplicas(replaced []*replica, runs lsm.Partitions) error {
	s := sink.store
	if index := slices.IndexFunc(replaced, func(r *replica) bool { return r.id == sink.id }); index >= 0 {
		s.stopReplica(replaced[index])
		// The log may have caught up during the transfer. Resetting it would then
		// drop entries that the replica has acknowledged.
		if s.host.HasPosition(sink.id, multiraft.GetAppliedPosition(sink.checkpoint.State)) {
			return s.startReplica(sink.id.Group, false)
		}
	}
	if err := s.declareReplicaIfNew(sink.checkpoint.State.Shard); err != nil {
		return err
	}
	edit := &catalogEdit{}
	var removedLogs []raftlog.ID
	for _, r := range replaced {
		if r.id == sink.id {
			continue
		}
		s.stopReplica(r)
		tombstone := uint64(allReplicas)
		if r.id.Group == sink.id.Group {
			tombstone = r.id.Replica
		}
		edit.removeReplica(r.id.Group, s.recordTombstone(r.id.Group, tombstone, nil))
		removedLogs = append(removedLogs, r.id)
	}
	if err := s.catalog.commit(edit.putReplica(sink.checkpoint, runs)); err != nil {
		return err
	}
	if err := s.removeLogs(removedLogs...); err != nil {
		return err
	}
	s.events.record(eventSnapshot, 1)
	return s.startReplica(sink.id.Group, false)
}

// Close implements multiraft.SnapshotSink.
func (sink *snapshotSink) Close() {
	if sink.staging != nil {
		sink.staging.suspend()
	}
	<-sink.store.snapshotSlots
}
