package raftlog

import (
	"sort"

	"go.etcd.io/raft/v3/raftpb"
)

// group is the in-memory index of one replica's log.
type group struct {
	State
	// terms holds the first position of each run of entries with one term. The
	// first run may start at or below Base.Index.
	terms []Position
	// cached is a suffix of the stored entries.
	cached []*raftpb.Entry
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
	*g = group{State: State{HardState: g.HardState, Base: base, Last: base}}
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
	retained := len(g.cached) - int(min(g.Last.Index-index, uint64(len(g.cached))))
	clear(g.cached[retained:])
	g.cached = g.cached[:retained]
	g.Last = Position{Term: g.getTerm(index), Index: index}
	g.terms = g.terms[:g.countTermRuns(index)]
}

// discardThrough discards the entries at or below index.
func (g *group) discardThrough(index uint64) {
	if index = min(index, g.Last.Index); index <= g.Base.Index {
		return
	}
	g.evictThrough(index)
	g.Base = Position{Term: g.getTerm(index), Index: index}
	g.terms = g.terms[g.countTermRuns(index)-1:]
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
