package table

import (
	"bytes"
	"slices"
	"sort"
	"unsafe"

	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// extent is the offsets [start, end) in a buffer.
type extent struct{ start, end uint32 }

func newExtent(start, end int) extent { return extent{uint32(start), uint32(end)} }

func (e extent) getLength() int { return int(e.end - e.start) }

// decodedEntry is a kv.Entry in decodedBlock.data. It shares exactly its group with the previous key,
// unless it is the first of that group.
type decodedEntry struct {
	sharedLength  uint32
	suffix, value extent
}

type decodedGroup struct {
	extent
	firstEntry uint32
}

// decodedBlock has the entries of a data block, which may share the bytes of their suffixes and values.
type decodedBlock struct {
	// selectedGroup is nil unless the entries of all other groups are omitted.
	selectedGroup []byte
	data          []byte
	groups        []decodedGroup
	entries       []decodedEntry
	// groupTags has one byte of each group's hash, or is empty. A cached block is rarely in the
	// processor's caches, so a binary search would wait for memory at each step.
	groupTags []byte
}

func (b *decodedBlock) getBytes(e extent) []byte { return b.data[e.start:e.end:e.end] }

func (b *decodedBlock) countBytes() int {
	if b == nil {
		return 0
	}
	return cap(b.selectedGroup) + cap(b.data) + cap(b.groupTags) + cap(b.groups)*int(unsafe.Sizeof(decodedGroup{})) + cap(b.entries)*int(unsafe.Sizeof(decodedEntry{}))
}

// includesGroup reports whether b has the block's entries of group, which is nil for all groups.
func (b *decodedBlock) includesGroup(group []byte) bool {
	return b.selectedGroup == nil || (group != nil && bytes.Equal(b.selectedGroup, group))
}

// findEntry returns the index of the first entry at or above key.
func (b *decodedBlock) findEntry(key []byte) int {
	index := sort.Search(len(b.groups), func(index int) bool {
		group := b.getBytes(b.groups[index].extent)
		return bytes.Compare(group, key[:min(len(key), len(group))]) >= 0
	})
	if index < len(b.groups) && bytes.HasPrefix(key, b.getBytes(b.groups[index].extent)) {
		return b.findEntryInGroup(index, key)
	}
	return b.getFirstEntry(index)
}

// findTarget is findEntry, except that it may return the end if the block lacks the target's group.
func (b *decodedBlock) findTarget(key []byte, target *kv.SeekTarget) int {
	if len(b.groupTags) == 0 || len(target.Group) == 0 || !bytes.HasPrefix(key, target.Group) {
		return b.findEntry(key)
	}
	for index := 0; ; index++ {
		distance := bytes.IndexByte(b.groupTags[index:], getGroupTag(target.GroupHash))
		if distance < 0 {
			return len(b.entries)
		}
		if index += distance; bytes.Equal(b.getBytes(b.groups[index].extent), target.Group) {
			return b.findEntryInGroup(index, key)
		}
	}
}

func getGroupTag(groupHash uint64) byte { return byte(groupHash >> 40) }

func (b *decodedBlock) getFirstEntry(groupIndex int) int {
	if groupIndex == len(b.groups) {
		return len(b.entries)
	}
	return int(b.groups[groupIndex].firstEntry)
}

// findEntryInGroup tries the first entry first, which most seeks select.
func (b *decodedBlock) findEntryInGroup(groupIndex int, key []byte) int {
	first := b.getFirstEntry(groupIndex)
	entries := b.entries[first:b.getFirstEntry(groupIndex+1)]
	isSelected := func(index int) bool {
		return bytes.Compare(b.getBytes(entries[index].suffix), key[entries[index].sharedLength:]) >= 0
	}
	if isSelected(0) {
		return first
	}
	return first + sort.Search(len(entries), isSelected)
}

// appendEntry copies an entry. A nonzero groupLength starts a group, which suffix then begins with.
func (b *decodedBlock) appendEntry(groupLength int, suffix, value []byte) {
	start, sharedLength := len(b.data), 0
	if groupLength > 0 || len(b.groups) == 0 {
		b.groups = append(b.groups, decodedGroup{newExtent(start, start+groupLength), uint32(len(b.entries))})
	} else {
		sharedLength = b.groups[len(b.groups)-1].getLength()
	}
	b.data = append(append(b.data, suffix...), value...)
	b.entries = append(b.entries, decodedEntry{uint32(sharedLength), newExtent(start, start+len(suffix)), newExtent(start+len(suffix), len(b.data))})
}

// setPrefixCodedEntries decodes a data block of directory version 6 or earlier.
func (b *decodedBlock) setPrefixCodedEntries(schema *kv.Schema, payload []byte) {
	*b = decodedBlock{data: b.data[:0], groups: b.groups[:0], entries: b.entries[:0]}
	var entry kv.Entry
	var key, group []byte
	for len(payload) > 0 {
		payload = payload[entry.Decode(payload):]
		if key = append(key[:entry.SharedLength], entry.Suffix...); len(group) > 0 && bytes.HasPrefix(key, group) {
			b.appendEntry(0, key[len(group):], entry.Value)
		} else {
			group = append(group[:0], key[:schema.GetGroupLength(key)]...)
			b.appendEntry(len(group), key, entry.Value)
		}
	}
}

// cloneForCache returns a copy without the bytes of omitted groups.
func (b *decodedBlock) cloneForCache() *decodedBlock {
	if b.selectedGroup == nil {
		clone := &decodedBlock{data: bytes.Clone(b.data), groups: slices.Clone(b.groups), entries: slices.Clone(b.entries), groupTags: make([]byte, len(b.groups))}
		for index, group := range b.groups {
			clone.groupTags[index] = getGroupTag(kv.HashGroup(b.getBytes(group.extent)))
		}
		return clone
	}
	clone := &decodedBlock{selectedGroup: bytes.Clone(b.selectedGroup), data: make([]byte, 0, measureEntries(b.entries)), entries: make([]decodedEntry, 0, len(b.entries))}
	for _, entry := range b.entries {
		clone.appendEntry(len(b.selectedGroup)-int(entry.sharedLength), b.getBytes(entry.suffix), b.getBytes(entry.value))
	}
	return clone
}
