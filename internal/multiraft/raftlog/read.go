package raftlog

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// GetState returns the state of the log id and whether that log exists.
func (l *Log) GetState(id ID) (State, bool) {
	l.indexMutex.RLock()
	defer l.indexMutex.RUnlock()
	if g := l.index.groups[id]; g != nil {
		return g.State, true
	}
	return State{}, false
}

// GetTerm returns the term at index, from memory. Base.Index is valid. It
// returns raft.ErrCompacted below Base.Index, and raft.ErrUnavailable above
// Last.Index or if the log does not exist.
func (l *Log) GetTerm(id ID, index uint64) (uint64, error) {
	l.indexMutex.RLock()
	defer l.indexMutex.RUnlock()
	g := l.index.groups[id]
	if g == nil || index > g.Last.Index {
		return 0, raft.ErrUnavailable
	}
	if index < g.Base.Index {
		return 0, raft.ErrCompacted
	}
	return g.getTerm(index), nil
}

// FindIndexBefore returns the last index of the log id that was written at least byteCount
// bytes before the start of the last segment, or zero.
func (l *Log) FindIndexBefore(id ID, byteCount int64) uint64 {
	l.segmentMutex.RLock()
	defer l.segmentMutex.RUnlock()
	var number uint32
	var offset int64
	for index := len(l.segments) - 1; index > 0 && number == 0; index-- {
		if length := int64(l.segments[index].previousLength); length >= byteCount {
			number, offset = l.segments[index-1].number, length-byteCount
		} else {
			byteCount -= length
		}
	}
	l.indexMutex.RLock()
	defer l.indexMutex.RUnlock()
	if g := l.index.groups[id]; g != nil {
		for _, e := range slices.Backward(g.extents) {
			if e.segment < number || (e.segment == number && int64(e.offset)+int64(e.length) <= offset) {
				return e.getEndIndex() - 1
			}
		}
	}
	return 0
}

// ListIDs returns the IDs of all logs, in no particular order.
func (l *Log) ListIDs() []ID {
	l.indexMutex.RLock()
	defer l.indexMutex.RUnlock()
	return slices.Collect(maps.Keys(l.index.groups))
}

// GetEntries returns the longest prefix of the entries [low, high) whose
// protobuf sizes sum to at most maxBytes, but at least one entry if low < high.
// The caller owns the slice and must not modify the entries; recent ones are
// the pointers that Write received.
//
// It returns raft.ErrCompacted if low is at most Base.Index, and
// raft.ErrUnavailable if high exceeds Last.Index+1 or the log does not exist.
// Any other error is a failed read, after which Write fails too.
func (l *Log) GetEntries(id ID, low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if location, err := l.locateEntries(id, low, high, maxBytes); err != nil || len(location.extents) == 0 {
		return location.cached, err
	}
	l.segmentMutex.RLock()
	defer l.segmentMutex.RUnlock()
	if len(l.segments) == 0 {
		return nil, errClosed
	}
	// The first result may name segments that were released before the lock was taken.
	location, err := l.locateEntries(id, low, high, maxBytes)
	if err != nil {
		return nil, err
	}
	collector := entryCollector{maxBytes: maxBytes}
	for _, e := range location.extents {
		chunk := make([]byte, e.length)
		if err := l.segments[e.segment-l.segments[0].number].readChunk(chunk, e); err != nil {
			return nil, l.recordFailure(err)
		}
		if !collectChunk(chunk, low, min(e.getEndIndex(), location.diskEndIndex), &collector) {
			return collector.entries, nil
		}
	}
	for _, entry := range location.cached {
		if !collector.add(entry) {
			break
		}
	}
	return collector.entries, nil
}

// GetCachedEntries is GetEntries without a read of the disk. It returns no entry if the first is not cached.
func (l *Log) GetCachedEntries(id ID, low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	location, err := l.locateEntries(id, low, high, maxBytes)
	if len(location.extents) > 0 {
		return nil, nil
	}
	return location.cached, err
}

// entryLocation is a consistent view of a range of entries: extents supply
// those below diskEndIndex, and cached holds those that follow.
type entryLocation struct {
	extents      []extent
	diskEndIndex uint64
	cached       []*raftpb.Entry
}

// locateEntries finds the entries [low, high), with at most maxBytes of cached ones.
func (l *Log) locateEntries(id ID, low, high, maxBytes uint64) (entryLocation, error) {
	l.indexMutex.RLock()
	defer l.indexMutex.RUnlock()
	g := l.index.groups[id]
	if g != nil && low <= g.Base.Index {
		return entryLocation{}, raft.ErrCompacted
	}
	if g == nil || high > g.Last.Index+1 {
		return entryLocation{}, raft.ErrUnavailable
	}
	firstCached := g.getFirstCachedIndex()
	collector := entryCollector{maxBytes: maxBytes}
	for index := max(low, firstCached); index < high; index++ {
		if !collector.add(g.cached[index-firstCached]) {
			break
		}
	}
	location := entryLocation{diskEndIndex: min(high, firstCached), cached: collector.entries}
	if low < location.diskEndIndex {
		location.extents = g.extents[findExtent(g.extents, low) : findExtent(g.extents, location.diskEndIndex-1)+1]
	}
	return location, nil
}
