package kv

// Usage measures entries before any compression.
type Usage struct{ KeyCount, ByteCount int64 }

// Add returns the sum of two usages.
func (u Usage) Add(other Usage) Usage {
	return Usage{u.KeyCount + other.KeyCount, u.ByteCount + other.ByteCount}
}

// Subtract returns u without other.
func (u Usage) Subtract(other Usage) Usage {
	return Usage{u.KeyCount - other.KeyCount, u.ByteCount - other.ByteCount}
}

// Record counts one entry.
func (u *Usage) Record(key, value []byte) {
	u.KeyCount++
	u.ByteCount += int64(len(key) + len(value))
}

// Summary describes a set of entries.
type Summary struct {
	Total Usage
	// Uncollected is the part that no collection has examined. A deletion counts as
	// two keys, since the key that it hides may have been examined.
	Uncollected Usage
}

// Add returns the sum of two summaries.
func (s Summary) Add(other Summary) Summary {
	return Summary{s.Total.Add(other.Total), s.Uncollected.Add(other.Uncollected)}
}

// Subtract returns s without other.
func (s Summary) Subtract(other Summary) Summary {
	return Summary{s.Total.Subtract(other.Total), s.Uncollected.Subtract(other.Uncollected)}
}

// RecordUncollected counts one entry in Uncollected.
func (s *Summary) RecordUncollected(key, value []byte, isDeletion bool) {
	s.Uncollected.Record(key, value)
	if isDeletion {
		s.Uncollected.KeyCount++
	}
}
