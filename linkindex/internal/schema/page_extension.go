package schema

import (
	"encoding/binary"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cutwater/cutwater/crawl"
)

// The extension of a page has the fields that schema version 2 lacks. It is absent if they
// are zero, so such a page has the same encoding in all schema versions.
//
//	byte     the negated crawl.DeletionReason, plus revisionFlag and revocationFlag
//	varint   with revisionFlag: the revision
//	varint   with revocationFlag: the fetch time, then Revision and Generation of the crawl.Revocation,
//	         whose FetchedAt replaces the fetch time in the fixed header, which the stores compare
//
// crawl.DeletionBlocked is stored as rewrittenFlag instead.
const (
	deletionReasonMask = 0x03
	revisionFlag       = 0x04
	revocationFlag     = 0x08
	maxExtensionBytes  = 1 + 4*binary.MaxVarintLen64
)

func hasExtension(change *crawl.Change) bool {
	return change.Revision != 0 || change.DeletionReason < crawl.DeletionGone || !change.Revocation.IsZero()
}

// getHeaderTime returns the time of the fixed header.
func getHeaderTime(change *crawl.Change) time.Time {
	if change.Revocation.IsZero() {
		return change.FetchedAt
	}
	return change.Revocation.FetchedAt
}

func appendExtension(value []byte, change *crawl.Change) []byte {
	flagsOffset := len(value)
	value = append(value, byte(-min(change.DeletionReason, crawl.DeletionGone)))
	if change.Revision != 0 {
		value[flagsOffset] |= revisionFlag
		value = binary.AppendVarint(value, change.Revision)
	}
	if revocation := change.Revocation; !revocation.IsZero() {
		value[flagsOffset] |= revocationFlag
		for _, field := range []int64{change.FetchedAt.UnixNano(), revocation.Revision, revocation.Generation} {
			value = binary.AppendVarint(value, field)
		}
	}
	return value
}

func (d *PageDecoder) readVarint() int64 { return protowire.DecodeZigZag(d.readUvarint()) }

func (d *PageDecoder) readExtension() {
	flags := d.readUvarint()
	if flags&revisionFlag != 0 {
		d.Revision = d.readVarint()
	}
	if flags&revocationFlag != 0 {
		d.Revocation.FetchedAt, d.FetchedAt = time.Unix(0, d.FetchedAt).UTC(), d.readVarint()
		d.Revocation.Revision, d.Revocation.Generation = d.readVarint(), d.readVarint()
	}
	reason := -crawl.DeletionReason(flags & deletionReasonMask)
	if flags&^(deletionReasonMask|revisionFlag|revocationFlag) != 0 || !reason.IsValid() || (reason != crawl.DeletionGone && d.Kind != crawl.KindDeleted) {
		d.setError("extension flags %#x are invalid for kind %d", flags, d.Kind)
		return
	}
	d.DeletionReason = reason
}
