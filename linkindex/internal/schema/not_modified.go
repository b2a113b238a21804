package schema

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cutwater/cutwater/crawl"
)

// A value of NotModifiedColumn is an encoded page of crawl.KindNotModified, or the form that a revert writes:
//
//	byte   PageFormat
//	byte   crawl.KindNotModified, plus rewrittenFlag
//	int64  the time before which records are revoked, which the stores compare
//	int64  the time of the restored record, or NeverSeen
//
// The first time is after the revoked record or the start of the revert, so that a replay needs no
// comparison of values. The form needs cluster version 8.
const (
	revokingRecordFlags = byte(crawl.KindNotModified) | rewrittenFlag
	revokingRecordBytes = FixedHeaderBytes + 8
	// NeverSeen is the SeenAt of a page without a not-modified record.
	NeverSeen = math.MinInt64
)

// NotModifiedRecord is a decoded value of NotModifiedColumn. Its times are in Unix nanoseconds.
type NotModifiedRecord struct {
	// Rank orders the values. It equals SeenAt unless a revert has revoked the records before it.
	Rank, SeenAt int64
}

// HasRevocation reports whether a revert has written r.
func (r NotModifiedRecord) HasRevocation() bool { return r.Rank != r.SeenAt }

// EncodeRecord returns the stored form of r.
func (r NotModifiedRecord) EncodeRecord() []byte {
	if !r.HasRevocation() {
		// The redirect target, the content hash and the links are empty.
		return append(binary.BigEndian.AppendUint64([]byte{PageFormat, byte(crawl.KindNotModified)}, uint64(r.Rank)), 0, 0, 0)
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{PageFormat, revokingRecordFlags}, uint64(r.Rank)), uint64(r.SeenAt))
}

// DecodeNotModifiedRecord takes a value of NotModifiedColumn.
func DecodeNotModifiedRecord(value []byte) (NotModifiedRecord, error) {
	rank, err := DecodeFetchTime(value)
	switch {
	case err != nil || value[1] != revokingRecordFlags:
		return NotModifiedRecord{rank, rank}, err
	case len(value) != revokingRecordBytes:
		return NotModifiedRecord{}, fmt.Errorf("%w: a revoking not-modified record has %d bytes, expected %d", ErrInvalidPageEncoding, len(value), revokingRecordBytes)
	default:
		return NotModifiedRecord{rank, int64(binary.BigEndian.Uint64(value[FixedHeaderBytes:]))}, nil
	}
}

// isNotModifiedRecord takes a value with a whole header.
func isNotModifiedRecord(value []byte) bool {
	return crawl.Kind(value[1]&(kindMask|extensionFlag)) == crawl.KindNotModified
}

// compareTiedRecords orders two values of NotModifiedColumn with the same rank. The later SeenAt wins.
func compareTiedRecords(a, b []byte) (int, error) {
	recordA, errA := DecodeNotModifiedRecord(a)
	recordB, errB := DecodeNotModifiedRecord(b)
	return cmp.Compare(recordA.SeenAt, recordB.SeenAt), cmp.Or(errA, errB)
}
