package schema

import (
	"cmp"
	"crypto/sha256"
	"strings"

	"github.com/cutwater/cutwater/crawl"
)

// The tombstone of a block has the rank of the version that it has erased, and loses the tie. If that
// version was reverted, its record has a lower rank. The tombstone then recognizes it by a digest.

// erasedDigestPrefix precedes the digest in the field of the content hash. v0.4.0 accepts a tombstone
// with a content hash, and derives nothing from it.
const erasedDigestPrefix = "erased:"

// MayBeRevokingBlockTombstone reports whether the version that starts with header is the tombstone
// of a block, and may have a revocation.
func MayBeRevokingBlockTombstone(header []byte) bool {
	return len(header) >= FixedHeaderBytes && header[1]&(kindMask|rewrittenFlag|extensionFlag) == byte(crawl.KindDeleted)|rewrittenFlag|extensionFlag
}

// computeVersionDigest covers all of a version with a valid header but its rank. It is part of the stored format.
func computeVersionDigest(value []byte) string {
	decoder := PageDecoder{Kind: GetKind(value), unread: value[FixedHeaderBytes:]}
	if value[1]&extensionFlag != 0 {
		decoder.readExtension()
	}
	hash := sha256.New()
	hash.Write([]byte{value[1] &^ extensionFlag})
	hash.Write(decoder.unread)
	var digest []byte
	for _, bits := range hash.Sum(nil)[:crawl.VersionDigestLength/2] {
		digest = append(digest, crawl.VersionDigestAlphabet[bits>>4], crawl.VersionDigestAlphabet[bits&0x0f])
	}
	return string(digest)
}

// BuildBlockTombstone returns the form under a block of a version of the page url. That of a deletion
// is the deletion. Only the header must be valid, so that a block also removes a damaged page.
func BuildBlockTombstone(url string, value []byte) (*crawl.Change, error) {
	var decoder PageDecoder
	if err := decoder.ReadHeader(url, value); err != nil {
		return nil, err
	}
	page := decoder.GetChange(url)
	if page.Kind == crawl.KindDeleted {
		return page, nil
	}
	tombstone := &crawl.Change{
		URL: url, FetchedAt: page.FetchedAt, Revision: page.Revision, Revocation: page.Revocation,
		Kind: crawl.KindDeleted, DeletionReason: crawl.DeletionBlocked, ErasedDigest: computeVersionDigest(value),
	}
	if !decoder.HasHiddenLinks() {
		return tombstone, nil
	}
	if visible, err := decoder.ReadPage(url, value); err == nil && len(decoder.HiddenLinks) > 0 {
		exportedDigest := computeVersionDigest(EncodePage(visible))
		decoder.restoreHiddenLinks(visible)
		tombstone.ErasedDigest = computeVersionDigest(EncodePage(visible)) + exportedDigest
	}
	return tombstone, nil
}

// HasSameFetch reports whether two versions have the same fetch time and revision.
func HasSameFetch(a, b *crawl.Change) bool {
	return a.FetchedAt.Equal(b.FetchedAt) && a.Revision == b.Revision
}

// HasSameErasedDigest reports whether the digests of two block tombstones identify the same version,
// or one identifies the exported form of the other.
func HasSameErasedDigest(a, b *crawl.Change) bool {
	hasOriginalOf := func(digests, other string) bool {
		original := other[:min(len(other), crawl.VersionDigestLength)]
		return original != "" && (strings.HasPrefix(digests, original) || strings.HasSuffix(digests, original))
	}
	return hasOriginalOf(a.ErasedDigest, b.ErasedDigest) || hasOriginalOf(b.ErasedDigest, a.ErasedDigest)
}

// inheritBlockedRevocation returns loser with the revocation of winner, if that is the tombstone by which
// a block has replaced the same version after a revert restored it. Otherwise it returns nil.
func inheritBlockedRevocation(url string, loser, winner []byte) ([]byte, error) {
	if !MayBeRevokingBlockTombstone(winner) {
		return nil, nil
	}
	tombstone, winnerErr := DecodeOriginalPage(url, winner)
	blockedLoser, loserErr := BuildBlockTombstone(url, loser)
	if err := cmp.Or(winnerErr, loserErr); err != nil || !HasSameFetch(blockedLoser, tombstone) || GetKind(loser) == crawl.KindDeleted {
		return nil, err
	}
	isErased := HasSameErasedDigest(tombstone, blockedLoser)
	if tombstone.ErasedDigest == "" {
		// If the revoked version had this fetch time and revision too, loser may be that version.
		isErased = !tombstone.FetchedAt.Equal(tombstone.Revocation.FetchedAt) || tombstone.Revision != tombstone.Revocation.Revision
	}
	if !isErased {
		return nil, nil
	}
	page, err := DecodeOriginalPage(url, loser)
	if err != nil {
		return nil, err
	}
	page.InheritRevocation(tombstone)
	return EncodePage(page), nil
}

// ErasedVersionSearch finds the version that replaces Winner, the greatest version of the page URL.
type ErasedVersionSearch struct {
	URL    string
	Winner []byte
	// Result is the greatest result of inheritBlockedRevocation so far, or nil.
	Result []byte
}

// AddLoser reports whether loser has become the result.
func (s *ErasedVersionSearch) AddLoser(loser []byte) (bool, error) {
	inherited, err := inheritBlockedRevocation(s.URL, loser, s.Winner)
	if inherited == nil {
		return false, err
	}
	if s.Result != nil {
		if order, err := CompareEncodedPages(s.URL, inherited, s.Result); order <= 0 {
			return false, err
		}
	}
	s.Result = inherited
	return true, nil
}
