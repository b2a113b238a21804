package table

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/crlib/crbytes"
)

// difference describes a string by its base: a prefix of that, a literal, and a suffix of that.
type difference struct {
	prefixLength, suffixLength int
	literal                    extent
}

func (d difference) getLength() int { return d.prefixLength + d.literal.getLength() + d.suffixLength }

// groupSearch compares the ascending groups of a block with a target, without building them. Each copy
// would wait for the stores of the previous one, which was half the time of decoding small rows.
type groupSearch struct {
	target []byte
	// groups has the previous groups, after an empty one. The last shares matchedLength bytes with target.
	groups        []difference
	matchedLength int
	suffix        []byte
}

func (s *groupSearch) startSearch(target []byte) {
	s.target, s.groups, s.matchedLength = append(slices.Grow(s.target[:0], 1), target...), append(s.groups[:0], difference{}), 0
}

func (s *groupSearch) getLastLength() int { return s.groups[len(s.groups)-1].getLength() }

// compareNextGroup returns the order of a group and the target. All earlier groups must be below that.
func (s *groupSearch) compareNextGroup(text []byte, group difference) int {
	if s.groups = append(s.groups, group); group.prefixLength > s.matchedLength {
		return -1
	}
	s.matchedLength = group.prefixLength
	unmatched := s.matchBytes(text[group.literal.start:group.literal.end])
	if len(unmatched) == 0 {
		s.suffix = slices.Grow(s.suffix[:0], group.suffixLength)[:group.suffixLength]
		s.copyBytes(s.suffix, text, len(s.groups)-1, group.getLength()-group.suffixLength)
		unmatched = s.matchBytes(s.suffix)
	}
	if rest := s.target[s.matchedLength:]; len(unmatched) > 0 && len(rest) > 0 {
		return cmp.Compare(unmatched[0], rest[0])
	}
	return cmp.Compare(group.getLength(), len(s.target))
}

// matchBytes extends matchedLength by a prefix of part, and returns the rest of part.
func (s *groupSearch) matchBytes(part []byte) (unmatched []byte) {
	length := crbytes.CommonPrefix(part, s.target[s.matchedLength:])
	s.matchedLength += length
	return part[length:]
}

// copyBytes fills destination with the bytes from offset on of the group at index.
func (s *groupSearch) copyBytes(destination, text []byte, index, offset int) {
	for ; len(destination) > 0; index-- {
		group := &s.groups[index]
		if offset+len(destination) <= group.prefixLength {
			continue
		}
		if length := group.prefixLength - offset; length > 0 {
			s.copyBytes(destination[:length], text, index-1, offset)
			destination, offset = destination[length:], group.prefixLength
		}
		if start := int(group.literal.start) + offset - group.prefixLength; start < int(group.literal.end) {
			length := copy(destination, text[start:group.literal.end])
			destination, offset = destination[length:], offset+length
		}
		offset += s.groups[index-1].getLength() - group.getLength()
	}
}
