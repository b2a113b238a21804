package raftlog

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"
)

// extent locates a chunk in a segment. The chunk supplies the count entries
// from firstIndex on; any further entries in it have been overwritten.
type extent struct {
	firstIndex                     uint64
	count, segment, offset, length uint32
}

// getEndIndex returns the index after the last entry that e supplies.
func (e extent) getEndIndex() uint64 { return e.firstIndex + uint64(e.count) }

// extentOverheadBytes bounds the framing of a relocated chunk. Counting it as
// live keeps a log of tiny entries from looking like garbage forever.
const extentOverheadBytes = 32

// segmentUsage counts the bytes of the extents that supply stored entries.
type segmentUsage struct {
	liveBytes      map[uint32]int64
	totalLiveBytes int64
}

// addExtents counts extents as live (sign 1) or no longer live (sign -1).
func (u *segmentUsage) addExtents(extents []extent, sign int64) {
	for _, e := range extents {
		delta := sign * (int64(e.length) + extentOverheadBytes)
		u.liveBytes[e.segment] += delta
		u.totalLiveBytes += delta
	}
}

// group is the in-memory index of one replica's log.
type group struct {
	State
	// terms holds the first position of each run of entries with one term. The
	// first run may start at or below Base.Index.
	terms []Position
	// cached is a suffix of the stored entries.
	cached []*raftpb.Entry
	// extents cover the stored entries in index order, with gaps only during
	// replay. Elements are never modified in place, so a reader may keep the
	// slice after it releases the lock.
	extents []extent
	usage   *segmentUsage
}

// getTerm returns the term of index, which must be in [Base.Index, Last.Index].
func (g *group) getTerm(index uint64) uint64 {
	switch index {
	case g.Base.Index:
		return g.Base.Term
	case g.Last.Index:
		return g.Last.Term
	}
	return g.terms[g.countTermRuns(index)-1].Term
}

// countTermRuns returns the number of runs that start at or below index.
func (g *group) countTermRuns(index uint64) int {
	return sort.Search(len(g.terms), func(i int) bool { return g.terms[i].Index > index })
}

// getFirstCachedIndex returns Last.Index+1 if no entry is cached.
func (g *group) getFirstCachedIndex() uint64 {
	return g.Last.Index + 1 - uint64(len(g.cached))
}

// reset discards all entries and continues after base.
func (g *group) reset(base Position) {
	g.usage.addExtents(g.extents, -1)
	*g = group{State: State{HardState: g.HardState, Base: base, Last: base}, usage: g.usage}
}

// extend records that count entries with first.Term follow Last.
func (g *group) extend(first Position, count uint64) {
	if len(g.terms) == 0 || g.terms[len(g.terms)-1].Term != first.Term {
		g.terms = append(g.terms, first)
	}
	g.Last = Position{Term: first.Term, Index: first.Index + count - 1}
}

// discardAfter discards the entries above index, which must be at least Base.Index.
func (g *group) discardAfter(index uint64) {
	if index >= g.Last.Index {
		return
	}
	if index == g.Base.Index {
		baseChecksum := g.BaseChecksum
		g.reset(g.Base)
		g.BaseChecksum = baseChecksum
		return
	}
	retained := len(g.cached) - int(min(g.Last.Index-index, uint64(len(g.cached))))
	clear(g.cached[retained:])
	g.cached = g.cached[:retained]
	g.Last = Position{Term: g.getTerm(index), Index: index}
	g.terms = g.terms[:g.countTermRuns(index)]

	n := findExtent(g.extents, index+1)
	extents := slices.Clone(g.extents[:n])
	if n < len(g.extents) && g.extents[n].firstIndex <= index {
		extents = append(extents, g.extents[n])
		extents[n].count = uint32(index + 1 - extents[n].firstIndex)
	}
	g.usage.addExtents(g.extents[len(extents):], -1)
	g.extents = extents
}

// discardThrough discards the entries at or below index.
func (g *group) discardThrough(index uint64) {
	if index = min(index, g.Last.Index); index <= g.Base.Index {
		return
	}
	g.evictThrough(index)
	g.Base, g.BaseChecksum = Position{Term: g.getTerm(index), Index: index}, 0
	g.terms = g.terms[g.countTermRuns(index)-1:]

	n := findExtent(g.extents, index+1)
	g.usage.addExtents(g.extents[:n], -1)
	if g.extents = g.extents[n:]; n > len(g.extents) {
		g.extents = append([]extent(nil), g.extents...) // Release the larger array.
	}
}

// replaceExtents makes the consecutive extents in moved supply their entries.
func (g *group) replaceExtents(moved []extent) {
	low := findExtent(g.extents, moved[0].firstIndex)
	high := findExtent(g.extents, moved[len(moved)-1].getEndIndex())
	g.usage.addExtents(g.extents[low:high], -1)
	g.usage.addExtents(moved, 1)
	g.extents = slices.Concat(g.extents[:low], moved, g.extents[high:])
}

// findMissingEntry returns the first stored index that no extent supplies.
func (g *group) findMissingEntry() (index uint64, found bool) {
	index = g.Base.Index + 1
	for _, e := range g.extents {
		if e.firstIndex > index {
			break
		}
		index = e.getEndIndex()
	}
	return index, index <= g.Last.Index
}

// findExtent returns the offset of the first extent that ends above index.
func findExtent(extents []extent, index uint64) int {
	return sort.Search(len(extents), func(i int) bool { return extents[i].getEndIndex() > index })
}

// evictThrough removes the entries at or below index from the cache.
func (g *group) evictThrough(index uint64) {
	switch first := g.getFirstCachedIndex(); {
	case index >= g.Last.Index:
		g.cached = nil
	case index >= first:
		clear(g.cached[:index-first+1])
		g.cached = g.cached[index-first+1:]
	}
}
