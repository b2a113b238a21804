package raftlog

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cutwater/cutwater/internal/process/memory"
)

// entryOverheadBytes approximates the memory of a cached entry beyond its Data.
const entryOverheadBytes = 160

// entryCache bounds the memory of all groups' cached entries by evicting them
// in the order of insertion. Discarded entries count until their turn comes,
// which also bounds the queue.
type entryCache struct {
	capacityBytes int
	usedBytes     int
	queue         []cacheInsertion
}

// ScaleCache fits the cache of recent entries to budget. Call it once, before Write.
func (l *Log) ScaleCache(budget memory.Budget) {
	l.index.cache.capacityBytes = int(budget.Scale(int64(l.limits.cacheBytes)))
}

// cacheInsertion records that entries through lastIndex were cached for group.
type cacheInsertion struct {
	group     *group
	lastIndex uint64
	sizeBytes int
}

// insert caches entries, which must just have been appended to g.
func (c *entryCache) insert(g *group, entries []*raftpb.Entry) {
	sizeBytes := len(entries) * entryOverheadBytes
	for _, entry := range entries {
		sizeBytes += len(entry.Data)
	}
	g.cached = append(g.cached, entries...)
	c.queue = append(c.queue, cacheInsertion{g, g.Last.Index, sizeBytes})
	c.usedBytes += sizeBytes
	for c.usedBytes > c.capacityBytes {
		oldest := c.queue[0]
		c.queue[0] = cacheInsertion{}
		c.queue = c.queue[1:]
		c.usedBytes -= oldest.sizeBytes
		oldest.group.evictThrough(oldest.lastIndex)
	}
}

// entryCollector accumulates the longest prefix of entries that fits maxBytes,
// and always accepts the first entry.
type entryCollector struct {
	entries   []*raftpb.Entry
	sizeBytes uint64
	maxBytes  uint64
}

// add appends entry and reports whether it fitted. After a false result, no
// further entry fits.
func (c *entryCollector) add(entry *raftpb.Entry) bool {
	c.sizeBytes += computeEntrySize(entry)
	if c.sizeBytes > c.maxBytes && len(c.entries) > 0 {
		return false
	}
	c.entries = append(c.entries, entry)
	return true
}

// computeEntrySize returns proto.Size(entry) without reflection.
func computeEntrySize(entry *raftpb.Entry) uint64 {
	size := 2 + protowire.SizeVarint(entry.GetTerm()) + protowire.SizeVarint(entry.GetIndex())
	if entry.Type != nil {
		size += 2
	}
	if entry.Data != nil {
		size += 1 + protowire.SizeBytes(len(entry.Data))
	}
	return uint64(size)
}
