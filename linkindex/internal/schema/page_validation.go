package schema

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cutwater/cutwater/crawl"
)

// EncodeValidatedPage is EncodePage, but checks what the encodings and the diff rely on. The limits
// also guarantee that the diff between any two versions fits one transaction. linkBytes counts the
// source, the target and the anchor of each link.
func EncodeValidatedPage(change *crawl.Change) (_ []byte, linkBytes int, _ error) {
	if err := validateHeader(change); err != nil {
		return nil, 0, err
	}
	buffer, _ := pageBufferPool.Get().(*[]byte)
	defer pageBufferPool.Put(buffer)
	value, previous := appendHeader((*buffer)[:0], change), change.URL
	for index := range change.Links {
		link := &change.Links[index]
		// The bytes that a target shares with a valid URL need no check.
		target, sharedLength := link.URL, countSharedBytes(previous, link.URL)
		switch {
		case len(target) > crawl.MaxURLBytes || strings.IndexByte(target[sharedLength:], 0) >= 0 || (sharedLength < len(httpsPrefix) && !IsValidURL(target)):
			return nil, 0, fmt.Errorf("link %.120q is not normalized", target)
		case target == change.URL || (index > 0 && (sharedLength == len(target) || (sharedLength < len(previous) && target[sharedLength] < previous[sharedLength]))):
			return nil, 0, fmt.Errorf("link %.120q is out of order, a duplicate or a self-link", target)
		case len(link.Anchor) > crawl.MaxAnchorBytes || link.Rel > RelMask:
			return nil, 0, fmt.Errorf("link %.120q has an anchor over %d bytes or an unknown flag", target, crawl.MaxAnchorBytes)
		}
		if linkBytes += len(change.URL) + len(target) + len(link.Anchor); linkBytes <= crawl.MaxLinkBytesPerPage {
			value = appendLink(value, link, sharedLength)
		}
		previous = target
	}
	if linkBytes > crawl.MaxLinkBytesPerPage {
		return nil, 0, fmt.Errorf("links have %d bytes, limit is %d", linkBytes, crawl.MaxLinkBytesPerPage)
	}
	*buffer = appendHiddenLinks(value, change, nil)
	return bytes.Clone(*buffer), linkBytes, nil
}

func validateHeader(change *crawl.Change) error {
	switch {
	case !IsValidURL(change.URL):
		return errors.New("URL is not normalized")
	case change.Kind < crawl.KindDeleted || change.Kind > crawl.KindNotModified:
		return fmt.Errorf("unknown kind %d", change.Kind)
	case change.FetchedAt.Before(time.Unix(0, math.MinInt64)) || getHeaderTime(change).After(time.Unix(0, math.MaxInt64)):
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
	return cmp.Or(change.ValidateRevocation(), change.ValidateErasedDigest())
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
