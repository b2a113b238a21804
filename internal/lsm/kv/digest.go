package kv

import "github.com/zeebo/xxh3"

// Digest is a hash of a multiset of entries. It is the sum of their hashes, so the digests
// of disjoint parts add up to that of the whole. The catalog stores it.
type Digest uint64

// AddEntry adds one entry.
func (d *Digest) AddEntry(key, value []byte) { *d += Digest(xxh3.HashSeed(key, xxh3.Hash(value))) }

// Balance is the difference between the input and the output of a filter. It hashes only the
// entries that the filter does not pass on as they are.
type Balance struct {
	// Removed is the digest of the input minus that of the output.
	Removed Digest
	// key is nil unless the filter has an input that it has not passed on.
	key, value []byte
}

// BeginInput precedes the filter's processing of an entry, and EndInput follows it.
func (b *Balance) BeginInput(key, value []byte) { b.key, b.value = key, value }

// EndInput must be called while the arguments of BeginInput are valid.
func (b *Balance) EndInput() {
	if b.key != nil {
		b.Removed.AddEntry(b.key, b.value)
		b.key = nil
	}
}

// RecordOutput takes each entry that the filter emits.
func (b *Balance) RecordOutput(key, value []byte) {
	if isSameSlice(key, b.key) && isSameSlice(value, b.value) {
		b.key = nil
		return
	}
	var added Digest
	added.AddEntry(key, value)
	b.Removed -= added
}

func isSameSlice(first, second []byte) bool {
	return len(first) == len(second) && (len(first) == 0 || &first[0] == &second[0])
}
