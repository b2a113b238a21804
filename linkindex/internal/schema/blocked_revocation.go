package schema

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/crawl"
)

// The tombstone of a block has the rank of the version that it has erased, and loses the tie. If that
// version was reverted, its record has a lower rank. The tombstone then recognizes it by a digest.
// So does the exported form of a page, which lacks its hidden links. Digests need cluster version 8.

// erasedDigestPrefix precedes the digest in the field of the content hash. v0.4.0 accepts a tombstone
// with a content hash, and derives nothing from it. No indexed version has it: see RemoveDigest.
const erasedDigestPrefix = "erased:"

// MayPassRevocationOn reports whether the version that starts with header may have both a revocation
// and an ErasedDigest.
func MayPassRevocationOn(header []byte) bool {
	return GetKind(header) != 0 && header[1]&(rewrittenFlag|extensionFlag) == rewrittenFlag|extensionFlag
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

// computeOriginalDigest takes the last result of ReadPage, and includes the hidden links.
func (d *PageDecoder) computeOriginalDigest(page crawl.Change) string {
	page.Links = slices.Clone(page.Links)
	d.restoreHiddenLinks(&page)
	return computeVersionDigest(EncodePage(&page))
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
	if visible, err := decoder.ReadPage(url, value); err == nil {
		originalDigest := getOriginalDigest(visible)
		if visible.ErasedDigest = ""; originalDigest == "" {
			originalDigest = decoder.computeOriginalDigest(*visible)
		}
		if tombstone.ErasedDigest = computeVersionDigest(EncodePage(visible)); tombstone.ErasedDigest != originalDigest {
			tombstone.ErasedDigest = originalDigest + tombstone.ErasedDigest
		}
	}
	return tombstone, nil
}

// HasSameFetch reports whether two versions have the same fetch time and revision.
func HasSameFetch(a, b *crawl.Change) bool {
	return a.FetchedAt.Equal(b.FetchedAt) && a.Revision == b.Revision
}

// getOriginalDigest omits the digest of the exported form.
func getOriginalDigest(page *crawl.Change) string {
	return page.ErasedDigest[:min(len(page.ErasedDigest), crawl.VersionDigestLength)]
}

// HasSameErasedDigest reports whether the digests of a and b identify the same version, or one
// identifies the exported form of the other.
func HasSameErasedDigest(a, b *crawl.Change) bool {
	hasDigest := func(page *crawl.Change, digest string) bool {
		return digest != "" && (strings.HasPrefix(page.ErasedDigest, digest) || strings.HasSuffix(page.ErasedDigest, digest))
	}
	return hasDigest(a, getOriginalDigest(b)) || hasDigest(b, getOriginalDigest(a))
}

// inheritBlockedRevocation returns loser with the revocation of winner, if that is the same version after a
// revert restored it and a block removed it or some of its links. Otherwise it returns nil.
func inheritBlockedRevocation(url string, loser, winner []byte) ([]byte, error) {
	if !MayPassRevocationOn(winner) || GetKind(loser) == crawl.KindDeleted {
		return nil, nil
	}
	reduced, winnerErr := DecodeOriginalPage(url, winner)
	blockedLoser, loserErr := BuildBlockTombstone(url, loser)
	if err := cmp.Or(winnerErr, loserErr); err != nil || !HasSameFetch(blockedLoser, reduced) {
		return nil, err
	}
	isErased := HasSameErasedDigest(reduced, blockedLoser)
	if reduced.ErasedDigest == "" && reduced.Kind == crawl.KindDeleted {
		// If the revoked version had this fetch time and revision too, loser may be that version.
		isErased = !reduced.FetchedAt.Equal(reduced.Revocation.FetchedAt) || reduced.Revision != reduced.Revocation.Revision
	}
	if !isErased {
		return nil, nil
	}
	page, err := DecodeOriginalPage(url, loser)
	if err != nil {
		return nil, err
	}
	if page.InheritRevocation(reduced); page.OmitsLinks && len(reduced.ErasedDigest) > crawl.VersionDigestLength {
		// The complete version can still replace its exported form.
		page.ErasedDigest = getOriginalDigest(reduced)
	}
	if crawl.CompareVersions(page, reduced) <= 0 {
		return nil, nil
	}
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
