package crawl

import (
	"fmt"
	"slices"
	"strings"
)

// In Change.ErasedDigest, VersionDigestLength letters of VersionDigestAlphabet identify one version.
// Data tools would convert a string of digits to a number.
const (
	VersionDigestLength   = 16
	VersionDigestAlphabet = "abcdefghijklmnop"
)

// DeletionReason says why a page is deleted. The values are part of the stored format.
type DeletionReason int8

// The reasons for a deletion.
const (
	// DeletionReverted means that the page did not exist at the snapshot to which it was reverted.
	DeletionReverted DeletionReason = iota - 3
	// DeletionExpired means that the page was not fetched or seen for too long.
	DeletionExpired
	// DeletionNonHTML means that the URL has a document that is not HTML, such as a PDF.
	DeletionNonHTML
	// DeletionGone means that the URL has no document. A deletion that states no reason has this one.
	DeletionGone
	// DeletionBlocked means that a block has replaced the page.
	DeletionBlocked
)

var deletionReasonNames = []string{"reverted", "expired", "non_html", "gone", "blocked"}

// getPrecedence orders the deletions of one URL with the same fetch time and revision. DeletionGone is
// also the reason of a deletion that states none, so a record that states DeletionNonHTML corrects it.
func (r DeletionReason) getPrecedence() int8 {
	switch r {
	case DeletionNonHTML:
		return int8(DeletionGone)
	case DeletionGone:
		return int8(DeletionNonHTML)
	default:
		return int8(r)
	}
}

// IsValid reports whether r is one of the constants.
func (r DeletionReason) IsValid() bool { return r >= DeletionReverted && r <= DeletionBlocked }

// ParseDeletionReason inverts Change.GetDeletionReasonName.
func ParseDeletionReason(name string) (_ DeletionReason, isValid bool) {
	index := slices.Index(deletionReasonNames, name)
	return DeletionReverted + DeletionReason(index), index >= 0
}

// ValidateErasedDigest checks that only a page with OmitsLinks or the tombstone of a block has an ErasedDigest,
// of one or two digests. The second is that of the exported form of a page with hidden links.
func (c *Change) ValidateErasedDigest() error {
	switch digest := c.ErasedDigest; {
	case digest == "":
		return nil
	case !c.OmitsLinks && (c.DeletionReason != DeletionBlocked || c.ContentHash != ""):
		return fmt.Errorf("the erased digest %.40q requires omitted links, or the deletion reason blocked and no content hash", digest)
	case (len(digest) != VersionDigestLength && len(digest) != 2*VersionDigestLength) || strings.Trim(digest, VersionDigestAlphabet) != "":
		return fmt.Errorf("the erased digest is %.40q, expected %d or %d letters from a to p", digest, VersionDigestLength, 2*VersionDigestLength)
	default:
		return nil
	}
}

// GetDeletionReasonName returns the value of the field deletion_reason, which is empty
// unless c is of KindDeleted.
func (c *Change) GetDeletionReasonName() string {
	if c.Kind != KindDeleted {
		return ""
	}
	return deletionReasonNames[c.DeletionReason-DeletionReverted]
}
