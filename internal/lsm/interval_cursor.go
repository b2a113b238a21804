package lsm

import (
	"cmp"
	"math"
)

// intervalCursor omits the keys of a run with a timestamp outside an interval. A run
// that has one key inside may have many outside, which cost far less here than in the heap.
type intervalCursor struct {
	cursor
	entry                        *entry
	schema                       *Schema
	afterTimestamp, maxTimestamp uint64
}

func (c *intervalCursor) advance() bool { return c.cursor.advance() && c.skipOmittedKeys() }

func (c *intervalCursor) skipOmittedKeys() bool {
	for {
		if timestamp, _ := c.schema.Describe(c.entry.key); (timestamp > c.afterTimestamp || c.afterTimestamp == 0) && timestamp <= c.maxTimestamp {
			return true
		} else if !c.cursor.advance() {
			return false
		}
	}
}

// filterByTimestamp applies AfterTimestamp and MaxTimestamp to the items of a seek.
func (it *Iterator) filterByTimestamp(items []heapItem) []heapItem {
	if it.options.AfterTimestamp == 0 && it.options.MaxTimestamp == 0 {
		return items
	}
	kept := items[:0]
	for _, item := range items {
		filtered := &intervalCursor{item.cursor, item.entry, it.schema, it.options.AfterTimestamp, cmp.Or(it.options.MaxTimestamp, math.MaxUint64)}
		if item.cursor = filtered; filtered.skipOmittedKeys() {
			kept = append(kept, item)
		}
	}
	return kept
}
