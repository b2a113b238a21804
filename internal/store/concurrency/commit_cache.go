package concurrency

import (
	"hash/maphash"
	"slices"
	"time"
)

// A generation of the commit cache ends after this long or this many entries. Two are
// kept, so a transaction shorter than one consults the engine only after an eviction.
const (
	cacheGenerationDuration = 3 * time.Second
	cacheGenerationSize     = 200_000
)

// commitCache remembers a shard's recent commits by cell, and its recent
// outcomes by transaction, so that a prewrite does not have to read the engine.
type commitCache struct {
	// lowWaterMark is at or above every commit timestamp, and the start timestamp
	// of every outcome, that the commit cache lacks.
	lowWaterMark      uint64
	current, previous cacheGeneration
}

type cacheGeneration struct {
	timestamps cellTable[uint64]
	// unindexed has large commits that are not in timestamps yet. Only a transaction that began before
	// a commit looks for its cells, and the transactions of one round usually follow the last round's commits.
	unindexed             []cachedCommit
	maxUnindexedTimestamp uint64
	unindexedCellCount    int
	maxTimestamp          uint64
	// startTime is zero until the first call of rotateIfOld.
	startTime time.Time
}

type cachedCommit struct {
	timestamp uint64
	cells     []cellHash
}

// minUnindexedCellCount bounds the unindexed commits of a generation, which indexCommits visits.
const minUnindexedCellCount = 256

func (g *cacheGeneration) getBytes() int64 {
	return g.timestamps.getBytes() + cellHashBytes*int64(g.unindexedCellCount)
}

// indexCommits moves the commits at or above minTimestamp to g.timestamps.
func (g *cacheGeneration) indexCommits(minTimestamp uint64) {
	g.maxUnindexedTimestamp = 0
	g.unindexed = slices.DeleteFunc(g.unindexed, func(commit cachedCommit) bool {
		if commit.timestamp < minTimestamp {
			g.maxUnindexedTimestamp = max(g.maxUnindexedTimestamp, commit.timestamp)
			return false
		}
		g.unindexedCellCount -= len(commit.cells)
		raiseValues(&g.timestamps, commit.cells, commit.timestamp)
		return true
	})
}

// hashOutcome returns the entry that represents a transaction's outcome record.
func hashOutcome(startTimestamp uint64) cellHash {
	return cellHash(maphash.Comparable(cellSeed, startTimestamp))
}

// isComplete reports whether the commit cache has every commit above startTimestamp,
// and the outcome of that transaction if it has one.
func (h *commitCache) isComplete(startTimestamp uint64) bool {
	return startTimestamp > h.lowWaterMark
}

func (h *commitCache) getMaxTimestamp() uint64 {
	return max(h.current.maxTimestamp, h.previous.maxTimestamp)
}

// findSince returns the last timestamp recorded for cell if it is at or above
// minTimestamp, and otherwise zero.
func (h *commitCache) findSince(cell cellHash, minTimestamp uint64) uint64 {
	for _, generation := range [...]*cacheGeneration{&h.current, &h.previous} {
		if generation.maxTimestamp >= minTimestamp {
			if generation.maxUnindexedTimestamp >= minTimestamp {
				generation.indexCommits(minTimestamp)
			}
			if timestamp := generation.timestamps.get(cell); timestamp >= minTimestamp {
				return timestamp
			}
		}
	}
	return 0
}

func (h *commitCache) recordCells(timestamp uint64, cells ...cellHash) {
	if h.current.timestamps.count+h.current.unindexedCellCount >= cacheGenerationSize {
		h.rotateGenerations(time.Time{})
	}
	h.current.timestamps.reserve(h.previous.timestamps.count)
	g := &h.current
	if g.maxTimestamp = max(g.maxTimestamp, timestamp); len(cells) < minUnindexedCellCount {
		raiseValues(&g.timestamps, cells, timestamp)
		return
	}
	g.unindexed = append(g.unindexed, cachedCommit{timestamp, slices.Clone(cells)})
	g.maxUnindexedTimestamp, g.unindexedCellCount = max(g.maxUnindexedTimestamp, timestamp), g.unindexedCellCount+len(cells)
}

// recordReadLocks keeps the greatest timestamp of each cell. Unlike its writers, the
// readers of a cell are released in any order.
func (h *commitCache) recordReadLocks(timestamp uint64, cells []cellHash) {
	for _, cell := range cells {
		if h.findSince(cell.asReadLock(), timestamp) == 0 {
			h.recordCells(timestamp, cell.asReadLock())
		}
	}
}

func (h *commitCache) rotateIfOld(now time.Time) (hasRotated bool) {
	if h.current.startTime.IsZero() {
		h.current.startTime = now
	} else if hasRotated = now.Sub(h.current.startTime) >= cacheGenerationDuration; hasRotated {
		h.rotateGenerations(now)
	}
	return hasRotated
}

func (h *commitCache) rotateGenerations(now time.Time) {
	h.lowWaterMark = max(h.lowWaterMark, h.previous.maxTimestamp)
	h.previous, h.current = h.current, cacheGeneration{startTime: now}
}
