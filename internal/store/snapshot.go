package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

const maxConcurrentSnapshots = 4

// OpenSnapshot implements multiraft.StateMachine. A chunk is a sequence of
// the entries of a shardView, each prefixed by its lengths.
func (r *replica) OpenSnapshot() (*multiraft.Snapshot, error) {
	view, err := r.openView()
	if err != nil {
		return nil, err
	}
	writeChunks := func(send func([]byte) error) error {
		var chunk []byte
		err := view.visitEntries(func(key, value []byte) (err error) {
			if chunk = appendEntry(chunk, key, value); len(chunk) >= multiraft.SnapshotChunkBytes {
				chunk, err = chunk[:0], send(chunk)
			}
			return err
		})
		if err != nil {
			return err
		}
		return send(chunk)
	}
	return &multiraft.Snapshot{Applied: multiraft.GetAppliedPosition(view.State), State: pb.MustMarshal(view.State), WriteChunks: writeChunks, Close: view.Close}, nil
}

func appendEntry(chunk, key, value []byte) []byte {
	chunk = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(chunk, uint32(len(key))), uint32(len(value)))
	return append(append(chunk, key...), value...)
}

func cutEntry(chunk []byte) (key, value, rest []byte, err error) {
	if len(chunk) >= 8 {
		keyLength, valueLength := int(binary.BigEndian.Uint32(chunk)), int(binary.BigEndian.Uint32(chunk[4:]))
		if chunk = chunk[8:]; keyLength > 0 && keyLength+valueLength <= len(chunk) {
			return chunk[:keyLength], chunk[keyLength:][:valueLength], chunk[keyLength+valueLength:], nil
		}
	}
	return nil, nil, nil, errors.New("snapshot chunk is malformed")
}

// snapshotSink writes a snapshot as one run, which one edit of the catalog then
// puts in place of whatever the store held for those rows.
type snapshotSink struct {
	store      *store
	id         raftlog.ID
	checkpoint *pb.Checkpoint
	// writer is nil once it has been finished.
	writer *lsm.FileWriter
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
	sink.writer = s.directory.CreateFile(s.ctx, sink.checkpoint.State.SafePoint)
	return sink, nil
}

// listReplaced returns the local replicas that the snapshot overlaps, or an error
// if one of them must stay. Such a replica has yet to apply a split or a merge,
// and destroying it would lose entries that it has acknowledged.
func (sink *snapshotSink) listReplaced() ([]*replica, error) {
	s, shard := sink.store, sink.checkpoint.State.Shard
	if shard.Membership.FindNode(s.GetID()).GetReplicaId() != sink.id.Replica || s.IsRemoved(sink.id) {
		return nil, fmt.Errorf("replica %d of shard %d has been removed", sink.id.Replica, shard.Id)
	}
	replaced := slices.DeleteFunc(s.listReplicas(), func(r *replica) bool {
		return bytes.Compare(r.getShard().End, shard.Start) <= 0 || bytes.Compare(r.getShard().Start, shard.End) >= 0
	})
	for _, r := range replaced {
		isOlderCopy := r.id.Group == sink.id.Group && r.id.Replica <= sink.id.Replica
		absorber := s.findAbsorber(r)
		if !isOlderCopy && (!isMergedAway(r.getShard(), shard) || (absorber != nil && !slices.Contains(replaced, absorber))) {
			return nil, fmt.Errorf("snapshot of shard %d overlaps replica %d of shard %d", shard.Id, r.id.Replica, r.id.Group)
		}
	}
	return replaced, nil
}

// WriteChunk implements multiraft.SnapshotSink.
func (sink *snapshotSink) WriteChunk(chunk []byte) error {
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
			err = sink.store.checkEngineError(sink.writer.Add(key, value))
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
	s := sink.store
	runs, err := sink.writer.Finish(getDataSpan(sink.checkpoint.State.Shard))
	sink.writer = nil
	if err != nil {
		return s.checkEngineError(err)
	}
	defer runs.Release()
	return s.withLifecycle(s.ctx.Done(), func() error {
		replaced, err := sink.listReplaced()
		if err != nil {
			return err
		}
		return s.checkEngineError(sink.replaceReplicas(replaced, lsm.Partitions{{Runs: runs}}[:len(runs)]))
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
	if sink.writer != nil {
		sink.writer.Abort()
	}
	<-sink.store.snapshotSlots
}
