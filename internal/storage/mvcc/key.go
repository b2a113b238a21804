package mvcc

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// Keyspace is the first byte of an engine key.
type Keyspace byte

// The keyspaces that are partitioned by row.
const (
	KeyspaceData          Keyspace = 'd'
	KeyspaceNotifications Keyspace = 'n'
)

// The families that only the stores know.
const (
	familyOutcome rowcodec.Family = 'o'
	// FamilyReadLock has only tombstones, which garbage collection drops at the safe point.
	FamilyReadLock rowcodec.Family = 'r'
	familySpill    rowcodec.Family = 's'
	// familyNotify has only tombstones, from which a backup recovers notifications.
	familyNotify rowcodec.Family = 'w'
)

// kind is the last byte of a data key. A rollup sorts before a delta with the
// same timestamp, which it includes.
type kind byte

const (
	kindRollup kind = iota
	kindDelta
	kindValue
	kindTombstone
	kindReference
	// kindExpanded is the whole value of a version that was written as kindPatch. Where both
	// exist, it sorts first.
	kindExpanded
	kindPatch
)

func (k kind) isCounter() bool { return k <= kindDelta }

// hasValue reports whether a version can be the target of a reference or the base of a patch.
func (k kind) hasValue() bool { return k == kindValue || k >= kindExpanded }

const (
	timestampLength = 8
	// versionLength is the length of the timestamp and kind that end a data key.
	versionLength = timestampLength + 1
)

// Schema describes the data keys to a tree. A key's group is its row key up to the
// first byte 0 or 1. So a Bloom filter tells whether a run holds any key of a row,
// and also serves scans of the rows that an application groups under such a separator.
var Schema = kv.Schema{
	GetGroupLength: getGroupPrefixLength,
	GetRowLength:   getRowPrefixLength,
	VersionLength:  versionLength,
	Describe: func(key []byte) (uint64, bool) {
		return dataKey(key).getTimestamp(), dataKey(key).getKind() == kindTombstone
	},
}

func getGroupPrefixLength(key []byte) int { return min(findEscapedByte(key)+1, len(key)) }

func isSameGroup(first, second []byte) bool {
	return bytes.HasPrefix(second, first[:getGroupPrefixLength(first)])
}

func getRowPrefixLength(key []byte) int {
	if index := bytes.IndexByte(key, 0); index >= 0 {
		return index + 1
	}
	return len(key)
}

// GetBound returns the least engine key of row in the keyspace.
func (k Keyspace) GetBound(row []byte) []byte {
	return k.appendRow(make([]byte, 0, len(row)+8), row)
}

// GetSpan returns the bounds of the keys of the rows [start, end).
func (k Keyspace) GetSpan(start, end []byte) (lower, upper []byte) {
	return k.GetBound(start), k.GetBound(end)
}

func (k Keyspace) appendRow(key, row []byte) []byte {
	return appendEscaped(append(key, byte(k)), row)
}

// appendEscaped appends text and a terminator.
func appendEscaped(key, text []byte) []byte {
	for {
		index := findEscapedByte(text)
		key = append(key, text[:index]...)
		if index == len(text) {
			return append(key, 0)
		}
		key, text = append(key, 1, text[index]+1), text[index+1:]
	}
}

// findEscapedByte returns the index of the first byte 0 or 1, or the length of text.
// It examines eight bytes at a time. The subtraction borrows only from the bytes
// after such a byte, so the lowest bit of the result is exact.
func findEscapedByte(text []byte) (index int) {
	const twos, highBits = 0x0202020202020202, 0x8080808080808080
	for ; index+8 <= len(text); index += 8 {
		word := binary.LittleEndian.Uint64(text[index:])
		if found := (word - twos) &^ word & highBits; found != 0 {
			return index + bits.TrailingZeros64(found)/8
		}
	}
	for index < len(text) && text[index] > 1 {
		index++
	}
	return index
}

// cutEscaped returns a copy of the text that appendEscaped wrote at the start
// of key, and the rest of key.
func cutEscaped(key []byte) (text, rest []byte) {
	escaped, rest, _ := bytes.Cut(key, []byte{0})
	return appendUnescaped(make([]byte, 0, len(escaped)), escaped), rest
}

// appendUnescaped inverts appendEscaped. escaped has no terminator.
func appendUnescaped(text, escaped []byte) []byte {
	for {
		index := bytes.IndexByte(escaped, 1)
		if index < 0 {
			return append(text, escaped...)
		}
		text, escaped = append(append(text, escaped[:index]...), escaped[index+1]-1), escaped[index+2:]
	}
}

// DecodeRow returns the row key of an engine key.
func DecodeRow(key []byte) []byte {
	row, _ := cutEscaped(key[1:])
	return row
}

func appendColumn(rowPrefix []byte, family rowcodec.Family, column []byte) []byte {
	return appendEscaped(append(rowPrefix, byte(family)), column)
}

func appendColumnPrefix(key, row []byte, family rowcodec.Family, column []byte) []byte {
	return appendColumn(KeyspaceData.appendRow(key, row), family, column)
}

func appendVersion(columnPrefix []byte, timestamp uint64, versionKind kind) []byte {
	return append(appendTimestamp(columnPrefix, timestamp), byte(versionKind))
}

// appendTimestamp returns a version prefix, which is a data key without its kind.
func appendTimestamp(columnPrefix []byte, timestamp uint64) []byte {
	return binary.BigEndian.AppendUint64(columnPrefix, ^timestamp)
}

// dataKey is an engine key in KeyspaceData.
type dataKey []byte

func (k dataKey) getColumnPrefix() []byte    { return k[:len(k)-versionLength] }
func (k dataKey) getVersionPrefix() []byte   { return k[:len(k)-1] }
func (k dataKey) getFamily() rowcodec.Family { return rowcodec.Family(k[getRowPrefixLength(k)]) }
func (k dataKey) getKind() kind              { return kind(k[len(k)-1]) }
func (k dataKey) getTimestamp() uint64       { return ^binary.BigEndian.Uint64(k[len(k)-versionLength:]) }

// isOutcome needs no search for the family, since an outcome's column is empty.
func (k dataKey) isOutcome() bool {
	return k[len(k)-versionLength-2] == byte(familyOutcome) && k[len(k)-versionLength-3] == 0
}

// hasSameColumn accepts an empty other.
func (k dataKey) hasSameColumn(other dataKey) bool {
	return len(k) == len(other) && bytes.Equal(k.getColumnPrefix(), other.getColumnPrefix())
}

// EncodeNotificationKey returns the engine key of a notification.
func EncodeNotificationKey(notification Notification) []byte {
	return appendNotificationKey(make([]byte, 0, len(notification.Row)+len(notification.Observer)+2*timestampLength), notification)
}

func appendNotificationKey(key []byte, notification Notification) []byte {
	key = appendEscaped(KeyspaceNotifications.appendRow(key, notification.Row), []byte(notification.Observer))
	return binary.BigEndian.AppendUint64(key, notification.Timestamp)
}

func decodeNotificationKey(key []byte) Notification {
	row, rest := cutEscaped(key[1:])
	observer, rest := cutEscaped(rest)
	return Notification{Observer: string(observer), Row: row, Timestamp: binary.BigEndian.Uint64(rest)}
}

// appendReferencedPrefix appends the version prefix of the target of r, given one of its row's keys.
func appendReferencedPrefix(buffer []byte, r rowcodec.Reference, rowKey []byte) []byte {
	rowPrefix := append(buffer, rowKey[:getRowPrefixLength(rowKey)]...)
	return appendTimestamp(appendColumn(rowPrefix, rowcodec.FamilyCell, r.GetColumn()), r.GetTimestamp())
}
