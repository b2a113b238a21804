package table

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// A block's dictionaries are hash tables that are at most half full. Index zero is an empty string,
// which has no slot.
const dictionarySlotCount = 2 * maxBlockEntryCount

// stringDictionary numbers distinct strings, whose bytes its user keeps.
type stringDictionary struct {
	extents []extent
	// A slot has 16 bits of a string's hash above its index, or is zero.
	slots [dictionarySlotCount]uint32
}

func (d *stringDictionary) reset() {
	d.extents = append(d.extents[:0], extent{})
	clear(d.slots[:])
}

func (d *stringDictionary) getString(data []byte, index int) []byte {
	return data[d.extents[index].start:d.extents[index].end]
}

// internString returns the index of text. If that is new, the caller must append it to data.
func (d *stringDictionary) internString(data, text []byte) (index int, isNew bool) {
	const indexMask = 1<<16 - 1
	hash := xxh3.Hash(text)
	tag := uint32(hash>>32) &^ indexMask
	for ; ; hash++ {
		switch slot := &d.slots[hash%dictionarySlotCount]; {
		case *slot == 0:
			*slot = tag | uint32(len(d.extents))
			d.extents = append(d.extents, newExtent(len(data), len(data)+len(text)))
			return len(d.extents) - 1, true
		case *slot&^indexMask == tag && bytes.Equal(d.getString(data, int(*slot&indexMask)), text):
			return int(*slot & indexMask), false
		}
	}
}

const maxVersionLength = 9

// packedVersion has the first eight bytes of a version in low. high has its length, and the ninth byte below that.
type packedVersion struct{ low, high uint64 }

func packVersion(version []byte) packedVersion {
	if len(version) == maxVersionLength {
		return packedVersion{binary.LittleEndian.Uint64(version), maxVersionLength<<8 | uint64(version[8])}
	}
	var padded [8]byte
	copy(padded[:], version)
	return packedVersion{binary.LittleEndian.Uint64(padded[:]), uint64(len(version)) << 8}
}

func (v packedVersion) getLength() int { return int(v.high >> 8) }

func (v packedVersion) unpackInto(buffer *[maxVersionLength]byte) []byte {
	binary.LittleEndian.PutUint64(buffer[:], v.low)
	buffer[8] = byte(v.high)
	return buffer[:v.getLength()]
}

// versionDictionary is a stringDictionary that compares integers.
type versionDictionary struct {
	versions []packedVersion
	slots    [dictionarySlotCount]uint16
}

func (d *versionDictionary) reset() {
	d.versions = append(d.versions[:0], packedVersion{})
	clear(d.slots[:])
}

func (d *versionDictionary) internVersion(version packedVersion) (index int, isNew bool) {
	hash := version.low*fibonacciMultiplier + version.high
	for hash = (hash ^ hash>>32) * fibonacciMultiplier >> 48; ; hash++ {
		switch slot := &d.slots[hash%dictionarySlotCount]; {
		case *slot == 0:
			*slot = uint16(len(d.versions))
			d.versions = append(d.versions, version)
			return int(*slot), true
		case d.versions[*slot] == version:
			return int(*slot), false
		}
	}
}
