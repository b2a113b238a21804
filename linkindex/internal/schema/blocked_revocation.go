package schema

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// MayBeRevokingBlockTombstone reports whether the version that starts with header is the tombstone
// of a block, and may have a revocation.
func MayBeRevokingBlockTombstone(header []byte) bool {
	return len(header) >= FixedHeaderBytes && header[1]&(kindMask|rewrittenFlag|extensionFlag) == byte(crawl.KindDeleted)|rewrittenFlag|extensionFlag
}

// erasedVersionRowPrefix and the hash of a revoking block tombstone form a row of MetadataTable. Its
// value is the digest of the version that the block has erased, followed by that of its exported form
// if it had hidden links.
const erasedVersionRowPrefix = "erased_version/"

func getErasedVersionKey(url string, tombstone []byte) client.Key {
	row := fmt.Sprintf("%s%.16x%.16x", erasedVersionRowPrefix, sha256.Sum256([]byte(url)), sha256.Sum256(tombstone))
	return client.Key{Table: MetadataTable, Row: row, Column: ValueColumn}
}

func computeVersionDigest(page crawl.Change) []byte {
	page.Revocation, page.LastSeenAt = crawl.Revocation{}, time.Time{}
	digest := sha256.Sum256(EncodePage(&page))
	return digest[:]
}

// RecordErasedVersion is called when tombstone takes the place of the version erased. It writes
// nothing unless that is the tombstone of a block, with a revocation.
func RecordErasedVersion(transaction client.ReadWriter, url string, erased, tombstone []byte) error {
	if !MayBeRevokingBlockTombstone(tombstone) {
		return nil
	}
	page, erasedErr := DecodeOriginalPage(url, erased)
	replacement, tombstoneErr := DecodeOriginalPage(url, tombstone)
	if err := cmp.Or(erasedErr, tombstoneErr); err != nil || page.Kind == crawl.KindDeleted || replacement.Revocation.IsZero() {
		return err
	}
	digests := computeVersionDigest(*page)
	var decoder PageDecoder
	if visible, err := decoder.ReadPage(url, erased); err != nil {
		return err
	} else if visible.OmitsLinks {
		digests = append(digests, computeVersionDigest(*visible)...)
	}
	transaction.Set(getErasedVersionKey(url, tombstone), digests)
	return nil
}

// InheritBlockedRevocation returns incoming with the revocation of stored, if that is the tombstone by
// which a block has replaced the same version after a revert restored it. Otherwise it returns nil.
func InheritBlockedRevocation(ctx context.Context, reader client.Reader, url string, incoming, stored []byte) ([]byte, error) {
	if !MayBeRevokingBlockTombstone(stored) {
		return nil, nil
	}
	tombstone, storedErr := DecodeOriginalPage(url, stored)
	page, incomingErr := DecodeOriginalPage(url, incoming)
	if err := cmp.Or(storedErr, incomingErr); err != nil {
		return nil, err
	} else if !page.FetchedAt.Equal(tombstone.FetchedAt) || page.Revision != tombstone.Revision || page.Kind == crawl.KindDeleted {
		return nil, nil
	}
	digest, err := reader.Get(ctx, getErasedVersionKey(url, stored))
	if err != nil {
		return nil, err
	}
	incomingDigest := computeVersionDigest(*page)
	isErased := bytes.HasPrefix(digest.Value, incomingDigest) || bytes.HasSuffix(digest.Value, incomingDigest)
	if !digest.Exists {
		// The tombstone is from an export or an earlier release. If the revoked version had this fetch
		// time and revision too, incoming may be that version.
		isErased = !page.FetchedAt.Equal(tombstone.Revocation.FetchedAt) || page.Revision != tombstone.Revocation.Revision
	}
	if !isErased {
		return nil, nil
	}
	page.InheritRevocation(tombstone)
	return EncodePage(page), nil
}
