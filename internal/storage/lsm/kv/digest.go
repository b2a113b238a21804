package kv

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Digest is a hash of a multiset of entries. It is the sum of their hashes, so the digests
// of disjoint parts add up to that of the whole. The catalog stores it.
type Digest uint64

// A key ends with eight bytes of a timestamp, and one more byte.
const (
	timestampLength = 8
	versionLength   = timestampLength + 1
)

// AddEntry adds one entry.
func (d *Digest) AddEntry(key, value []byte) {
	if len(key) < versionLength {
		*d += Digest(xxh3.HashSeed(value, xxh3.Hash(key)))
		return
	}
	var partial PartialDigest
	partial.AddEntry(key, value)
	*d += partial.ApplyTimestamp(binary.BigEndian.Uint64(key[len(key)-versionLength:]))
}

// PartialDigest is the Digest of entries with one timestamp, which is not known yet.
type PartialDigest uint64

// AddEntry adds one entry, whatever the timestamp bytes of key are.
func (p *PartialDigest) AddEntry(key, value []byte) {
	*p += PartialDigest(xxh3.HashSeed(value, xxh3.Hash(key[:len(key)-versionLength])+mixBits(uint64(key[len(key)-1]))))
}

// ApplyTimestamp returns the digest of the entries with these big-endian timestamp bytes. A product
// distributes over the sum, and an odd factor loses no bit of it.
func (p PartialDigest) ApplyTimestamp(timestampBytes uint64) Digest {
	return Digest(uint64(p) * (mixBits(timestampBytes) | 1))
}

// mixBits is the finalizer of SplitMix64.
func mixBits(word uint64) uint64 {
	word = (word ^ word>>30) * 0xbf58476d1ce4e5b9
	word = (word ^ word>>27) * 0x94d049bb133111eb
	return word ^ word>>31
}
