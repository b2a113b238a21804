package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// shardView is a consistent copy of a replica, as if no lock record were deferred.
type shardView struct {
	*pebble.Snapshot
	store *store
	state *pb.ShardState
	// lockEntries has all lock records, in engine order.
	lockEntries []*pb.KeyValue
}

func (r *replica) openView() (view *shardView, err error) {
	if err := r.buffer.Drain(0); err != nil {
		return nil, err
	}
	view = &shardView{Snapshot: r.store.engine.NewSnapshot(), store: r.store}
	if err := view.loadLocks(r); err != nil {
		return nil, errors.Join(err, view.Close())
	}
	return view, nil
}

func (v *shardView) loadLocks(r *replica) (err error) {
	if v.state, err = readShardState(v, r.id.Group, false); err != nil {
		return err
	}
	deferred, err := r.readDeferredLocks(v.state)
	if err != nil {
		return err
	}
	v.state.DeferredLockIndexes = nil
	for lock := range deferred {
		v.lockEntries = append(v.lockEntries, &pb.KeyValue{Key: lock.EncodeKey(), Value: pb.MustMarshal(lock.GetRecord())})
	}
	err = mvcc.VisitKeys(v, mvcc.KeyspaceLocks.GetSpan(v.state.Shard.Start, v.state.Shard.End), func(key, value []byte) error {
		v.lockEntries = append(v.lockEntries, &pb.KeyValue{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		return nil
	})
	slices.SortFunc(v.lockEntries, func(first, second *pb.KeyValue) int { return bytes.Compare(first.Key, second.Key) })
	return err
}

// visitEntries visits every engine key of the shard's rows, each keyspace in order.
func (v *shardView) visitEntries(visit func(key, value []byte) error) error {
	for _, entry := range v.lockEntries {
		if err := visit(entry.Key, entry.Value); err != nil {
			return err
		}
	}
	for _, keyspace := range []mvcc.Keyspace{mvcc.KeyspaceData, mvcc.KeyspaceNotifications} {
		var visitError error
		err := mvcc.VisitKeys(v, keyspace.GetSpan(v.state.Shard.Start, v.state.Shard.End), func(key, value []byte) error {
			visitError = visit(key, value)
			return visitError
		})
		if err != nil {
			if visitError == nil {
				return v.store.checkEngineError(err)
			}
			return err
		}
	}
	return nil
}
