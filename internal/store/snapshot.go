package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	stagingDirectoryName   = "staging"
	maxConcurrentSnapshots = 4
)

// OpenSnapshot implements multiraft.StateMachine. A chunk is a sequence of
// engine keys and values, each prefixed by its length.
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
	return &multiraft.Snapshot{Applied: getAppliedPosition(view.state), State: pb.MustMarshal(view.state), WriteChunks: writeChunks, Close: func() { _ = view.Close() }}, nil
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

// snapshotSink stages a snapshot in table files, which one atomic ingestion then
// puts in place of whatever the store held for those rows.
type snapshotSink struct {
	store *store
	id    raftlog.ID
	state *pb.ShardState
	// tables has the open table of each of mvcc.RowKeyspaces.
	tables map[mvcc.Keyspace]*sstable.Writer
	paths  []string
}

// ReceiveSnapshot implements multiraft.Owner.
func (s *store) ReceiveSnapshot(header *pb.SnapshotHeader) (multiraft.SnapshotSink, error) {
	sink := &snapshotSink{store: s, state: &pb.ShardState{}, tables: map[mvcc.Keyspace]*sstable.Writer{}}
	sink.id, _ = multiraft.GetSnapshotTarget(header)
	if err := sink.state.UnmarshalVT(header.State); err != nil {
		return nil, err
	}
	select {
	case <-s.replayed:
	default:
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
	for _, keyspace := range mvcc.RowKeyspaces {
		table, err := sink.createClearingTable(keyspace, sink.state.Shard.Start, sink.state.Shard.End)
		if err != nil {
			sink.Close()
			return nil, s.checkEngineError(err)
		}
		sink.tables[keyspace] = table
	}
	return sink, nil
}

// listReplaced returns the local replicas that the snapshot overlaps, or an error
// if one of them must stay. Such a replica has yet to apply a split or a merge,
// and destroying it would lose entries that it has acknowledged.
func (sink *snapshotSink) listReplaced() ([]*replica, error) {
	s, shard := sink.store, sink.state.Shard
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

func (sink *snapshotSink) createTable() (*sstable.Writer, error) {
	s := sink.store
	directory := s.GetPath(stagingDirectoryName)
	if err := s.FS.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	path := s.FS.PathJoin(directory, fmt.Sprintf("%016x.sst", rand.Uint64()))
	file, err := s.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	sink.paths = append(sink.paths, path)
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.newEngineOptions().MakeWriterOptions(0, s.engine.TableFormat())), nil
}

// createClearingTable returns a table that deletes the older keys of some rows.
func (sink *snapshotSink) createClearingTable(keyspace mvcc.Keyspace, start, end []byte) (*sstable.Writer, error) {
	table, err := sink.createTable()
	if err != nil {
		return nil, err
	}
	return table, table.DeleteRange(keyspace.GetBound(start), keyspace.GetBound(end))
}

// WriteChunk implements multiraft.SnapshotSink.
func (sink *snapshotSink) WriteChunk(chunk []byte) error {
	for len(chunk) > 0 {
		key, value, rest, err := cutEntry(chunk)
		if err != nil {
			return err
		}
		if err := sink.tables[mvcc.Keyspace(key[0])].Set(key, value); err != nil {
			return sink.store.checkEngineError(err)
		}
		chunk = rest
	}
	return nil
}

// Install implements multiraft.SnapshotSink.
func (sink *snapshotSink) Install() error {
	s := sink.store
	if err := sink.closeTables(); err != nil {
		return s.checkEngineError(err)
	}
	return s.withLifecycle(s.ctx.Done(), func() error {
		replaced, err := sink.listReplaced()
		if err != nil {
			return err
		}
		return s.checkEngineError(sink.replaceReplicas(replaced))
	})
}

func (sink *snapshotSink) replaceReplicas(replaced []*replica) error {
	s := sink.store
	var standing multiraft.Standing
	if index := slices.IndexFunc(replaced, func(r *replica) bool { return r.id == sink.id }); index >= 0 {
		standing = s.stopReplica(replaced[index])
		// The log may have caught up during the transfer. Resetting it would then
		// drop entries that the replica has acknowledged.
		if s.host.HasPosition(sink.id, getAppliedPosition(sink.state)) {
			return s.startReplica(sink.id.Group, standing, false)
		}
	}
	// A nil value deletes its key.
	shardEntries := map[string][]byte{}
	var removedLogs []raftlog.ID
	clearedEnd := sink.state.Shard.End
	for _, r := range replaced {
		clearedEnd = slices.MaxFunc([][]byte{clearedEnd, r.getShard().End}, bytes.Compare)
		if r.id == sink.id {
			continue
		}
		s.stopReplica(r)
		tombstone := uint64(allReplicas)
		if r.id.Group == sink.id.Group {
			tombstone = r.id.Replica
		}
		key, value := s.recordTombstone(r.id.Group, tombstone, nil)
		shardEntries[string(key)], shardEntries[string(encodeShardKey(keyspaceState, r.id.Group))] = value, nil
		removedLogs = append(removedLogs, r.id)
	}
	shardEntries[string(encodeShardKey(keyspaceState, sink.id.Group))] = pb.MustMarshal(sink.state)
	if err := sink.stageRemainder(clearedEnd, shardEntries); err != nil {
		return err
	}
	// The ingestion is durable at once, and must not overtake earlier batches.
	if err := s.flushEngine(); err != nil {
		return err
	}
	if err := s.engine.Ingest(s.ctx, sink.paths); err != nil {
		return err
	}
	if err := s.removeLogs(removedLogs...); err != nil {
		return err
	}
	s.events.record(eventSnapshot, 1)
	return s.startReplica(sink.id.Group, standing, false)
}

// stageRemainder adds the tables that clear the rows of replaced replicas beyond
// the snapshot's end, and that write the shard states and tombstones.
func (sink *snapshotSink) stageRemainder(clearedEnd []byte, shardEntries map[string][]byte) error {
	if start := sink.state.Shard.End; !bytes.Equal(start, clearedEnd) {
		for _, keyspace := range mvcc.RowKeyspaces {
			table, err := sink.createClearingTable(keyspace, start, clearedEnd)
			if err != nil {
				return err
			}
			if err := table.Close(); err != nil {
				return err
			}
		}
	}
	table, err := sink.createTable()
	if err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(shardEntries)) {
		if value := shardEntries[key]; value == nil {
			err = errors.Join(err, table.Delete([]byte(key)))
		} else {
			err = errors.Join(err, table.Set([]byte(key), value))
		}
	}
	return errors.Join(err, table.Close())
}

func (sink *snapshotSink) closeTables() (err error) {
	for _, table := range sink.tables {
		err = errors.Join(err, table.Close())
	}
	clear(sink.tables)
	return err
}

// Close implements multiraft.SnapshotSink.
func (sink *snapshotSink) Close() {
	_ = sink.closeTables()
	for _, path := range sink.paths {
		// An ingested table is gone already, and a restart removes any other.
		_ = sink.store.FS.Remove(path)
	}
	<-sink.store.snapshotSlots
}
