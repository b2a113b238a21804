package kv

import (
	"github.com/cespare/xxhash/v2"
)

// Digest is a hash of a multiset of entries, which does not depend on their order.
type Digest uint64

// AddEntry adds one entry.
func (d *Digest) AddEntry(key, value []byte) {
	var hash xxhash.Digest
	hash.ResetWithSeed(xxhash.Sum64(key))
	_, _ = hash.Write(value)
	*d += Digest(hash.Sum64())
}
