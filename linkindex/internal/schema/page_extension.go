package schema

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cutwater/cutwater/crawl"
)

// The extension of a page has the fields that schema version 2 lacks. It is absent if they
// are zero, so such a page has the same encoding in all schema versions.
//
//	byte     the negated crawl.DeletionReason, plus revisionFlag
//	varint   with revisionFlag: the revision
//
// crawl.DeletionBlocked is stored as rewrittenFlag instead.
const (
	deletionReasonMask = 0x03
	revisionFlag       = 0x04
	maxExtensionBytes  = 1 + binary.MaxVarintLen64
)

func hasExtension(change *crawl.Change) bool {
	return change.Revision != 0 || change.DeletionReason < crawl.DeletionGone
}

func appendExtension(value []byte, change *crawl.Change) []byte {
	flags := byte(-min(change.DeletionReason, crawl.DeletionGone))
	if change.Revision == 0 {
		return append(value, flags)
	}
	return binary.AppendVarint(append(value, flags|revisionFlag), change.Revision)
}

func (d *PageDecoder) readExtension() {
	flags := d.readUvarint()
	if flags&revisionFlag != 0 {
		d.Revision = protowire.DecodeZigZag(d.readUvarint())
	}
	reason := -crawl.DeletionReason(flags & deletionReasonMask)
	if flags&^(deletionReasonMask|revisionFlag) != 0 || !reason.IsValid() || (reason != crawl.DeletionGone && d.Kind != crawl.KindDeleted) {
		d.setError("extension flags %#x are invalid for kind %d", flags, d.Kind)
		return
	}
	d.DeletionReason = reason
}
