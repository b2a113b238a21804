// Package lsm stores the versions of one shard as a set of sorted runs.
//
// It is a log-structured merge tree for keys that are written once. A key has the
// same value wherever it occurs and is never deleted on its own, so a tree is the
// union of its runs. There are no sequence numbers, tombstones or levels, and any
// runs can be merged. Keys disappear only in the compaction of [Tree.PlanCollection],
// which rewrites whole partitions through a filter, and in that of [Tree.PlanPruning].
//
// A tree of any size has one memtable, and on disk it has key ranges of bounded size, its
// [Partitions]. A run is a key range of a file, so one flush file serves all partitions.
//
// The package makes files durable, but does not record which of them form a tree.
// Its user stores the Partitions of each tree, atomically with its own state.
package lsm

import "errors"

// ErrCorrupted is wrapped by the errors that report a damaged or missing file.
var ErrCorrupted = errors.New("run file is corrupted")

// Schema tells what a tree has to know about its keys, which sort bytewise.
type Schema struct {
	// GetGroupLength returns the length of the key's prefix that Bloom filters
	// record. No group is a prefix of another, or ends with the byte 0xff.
	GetGroupLength func(key []byte) int
	// GetRowLength returns the length of the key's row: the prefix that it shares with all
	// keys that a Filter must see with it. For a prefix that ends before that, it returns the
	// whole length. No row is a prefix of another, or ends with the byte 0xff.
	GetRowLength func(key []byte) int
	// Describe returns the key's timestamp, and whether it makes garbage of older keys
	// as well as of itself.
	Describe func(key []byte) (timestamp uint64, isDeletion bool)
}

// Usage measures entries before any compression.
type Usage struct{ KeyCount, ByteCount int64 }

// Add returns the sum of two usages.
func (u Usage) Add(other Usage) Usage {
	return Usage{u.KeyCount + other.KeyCount, u.ByteCount + other.ByteCount}
}

func (u Usage) subtract(other Usage) Usage {
	return Usage{u.KeyCount - other.KeyCount, u.ByteCount - other.ByteCount}
}

func (u *Usage) record(key, value []byte) {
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

func (s Summary) add(other Summary) Summary {
	return Summary{s.Total.Add(other.Total), s.Uncollected.Add(other.Uncollected)}
}

func (s Summary) subtract(other Summary) Summary {
	return Summary{s.Total.subtract(other.Total), s.Uncollected.subtract(other.Uncollected)}
}

func (s *Summary) recordUncollected(key, value []byte, isDeletion bool) {
	s.Uncollected.record(key, value)
	if isDeletion {
		s.Uncollected.KeyCount++
	}
}
