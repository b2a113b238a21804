package schema

import (
	"errors"
	"fmt"
	"math"
	"time"
	"unicode/utf8"

	"github.com/cutwater/cutwater/crawl"
)

// CountLinkBytes counts the source, the target and the anchor of each link.
func CountLinkBytes(change *crawl.Change) (byteCount int) {
	for _, link := range change.Links {
		byteCount += len(change.URL) + len(link.URL) + len(link.Anchor)
	}
	return byteCount
}

// ValidateChange checks what the encodings and the diff rely on. The limits also
// guarantee that the diff between any two versions fits one transaction.
func ValidateChange(change *crawl.Change) error {
	switch {
	case !IsValidURL(change.URL):
		return errors.New("URL is not normalized")
	case change.Kind < crawl.KindDeleted || change.Kind > crawl.KindNotModified:
		return fmt.Errorf("unknown kind %d", change.Kind)
	case change.FetchedAt.Before(time.Unix(0, math.MinInt64)) || change.FetchedAt.After(time.Unix(0, math.MaxInt64)):
		return fmt.Errorf("fetch time %s does not fit in int64 Unix nanoseconds", change.FetchedAt)
	case change.Kind == crawl.KindNotModified && change.Revision != 0:
		return fmt.Errorf("revision is %d, expected 0 in a not-modified record", change.Revision)
	case !change.DeletionReason.IsValid() || (change.Kind != crawl.KindDeleted && change.DeletionReason != 0):
		return fmt.Errorf("deletion reason %d is invalid for kind %d", change.DeletionReason, change.Kind)
	case change.Kind == crawl.KindRedirect && !IsValidURL(change.RedirectTo):
		return fmt.Errorf("redirect target %.120q is not normalized", change.RedirectTo)
	case change.Kind != crawl.KindRedirect && change.RedirectTo != "":
		return errors.New("only a redirect may have a redirect target")
	case change.Kind != crawl.KindLive && (len(change.Links) > 0 || change.OmitsLinks):
		return errors.New("only a live page may have links or omit some")
	case len(change.ContentHash) > crawl.MaxContentHashBytes:
		return fmt.Errorf("content hash has %d bytes, limit is %d", len(change.ContentHash), crawl.MaxContentHashBytes)
	case change.Kind != crawl.KindLive && (change.Noindex || change.DeclaredCanonicalURL != "" || change.Metadata != ""):
		return errors.New("only a live page may have noindex, a declared canonical URL or metadata")
	case change.DeclaredCanonicalURL != "" && !IsValidURL(change.DeclaredCanonicalURL):
		return fmt.Errorf("declared canonical URL %.120q is not normalized", change.DeclaredCanonicalURL)
	case len(change.Metadata) > crawl.MaxMetadataBytes || !utf8.ValidString(change.Metadata):
		return fmt.Errorf("metadata of %d bytes is not UTF-8 of at most %d", len(change.Metadata), crawl.MaxMetadataBytes)
	case len(change.Links) > crawl.MaxLinksPerPage:
		return fmt.Errorf("page has %d links, limit is %d", len(change.Links), crawl.MaxLinksPerPage)
	}
	return validateLinks(change)
}

func validateLinks(change *crawl.Change) error {
	previous := ""
	for _, link := range change.Links {
		switch {
		case !IsValidURL(link.URL):
			return fmt.Errorf("link %.120q is not normalized", link.URL)
		case link.URL <= previous || link.URL == change.URL:
			return fmt.Errorf("link %.120q is out of order, a duplicate or a self-link", link.URL)
		case len(link.Anchor) > crawl.MaxAnchorBytes || link.Rel > RelMask:
			return fmt.Errorf("link %.120q has an anchor over %d bytes or an unknown flag", link.URL, crawl.MaxAnchorBytes)
		}
		previous = link.URL
	}
	if byteCount := CountLinkBytes(change); byteCount > crawl.MaxLinkBytesPerPage {
		return fmt.Errorf("links have %d bytes, limit is %d", byteCount, crawl.MaxLinkBytesPerPage)
	}
	return nil
}

// ReadValidatedHeader is ReadHeader, but also fails if a link is malformed.
func (d *PageDecoder) ReadValidatedHeader(url string, value []byte) error {
	for isValid := d.ReadHeader(url, value) == nil; isValid; {
		isValid = d.ReadLink()
	}
	if d.Err != nil {
		return d.Err
	}
	return d.ReadHeader(url, value)
}
