package ranking

import (
	"context"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

const (
	// A cache has a slot for each cacheBytesPerSlot of its capacity, which is about half an entry.
	cacheBytesPerSlot = 64
	slotBytes         = 8
	minCacheBytes     = 16 << 10
	// batchPoolDivisor gives the share of SetCacheBytes that idle batches have.
	batchPoolDivisor = 4
	// The low bits of a slot are a position, and the others are those of the hash.
	slotPositionMask = 1<<48 - 1
)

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
	// slots locates the last entry of each remainder of a hash, so no outdated entry is reachable.
	slots []uint64
	// ring has a table, a row and a value for each write. An empty value is an absent cell.
	ring []byte
	// end is the position of the next entry. A position is an index of ring plus a multiple of its length.
	end uint64
}

func hashKey(key client.Key) uint64 { return xxh3.HashString(key.Row) + xxh3.HashString(key.Table) }

func (c *cellCache) getSlot(hash uint64) *uint64 {
	return &c.slots[uint64(uint32(hash))*uint64(len(c.slots))>>32]
}

func (c *cellCache) storeCell(key client.Key, value []byte) {
	if c == nil || c.capacityBytes < cacheBytesPerSlot {
		return
	}
	// The cache starts small, and doubles each time that it is full.
	if byteCount := len(c.ring) + slotBytes*len(c.slots); (byteCount < c.capacityBytes && c.end >= 3*uint64(len(c.ring))) || c.end > slotPositionMask/2 {
		c.resize(min(max(2*byteCount, minCacheBytes), c.capacityBytes))
	}
	hash, ringBytes := hashKey(key), uint64(len(c.ring))
	offset, maxEntryBytes := c.end%ringBytes, uint64(len(key.Table)+len(key.Row)+len(value)+3*binary.MaxVarintLen32)
	if maxEntryBytes > ringBytes {
		*c.getSlot(hash) = 0
		return
	} else if offset+maxEntryBytes > ringBytes {
		c.end, offset = c.end+ringBytes-offset, 0
	}
	*c.getSlot(hash) = hash&^slotPositionMask | c.end
	c.end += uint64(len(appendString(appendString(appendString(c.ring[offset:offset], key.Table), key.Row), schema.AliasString(value))))
}

// resize keeps the entries that are reachable.
func (c *cellCache) resize(byteCount int) {
	previous := *c
	c.slots = make([]uint64, byteCount/cacheBytesPerSlot)
	c.ring = make([]byte, byteCount-slotBytes*len(c.slots))
	// An unused slot then has an overwritten position.
	c.end = 2 * uint64(len(c.ring))
	for _, slot := range previous.slots {
		if key, value, exists := previous.readEntry(slot & slotPositionMask); exists {
			c.storeCell(key, value)
		}
	}
}

func (c *cellCache) readEntry(position uint64) (key client.Key, value []byte, exists bool) {
	if position > slotPositionMask || c.end-position > uint64(len(c.ring)) {
		return key, nil, false
	}
	reader := valueReader{unread: c.ring[position%uint64(len(c.ring)):]}
	return buildKey(reader.readString(), reader.readString()), reader.readBytes(), true
}

// findValue returns a value that the next storeCell may overwrite.
func (c *cellCache) findValue(key client.Key) (value []byte, isCached bool) {
	if c == nil || c.slots == nil {
		return nil, false
	}
	hash := hashKey(key)
	storedKey, value, exists := c.readEntry(*c.getSlot(hash) ^ hash&^slotPositionMask)
	return value, exists && storedKey == key
}

// cachedRead is a BatchGet in which each key has the cache of its bucket.
type cachedRead struct {
	// values has nil for an absent cell. A cached one is valid until the next write to its cache.
	values         [][]byte
	missingKeys    []client.Key
	missingIndexes []int
}

func (r *cachedRead) reset() {
	*r = cachedRead{clearItems(r.values), clearItems(r.missingKeys), r.missingIndexes[:0]}
}

// clearItems returns items without its elements, which it clears for the garbage collector.
func clearItems[Item any](items []Item) []Item {
	clear(items)
	return items[:0]
}

func (r *cachedRead) addKey(key client.Key, cache *cellCache) {
	value, isCached := cache.findValue(key)
	if !isCached {
		r.missingKeys, r.missingIndexes = append(r.missingKeys, key), append(r.missingIndexes, len(r.values))
	}
	if !isCached || len(value) == 0 {
		value = nil
	}
	r.values = append(r.values, value)
}

func (r *cachedRead) readMissingValues(ctx context.Context, reader client.Reader) error {
	cells, err := reader.BatchGet(ctx, r.missingKeys)
	for position, cell := range cells {
		if cell.Exists && len(cell.Value) == 0 {
			return &schema.MalformedRowError{Key: cell.Key}
		} else if cell.Exists {
			r.values[r.missingIndexes[position]] = cell.Value
		}
	}
	return err
}

// getCell returns the cell of key, which was that of the call of addKey at index.
func (r *cachedRead) getCell(index int, key client.Key) client.Cell {
	return client.Cell{Key: key, Value: r.values[index], Exists: r.values[index] != nil}
}

// SetCacheBytes sets the memory in which the observer keeps what it has written. The default is none.
func (v *Views) SetCacheBytes(byteCount int64) { v.cacheBytes.Store(byteCount) }

// takeCache returns a cache of bucket that is valid for version, and that no other run can use.
func (v *Views) takeCache(bucket int, version cacheVersion) *cellCache {
	if cache := v.caches[bucket].Swap(nil); cache != nil && cache.version == version {
		return cache
	}
	return &cellCache{version: version, capacityBytes: int(v.cacheBytes.Load() / batchPoolDivisor * (batchPoolDivisor - 1) / bucketCount)}
}

// repairKey is written by each repair of the ranking views, which invalidates all caches.
var repairKey = buildKey(cursorTable, "repair")
