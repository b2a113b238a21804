package schema

import (
	"cmp"

	"github.com/cutwater/cutwater/crawl"
)

// MayBeRevokingBlockTombstone reports whether the version that starts with header is the tombstone
// of a block, and may have a revocation.
func MayBeRevokingBlockTombstone(header []byte) bool {
	return len(header) >= FixedHeaderBytes && header[1]&(kindMask|rewrittenFlag|extensionFlag) == byte(crawl.KindDeleted)|rewrittenFlag|extensionFlag
}

// InheritBlockedRevocation returns incoming with the revocation of stored, if that is the tombstone by
// which a block has replaced the same fetch after a revert restored it. Otherwise it returns nil.
func InheritBlockedRevocation(url string, incoming, stored []byte) ([]byte, error) {
	if !MayBeRevokingBlockTombstone(stored) {
		return nil, nil
	}
	tombstone, storedErr := DecodeOriginalPage(url, stored)
	page, incomingErr := DecodeOriginalPage(url, incoming)
	if err := cmp.Or(storedErr, incomingErr); err != nil {
		return nil, err
	}
	isSameFetch := page.FetchedAt.Equal(tombstone.FetchedAt) && page.Revision == tombstone.Revision
	// If the revoked version had this fetch time and revision too, incoming may be that version.
	mayBeRevoked := page.FetchedAt.Equal(tombstone.Revocation.FetchedAt) && page.Revision == tombstone.Revocation.Revision
	if !isSameFetch || mayBeRevoked || page.Kind == crawl.KindDeleted {
		return nil, nil
	}
	page.InheritRevocation(tombstone)
	return EncodePage(page), nil
}
