package schema

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// A value of NotModifiedColumn is an encoded page of crawl.KindNotModified. RestoredRecordColumn has the
// record that a revert has restored, in that form or with a revocation:
//
//	byte   PageFormat
//	byte   crawl.KindNotModified, plus rewrittenFlag
//	int64  the time before which records are revoked
//	int64  the time of the restored record, or NeverSeen
//
// The first time is after the revoked record or the start of the revert. The greater of the two cells is
// the record of the page. v0.4.0 reads only NotModifiedColumn, and fails on a tie with any other form, so
// writers keep the SeenAt of that record there. RestoredRecordColumn needs cluster version 8.
const (
	revokingRecordFlags = byte(crawl.KindNotModified) | rewrittenFlag
	revokingRecordBytes = FixedHeaderBytes + 8
	// NeverSeen is the SeenAt of a page without a not-modified record.
	NeverSeen = math.MinInt64
)

// NotModifiedRecord is a decoded value of either column. Its times are in Unix nanoseconds.
type NotModifiedRecord struct {
	// Rank orders the values. It equals SeenAt unless a revert has revoked the records before it.
	Rank, SeenAt int64
}

// HasRevocation reports whether a revert has written r.
func (r NotModifiedRecord) HasRevocation() bool { return r.Rank != r.SeenAt }

// CompareRecord is the order of the records of a page. Among equal ranks, the later SeenAt wins.
func (r NotModifiedRecord) CompareRecord(other NotModifiedRecord) int {
	return cmp.Or(cmp.Compare(r.Rank, other.Rank), cmp.Compare(r.SeenAt, other.SeenAt))
}

// EncodeSeenTime returns the value of NotModifiedColumn for a page whose record is r.
func (r NotModifiedRecord) EncodeSeenTime() []byte {
	return NotModifiedRecord{r.SeenAt, r.SeenAt}.EncodeRecord()
}

// EncodeRecord returns the stored form of r.
func (r NotModifiedRecord) EncodeRecord() []byte {
	if !r.HasRevocation() {
		// The redirect target, the content hash and the links are empty.
		return append(binary.BigEndian.AppendUint64([]byte{PageFormat, byte(crawl.KindNotModified)}, uint64(r.Rank)), 0, 0, 0)
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{PageFormat, revokingRecordFlags}, uint64(r.Rank)), uint64(r.SeenAt))
}

// DecodeNotModifiedRecord takes a value of either column.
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

// IsRevokingRecord reports whether value is a not-modified record with a revocation.
func IsRevokingRecord(value []byte) bool {
	return len(value) >= FixedHeaderBytes && value[1] == revokingRecordFlags
}

// SetRestoredRecord writes both cells of row, so NotModifiedColumn alone shows a change or a conflict.
func SetRestoredRecord(writer client.ReadWriter, row string, record NotModifiedRecord) {
	writer.Set(client.Key{Table: PageTable, Row: row, Column: RestoredRecordColumn}, record.EncodeRecord())
	writer.Set(client.Key{Table: PageTable, Row: row, Column: NotModifiedColumn}, record.EncodeSeenTime())
}

// SelectRecordCell takes the cells of NotModifiedColumn and RestoredRecordColumn in a row, and returns
// the one that has the record of the page, or one that is malformed.
func SelectRecordCell(latest, restored client.Cell) client.Cell {
	if !restored.Exists {
		return latest
	} else if !latest.Exists {
		return restored
	}
	latestRecord, latestErr := DecodeNotModifiedRecord(latest.Value)
	restoredRecord, restoredErr := DecodeNotModifiedRecord(restored.Value)
	if latestErr != nil || (restoredErr == nil && latestRecord.CompareRecord(restoredRecord) > 0) {
		return latest
	}
	return restored
}

// ReadRecordCells returns the result of SelectRecordCell in the row of each of keys.
func ReadRecordCells(ctx context.Context, reader client.Reader, keys []client.Key) ([]client.Cell, error) {
	cellKeys := make([]client.Key, 0, 2*len(keys))
	for _, key := range keys {
		cellKeys = append(cellKeys,
			client.Key{Table: PageTable, Row: key.Row, Column: NotModifiedColumn},
			client.Key{Table: PageTable, Row: key.Row, Column: RestoredRecordColumn})
	}
	cells, err := reader.BatchGet(ctx, cellKeys)
	if err != nil {
		return nil, err
	}
	for index := range keys {
		cells[index] = SelectRecordCell(cells[2*index], cells[2*index+1])
	}
	return cells[:len(keys)], nil
}

// isNotModifiedRecord takes a value with a whole header.
func isNotModifiedRecord(value []byte) bool {
	return crawl.Kind(value[1]&(kindMask|extensionFlag)) == crawl.KindNotModified
}

// compareTiedRecords orders two encoded records with the same rank.
func compareTiedRecords(a, b []byte) (int, error) {
	recordA, errA := DecodeNotModifiedRecord(a)
	recordB, errB := DecodeNotModifiedRecord(b)
	return recordA.CompareRecord(recordB), cmp.Or(errA, errB)
}
