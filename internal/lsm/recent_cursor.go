package lsm

// recentCursor omits the keys of a run at or below a timestamp. A run that has one
// recent key may have many old ones, which cost far less here than in the heap.
type recentCursor struct {
	cursor
	entry          *entry
	schema         *Schema
	afterTimestamp uint64
}

func (c *recentCursor) advance() bool { return c.cursor.advance() && c.skipOldKeys() }

func (c *recentCursor) skipOldKeys() bool {
	for {
		if timestamp, _ := c.schema.Describe(c.entry.key); timestamp > c.afterTimestamp {
			return true
		} else if !c.cursor.advance() {
			return false
		}
	}
}

// keepRecentKeys returns the items of a seek with their cursors filtered by AfterTimestamp.
func (it *Iterator) keepRecentKeys(items []heapItem) []heapItem {
	if it.options.AfterTimestamp == 0 {
		return items
	}
	kept := items[:0]
	for _, item := range items {
		recent := &recentCursor{item.cursor, item.entry, it.schema, it.options.AfterTimestamp}
		if item.cursor = recent; recent.skipOldKeys() {
			kept = append(kept, item)
		}
	}
	return kept
}
