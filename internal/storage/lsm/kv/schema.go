// Package kv has what the sorted runs in memory and on disk share: the schema of their keys, the
// prefix coding of their entries, and the merge of their cursors.
package kv

import (
	"github.com/cespare/xxhash/v2"
)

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
	// VersionLength is the length of the suffix of a key that has its timestamp. It affects only
	// how well files compress.
	VersionLength int
}

// HashGroup returns the hash that Bloom filters and the indexes of memtables use.
func HashGroup(group []byte) uint64 { return xxhash.Sum64(group) }
