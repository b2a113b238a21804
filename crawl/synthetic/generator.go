// Package synthetic generates the synthetic crawl that benchmarks and tests use.
//
// Change number i is a pure function of the seed and i, so a generator holds no
// state per page, and any number of goroutines or processes can each produce a
// part of one stream. Every change alters its page. The stream of New is frozen:
// a golden test pins it, so that measurements stay comparable across versions.
// docs/internals/benchmarking.md lists its properties.
package synthetic

import (
	"fmt"
	"slices"
	"time"

	"github.com/cutwater/cutwater/crawl"
)

// MaxChangeCount is the length of every stream. The last fetch time is in 2023.
const MaxChangeCount = 1 << 38

// firstFetchMilliseconds is 2015-01-01T00:00:00Z in Unix milliseconds.
const firstFetchMilliseconds = 1_420_070_400_000

// stream defines a workload, except for its fetch times.
type stream interface {
	getChange(index int64) crawl.Change
	getSchedule() schedule
}

// Generator produces one stream of changes. It is immutable and safe for
// concurrent use.
type Generator struct {
	stream stream
}

// New returns the generator of the default crawl for seed.
func New(seed uint64) *Generator {
	return &Generator{stream: newModel(seed, getCrawlSchedule())}
}

// GetChange returns change number index in canonical form. FetchedAt grows by one
// millisecond per index. The caller owns the result, whose link strings share
// memory. GetChange panics unless 0 <= index < MaxChangeCount.
func (g *Generator) GetChange(index int64) crawl.Change {
	checkIndex(index)
	change := g.stream.getChange(index)
	change.FetchedAt = time.UnixMilli(firstFetchMilliseconds + index).UTC()
	return change
}

// IsSuperseded reports whether the first changeCount changes include a later
// change to the page of change number index. The changes that are not superseded
// are the pages, tombstones included, of an index that has ingested that prefix.
// IsSuperseded panics unless 0 <= index < MaxChangeCount.
func (g *Generator) IsSuperseded(index, changeCount int64) bool {
	return g.GetNextIndex(index) < min(changeCount, MaxChangeCount)
}

// GetNextIndex returns the index of the next change to the page of change number index,
// or at least MaxChangeCount if there is none. It panics unless 0 <= index < MaxChangeCount.
func (g *Generator) GetNextIndex(index int64) int64 {
	checkIndex(index)
	visits := g.stream.getSchedule()
	current := visits.getVisit(index)
	return visits.getIndex(current.page, current.version+1)
}

// CountLinkChanges returns the number of links that change number index adds to
// its page or removes from it. It panics unless 0 <= index < MaxChangeCount.
func (g *Generator) CountLinkChanges(index int64) int {
	links, visits := g.GetChange(index).Links, g.stream.getSchedule()
	count := len(links)
	if current := visits.getVisit(index); current.version > 0 {
		for _, link := range g.GetChange(visits.getIndex(current.page, current.version-1)).Links {
			if _, isKept := slices.BinarySearchFunc(links, link, compareTargets); isKept {
				count--
			} else {
				count++
			}
		}
	}
	return count
}

// GetLivePageDelta returns what change number index adds to the number of live pages:
// 1, 0 or -1. It generates no page. It panics unless 0 <= index < MaxChangeCount.
func (g *Generator) GetLivePageDelta(index int64) int {
	checkIndex(index)
	visits := g.stream.getSchedule()
	switch current := visits.getVisit(index); {
	case current.isDeletion:
		return -1
	case current.version == 0 || visits.getVisit(visits.getIndex(current.page, current.version-1)).isDeletion:
		return 1
	}
	return 0
}

// GetPreloadLength returns the length of a prefix that leaves livePageCount live
// pages, or up to 600 more. For a workload with a base it returns the base, which
// recrawl rounds up to a multiple of 40.
func (g *Generator) GetPreloadLength(livePageCount int64) int64 {
	return g.stream.getSchedule().getPreloadLength(livePageCount)
}

func checkIndex(index int64) {
	if index < 0 || index >= MaxChangeCount {
		panic(fmt.Sprintf("synthetic: change index %d is outside [0, %d)", index, int64(MaxChangeCount)))
	}
}
