package ranking

import (
	"context"

	"github.com/zeebo/xxh3"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// cacheEntryOverheadBytes is the size of an entry of cacheGeneration.offsets, with its share of free slots.
const cacheEntryOverheadBytes = 32

// cacheVersion identifies one state of the cells of a bucket. Only a run, a repair and a recovery change them.
type cacheVersion struct {
	timeline        client.Timeline
	repairTimestamp client.Timestamp
	// cursor is the value of the bucket's cursor, which is unique to the run that wrote it.
	cursor string
}

// cellCache has the values that a worker's recent runs for one bucket have written. A store would
// decode a whole block for each. It is used only at a snapshot that has its version, which shows
// that the last of those runs has committed, and no other since. A nil cache holds nothing.
type cellCache struct {
	version       cacheVersion
	capacityBytes int
	// young replaces old once it has half of the capacity.
	young, old cacheGeneration
}

// cacheGeneration has no pointer for each entry, and so costs the garbage collector nothing.
type cacheGeneration struct {
	// offsets has the start in entries of the last entry with each hash.
	offsets map[uint64]int
	// entries has a table, a row and a value for each write. An empty value is an absent cell.
	entries []byte
}

func hashKey(key client.Key) uint64 { return xxh3.HashStringSeed(key.Row, xxh3.HashString(key.Table)) }

func (c *cellCache) storeCell(cell client.Cell) {
	if c == nil {
		return
	}
	if c.young.offsets == nil || 2*(len(c.young.entries)+cacheEntryOverheadBytes*len(c.young.offsets)) > c.capacityBytes {
		c.old, c.young = c.young, cacheGeneration{make(map[uint64]int, len(c.young.offsets)), make([]byte, 0, len(c.young.entries))}
	}
	c.young.offsets[hashKey(cell.Key)] = len(c.young.entries)
	c.young.entries = appendString(appendString(appendString(c.young.entries, cell.Table), cell.Row), schema.AliasString(cell.Value))
}

func (c *cellCache) findCell(key client.Key) (_ client.Cell, isCached bool) {
	if c == nil {
		return client.Cell{}, false
	}
	hash := hashKey(key)
	for _, generation := range []*cacheGeneration{&c.young, &c.old} {
		if offset, isFound := generation.offsets[hash]; isFound {
			// After a collision, an older entry of key may be outdated.
			reader := valueReader{unread: generation.entries[offset:]}
			table, row, value := reader.readString(), reader.readString(), reader.readBytes()
			return client.Cell{Key: key, Value: value, Exists: len(value) > 0}, table == key.Table && row == key.Row
		}
	}
	return client.Cell{}, false
}

// cachedRead is a BatchGet in which each key has the cache of its bucket.
type cachedRead struct {
	cells          []client.Cell
	missingKeys    []client.Key
	missingIndexes []int
}

func (r *cachedRead) addKey(key client.Key, cache *cellCache) {
	cell, isCached := cache.findCell(key)
	if !isCached {
		r.missingKeys, r.missingIndexes = append(r.missingKeys, key), append(r.missingIndexes, len(r.cells))
	}
	r.cells = append(r.cells, cell)
}

func (r *cachedRead) readCells(ctx context.Context, reader client.Reader) ([]client.Cell, error) {
	missingCells, err := reader.BatchGet(ctx, r.missingKeys)
	for position, cell := range missingCells {
		r.cells[r.missingIndexes[position]] = cell
	}
	return r.cells, err
}

// SetCacheBytes sets the memory in which the observer keeps what it has written. The default is none.
func (v *Views) SetCacheBytes(byteCount int64) { v.cacheBytes.Store(byteCount) }

// takeCache returns a cache of bucket that is valid for version, and that no other run can use.
func (v *Views) takeCache(bucket int, version cacheVersion) *cellCache {
	if cache := v.caches[bucket].Swap(nil); cache != nil && cache.version == version {
		return cache
	}
	return &cellCache{version: version, capacityBytes: int(v.cacheBytes.Load() / bucketCount)}
}

// repairKey is written by each repair of the ranking views, which invalidates all caches.
var repairKey = buildKey(cursorTable, "repair")
