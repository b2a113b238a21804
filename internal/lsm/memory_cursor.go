package lsm

import "bytes"

// memoryCursor is a position in a memory run.
type memoryCursor struct {
	entry
	schema *Schema
	table  *memtable
	run    *memoryRun
	// The cursor omits the entries of other chunks, without the cache miss of reading them.
	// No entry has its base in another chunk.
	chunks chunkSpan
	// locations is the prefix of the run's that the last seek can reach.
	locations []location
	index     int
}

func (c *memoryCursor) seek(target *seekTarget) bool {
	low, high := 0, len(c.run.locations)
	if target.group != nil {
		if low, high = c.run.groups.narrow(c, target); low == high {
			return false
		}
	}
	c.locations = c.run.locations[:high]
	// No entry before start is selected, and no restart point in (start, low] is below the target.
	start := findRestart(c.locations, low)
	for high-low > 1 {
		middle := (low + high) / 2
		switch restart := findRestart(c.locations, middle); {
		case restart <= low:
			low = middle
		case bytes.Compare(c.table.getRestartKey(c.locations[restart]), target.key) < 0:
			start, low = restart, middle
		default:
			high = restart
		}
	}
	c.index = start
	c.decodeEntry()
	for matchedLength := 0; ; {
		var isBelow bool
		if matchedLength, isBelow = c.compareWithTarget(target.key, matchedLength); !isBelow || !c.advance() {
			return !isBelow
		}
	}
}

func (c *memoryCursor) hasChunk(l location) bool {
	return l.getChunk() >= c.chunks.first && l.getChunk() < len(c.table.chunks)-c.chunks.excludedCount
}

func (c *memoryCursor) decodeEntry() {
	l := c.locations[c.index]
	c.decode(c.table.chunks[l.getChunk()][l.getOffset():])
}

func (c *memoryCursor) advance() bool {
	for c.index++; c.index < len(c.locations); c.index++ {
		if c.hasChunk(c.locations[c.index]) {
			c.decodeEntry()
			return true
		}
	}
	return false
}
