package crawl

import (
	"math"
	"time"

	"github.com/cutwater/cutwater/crawl/urlnorm"
)

// The limits on input. docs/reference/input.md says what happens past each one.
const (
	// MaxURLBytes bounds a normalized URL.
	MaxURLBytes = urlnorm.MaxURLBytes
	// MaxAnchorBytes bounds Link.Anchor.
	MaxAnchorBytes = 256
	// MaxContentHashBytes bounds Change.ContentHash.
	MaxContentHashBytes = 256
	// MaxMetadataBytes bounds Change.Metadata.
	MaxMetadataBytes = 4 << 10
	// MaxLinksPerPage bounds len(Change.Links).
	MaxLinksPerPage = 20_000
	// MaxLinkBytesPerPage bounds the sum, over a page's links, of the lengths
	// of the source URL, the target URL and the anchor.
	MaxLinkBytesPerPage = 16 << 20
	// MaxRecordBytes bounds one decoded page body.
	MaxRecordBytes = 32 << 20
	// MaxLineBytes bounds one JSON line. It holds the largest page, if JSON takes 6 bytes for
	// each byte of an anchor and 2 for each byte of a URL, so that every export can be ingested.
	MaxLineBytes = 56 << 20
	// MaxFutureSkew bounds how far Change.FetchedAt may be after the present.
	MaxFutureSkew = 24 * time.Hour
)

// ValidateFetchTime returns a *RejectionError if fetchedAt is more than
// MaxFutureSkew after now or does not fit in int64 Unix nanoseconds.
func ValidateFetchTime(fetchedAt, now time.Time) error {
	if fetchedAt.Before(time.Unix(0, math.MinInt64)) || fetchedAt.After(time.Unix(0, math.MaxInt64)) {
		return NewRejection(ReasonTimeOutOfRange,
			"fetch time %s is outside the supported range, 1677-09-21 to 2262-04-11",
			fetchedAt.Format(time.RFC3339Nano))
	}
	if fetchedAt.After(now.Add(MaxFutureSkew)) {
		return NewRejection(ReasonFutureTime,
			"fetch time %s is more than 24 hours after the current time %s",
			fetchedAt.Format(time.RFC3339Nano), now.UTC().Format(time.RFC3339))
	}
	return nil
}
