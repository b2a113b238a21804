package leader

import (
	"cmp"
	"slices"
)

// limitCommitCaches evicts from the largest commit caches of leaders until all fit into their
// share of the store's memory. A prewrite checks evicted commits in the engine.
func (s *Set) limitCommitCaches(leaders []*Leader) {
	type cache struct {
		leader    *Leader
		byteCount int64
	}
	caches, excessBytes := make([]cache, len(leaders)), -s.Admission.GetCommitCacheMemoryBytes()
	for index, l := range leaders {
		caches[index] = cache{l, l.LockIndexes().Locks.GetCacheBytes()}
		l.UnlockIndexes()
		excessBytes += caches[index].byteCount
	}
	if excessBytes <= 0 {
		return
	}
	slices.SortFunc(caches, func(first, second cache) int { return cmp.Compare(second.byteCount, first.byteCount) })
	// Each cache has two generations, of which the older ones go first.
	for index := 0; index < 2*len(caches) && excessBytes > 0; index++ {
		l := caches[index%len(caches)].leader
		excessBytes -= l.LockIndexes().Locks.EvictOldestCommits()
		l.UnlockIndexes()
	}
}
