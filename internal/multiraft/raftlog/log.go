// Package raftlog stores the Raft logs of all groups of a node in one durable
// log, so that one fsync serves them all.
package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Key kinds. A key is (group, replica, kind, index).
const (
	kindBase = iota
	kindHardState
	kindEntry
	kindEnd
)

// Log is the shared log of a node, stored in a Pebble instance of its own.
type Log struct {
	db      *pebble.DB
	failure error

	mutex  sync.RWMutex
	groups map[ID]*group
	cache  entryCache
}

// quietLogger drops Pebble's informational messages.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// Open recovers the log in directory, or creates an empty one.
func Open(fs vfs.FS, directory string) (*Log, error) {
	options := &pebble.Options{
		FS:                          fs,
		FormatMajorVersion:          pebble.FormatNewest,
		MemTableSize:                64 << 20,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       8,
		L0StopWritesThreshold:       1000,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 4 },
		Logger:                      quietLogger{pebble.DefaultLogger},
	}
	for i := range options.Levels {
		options.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	db, err := pebble.Open(directory, options)
	if err != nil {
		return nil, err
	}
	l := &Log{db: db, groups: map[ID]*group{}, cache: entryCache{capacityBytes: 64 << 20}}
	if err := l.loadGroups(); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return l, nil
}

func (l *Log) loadGroups() error {
	iterator, err := l.db.NewIter(nil)
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		key, value := iterator.Key(), iterator.Value()
		g := l.ensureGroup(ID{getWord(key, 0), getWord(key, 1)})
		switch getWord(key, 2) {
		case kindBase:
			g.reset(Position{getWord(value, 0), getWord(value, 1)})
		case kindHardState:
			g.HardState = HardState{getWord(value, 0), getWord(value, 1), getWord(value, 2)}
		case kindEntry:
			g.extend(Position{getWord(value, 0), getWord(key, 3)}, 1)
		}
	}
	return iterator.Close()
}

func (l *Log) ensureGroup(id ID) *group {
	if l.groups[id] == nil {
		l.groups[id] = &group{}
	}
	return l.groups[id]
}

func getWord(data []byte, index int) uint64 { return binary.BigEndian.Uint64(data[8*index:]) }

func appendWords(data []byte, words ...uint64) []byte {
	for _, word := range words {
		data = binary.BigEndian.AppendUint64(data, word)
	}
	return data
}

func encodeKey(id ID, kind, index uint64) []byte {
	return appendWords(make([]byte, 0, 32), id.Group, id.Replica, kind, index)
}

// Write applies updates atomically, and durably if sync is set. One caller at a
// time may call it. After an error, every later call returns that error.
func (l *Log) Write(updates []Update, sync bool) error {
	if l.failure != nil {
		return l.failure
	}
	batch := l.db.NewBatch()
	l.mutex.Lock()
	for i := range updates {
		if l.failure == nil {
			l.failure = l.applyUpdate(batch, &updates[i])
		}
	}
	l.mutex.Unlock()
	if l.failure == nil {
		l.failure = batch.Commit(&pebble.WriteOptions{Sync: sync})
	}
	l.failure = errors.Join(l.failure, batch.Close())
	return l.failure
}

func (l *Log) applyUpdate(batch *pebble.Batch, update *Update) error {
	id := update.ID
	var bounds indexRange
	if g := l.groups[id]; g != nil {
		bounds = indexRange{g.Base.Index, g.Last.Index}
	}
	_, err := bounds.advance(update)
	if err != nil {
		return err
	}
	deleteEntries := func(low, high uint64) {
		err = errors.Join(err, batch.DeleteRange(encodeKey(id, kindEntry, low), encodeKey(id, kindEntry, high), nil))
	}
	setWords := func(kind uint64, words ...uint64) {
		err = errors.Join(err, batch.Set(encodeKey(id, kind, 0), appendWords(nil, words...), nil))
	}
	if update.Remove {
		delete(l.groups, id)
		err = batch.DeleteRange(encodeKey(id, kindBase, 0), encodeKey(id, kindEnd, 0), nil)
	}
	if base := update.Reset; base != nil {
		l.ensureGroup(id).reset(*base)
		deleteEntries(0, math.MaxUint64)
		setWords(kindBase, base.Term, base.Index)
	}
	if len(update.Entries) > 0 {
		g := l.ensureGroup(id)
		if first := update.Entries[0].GetIndex(); first <= g.Last.Index {
			g.discardAfter(first - 1)
			deleteEntries(first, math.MaxUint64)
		}
		for _, entry := range update.Entries {
			g.extend(Position{entry.GetTerm(), entry.GetIndex()}, 1)
			operation := batch.SetDeferred(32, 9+len(entry.Data))
			appendWords(operation.Key[:0], id.Group, id.Replica, kindEntry, entry.GetIndex())
			appendWords(operation.Value[:0], entry.GetTerm())
			operation.Value[8] = byte(entry.GetType())
			copy(operation.Value[9:], entry.Data)
			err = errors.Join(err, operation.Finish())
		}
		l.cache.insert(g, update.Entries)
	}
	if state := update.HardState; state != nil {
		l.ensureGroup(id).HardState = *state
		setWords(kindHardState, state.Term, state.Vote, state.Commit)
	}
	if g := l.groups[id]; g != nil && min(update.TruncateThrough, g.Last.Index) > g.Base.Index {
		first := g.Base.Index + 1
		g.discardThrough(update.TruncateThrough)
		deleteEntries(first, g.Base.Index+1)
		setWords(kindBase, g.Base.Term, g.Base.Index)
	}
	return err
}

// GetState returns the state of the log id and whether that log exists.
func (l *Log) GetState(id ID) (State, bool) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if g := l.groups[id]; g != nil {
		return g.State, true
	}
	return State{}, false
}

// GetTerm returns the term at index, raft.ErrCompacted below Base.Index, or
// raft.ErrUnavailable above Last.Index or for a missing log.
func (l *Log) GetTerm(id ID, index uint64) (uint64, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	g := l.groups[id]
	if g == nil || index > g.Last.Index {
		return 0, raft.ErrUnavailable
	}
	if index < g.Base.Index {
		return 0, raft.ErrCompacted
	}
	return g.getTerm(index), nil
}

// GetEntries has the contract of raft.Storage.Entries.
func (l *Log) GetEntries(id ID, low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	l.mutex.RLock()
	g := l.groups[id]
	if g != nil && low <= g.Base.Index {
		l.mutex.RUnlock()
		return nil, raft.ErrCompacted
	}
	if g == nil || high > g.Last.Index+1 {
		l.mutex.RUnlock()
		return nil, raft.ErrUnavailable
	}
	firstCached := g.getFirstCachedIndex()
	cached := entryCollector{maxBytes: maxBytes}
	for index := max(low, firstCached); index < high && cached.add(g.cached[index-firstCached]); {
		index++
	}
	if low >= min(high, firstCached) {
		l.mutex.RUnlock()
		return cached.entries, nil
	}
	iterator, err := l.db.NewIter(&pebble.IterOptions{
		LowerBound: encodeKey(id, kindEntry, low),
		UpperBound: encodeKey(id, kindEntry, min(high, firstCached)),
	})
	l.mutex.RUnlock()
	if err != nil {
		return nil, err
	}
	result := entryCollector{maxBytes: maxBytes}
	for valid := iterator.First(); valid; {
		value := iterator.Value()
		valid = result.add(&raftpb.Entry{
			Term: new(getWord(value, 0)), Index: new(getWord(iterator.Key(), 3)),
			Type: new(raftpb.EntryType(value[8])), Data: slices.Clone(value[9:]),
		}) && iterator.Next()
	}
	if err := iterator.Close(); err != nil {
		return nil, fmt.Errorf("read log %v from index %d: %w", id, low, err)
	}
	if len(result.entries) == 0 {
		return nil, raft.ErrUnavailable
	}
	for _, entry := range cached.entries {
		if entry.GetIndex() != low+uint64(len(result.entries)) || !result.add(entry) {
			break
		}
	}
	return result.entries, nil
}

// ListIDs returns the IDs of all logs, in no particular order.
func (l *Log) ListIDs() []ID {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return slices.Collect(maps.Keys(l.groups))
}

// Close makes all writes durable and releases the directory.
func (l *Log) Close() error { return l.db.Close() }
