package kv

import (
	"bytes"
	"slices"
)

// Span is the keys [Lower, Upper).
type Span struct{ Lower, Upper []byte }

// Overlaps reports whether the spans have a common key.
func (s Span) Overlaps(other Span) bool {
	return bytes.Compare(s.Lower, other.Upper) < 0 && bytes.Compare(other.Lower, s.Upper) < 0
}

// GetMinKey returns the least of keys.
func GetMinKey(keys ...[]byte) []byte { return slices.MinFunc(keys, bytes.Compare) }

// GetMaxKey returns the greatest of keys.
func GetMaxKey(keys ...[]byte) []byte { return slices.MaxFunc(keys, bytes.Compare) }

// ExtendToRows returns the least span of whole rows that contains span.
func (s *Schema) ExtendToRows(span Span) Span {
	span.Lower = span.Lower[:s.GetRowLength(span.Lower)]
	if rowLength := s.GetRowLength(span.Upper); rowLength < len(span.Upper) {
		span.Upper = bytes.Clone(span.Upper[:rowLength])
		span.Upper[rowLength-1]++
	}
	return span
}

// TimestampRange has the least and the greatest timestamp of some keys. The least is
// inverted, so that the zero value describes no key.
type TimestampRange struct{ invertedMin, max uint64 }

// NewTimestampRange returns the range with these inclusive bounds.
func NewTimestampRange(minTimestamp, maxTimestamp uint64) TimestampRange {
	return TimestampRange{^minTimestamp, maxTimestamp}
}

// GetMax returns the greatest timestamp.
func (r TimestampRange) GetMax() uint64 { return r.max }

// Extend makes r cover other.
func (r *TimestampRange) Extend(other TimestampRange) {
	r.invertedMin, r.max = max(r.invertedMin, other.invertedMin), max(r.max, other.max)
}

// Overlaps reports whether the ranges have a common timestamp.
func (r TimestampRange) Overlaps(other TimestampRange) bool {
	return ^r.invertedMin <= other.max && ^other.invertedMin <= r.max
}
