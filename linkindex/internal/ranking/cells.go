package ranking

import (
	"encoding/binary"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// The indexes of summary.fields.
const (
	// linkField and followedField count the external links of a target, or the links of a pair.
	linkField = iota
	followedField
	// referrerField counts the referring domains of a target or of a domain.
	referrerField
	// stateField has the PageState of a target.
	stateField
	// overflowField counts the members that have rows of their own.
	overflowField
	fieldCount
)

// summary is the value of a target, a pair of domains or a domain. The members of a target are its
// anchors, those of a pair are its targets, and those of a domain are the positions of its URLs in
// the ranked lists. All numbers are signed, since an update may meet a damaged row.
//
// It is stored as a byte with a bit for each field that is not zero, those fields, and the members.
// A summary without either is not stored.
type summary struct {
	fields [fieldCount]int64
	// members is in the order of compareMembers.
	members []member
}

// member is an element of a multiset.
type member struct {
	name  string
	count int64
	// overflowCount is the part of count that was read from the member's own row.
	overflowCount int64
}

func (s *summary) appendEncoded(value []byte) []byte {
	if s.fields == [fieldCount]int64{} && len(s.members) == 0 {
		return value
	}
	maskIndex := len(value)
	value = append(value, 0)
	for index, field := range s.fields {
		if field != 0 {
			value[maskIndex] |= 1 << index
			value = binary.AppendVarint(value, field)
		}
	}
	for _, m := range s.members {
		value = binary.AppendVarint(appendString(value, m.name), m.count)
	}
	return value
}

// decodeSummary returns a summary whose names alias cell.Value, or a *schema.MalformedRowError.
// Its members are appended to buffer[:0].
func decodeSummary(cell client.Cell, buffer []member) (summary, error) {
	decoded := summary{members: buffer[:0]}
	if !cell.Exists {
		return decoded, nil
	}
	reader := valueReader{unread: cell.Value}
	mask := reader.readByte()
	for index := range decoded.fields {
		if mask&(1<<index) != 0 {
			decoded.fields[index] = reader.readNumber()
		}
	}
	for len(reader.unread) > 0 {
		decoded.members = append(decoded.members, member{name: reader.readString(), count: reader.readNumber()})
	}
	if reader.isMalformed || mask >= 1<<fieldCount {
		return summary{}, &schema.MalformedRowError{Key: cell.Key}
	}
	return decoded, nil
}

// encodeCount returns an absent cell for zero.
func encodeCount(key client.Key, count int64) client.Cell {
	if count == 0 {
		return client.Cell{Key: key}
	}
	return client.Cell{Key: key, Value: binary.AppendVarint(nil, count), Exists: true}
}

// decodeCount returns the number in a cell of an overflow table or of clusterTable, or zero if it is absent.
func decodeCount(cell client.Cell) (int64, error) {
	count, length := binary.Varint(cell.Value)
	if cell.Exists && (count == 0 || length != len(cell.Value)) {
		return 0, &schema.MalformedRowError{Key: cell.Key}
	}
	return count, nil
}

func appendString(value []byte, text string) []byte {
	return append(binary.AppendUvarint(value, uint64(len(text))), text...)
}

// valueReader decodes consecutive parts of a value. After an error, nothing is unread.
type valueReader struct {
	unread      []byte
	isMalformed bool
}

func (r *valueReader) markMalformed() { r.unread, r.isMalformed = nil, true }

func (r *valueReader) readByte() (value byte) {
	if len(r.unread) == 0 {
		r.markMalformed()
		return 0
	}
	value, r.unread = r.unread[0], r.unread[1:]
	return value
}

func (r *valueReader) readNumber() int64 {
	number, length := binary.Varint(r.unread)
	if length <= 0 {
		r.markMalformed()
		return 0
	}
	r.unread = r.unread[length:]
	return number
}

// readString returns a string that aliases the value.
func (r *valueReader) readString() string { return schema.AliasString(r.readBytes()) }

func (r *valueReader) readBytes() (content []byte) {
	byteCount, length := binary.Uvarint(r.unread)
	if length <= 0 || byteCount > uint64(len(r.unread)-length) {
		r.markMalformed()
		return nil
	}
	end := length + int(byteCount)
	content, r.unread = r.unread[length:end:end], r.unread[end:]
	return content
}
