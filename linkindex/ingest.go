package linkindex

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// ErrInvalidChange reports a crawl.Change that is not in canonical form.
var ErrInvalidChange = errors.New("page change is not in canonical form")

// Version is an immutable page change in its stored form. Use NewVersion.
type Version struct {
	url           string
	row           string
	value         []byte
	kind          crawl.Kind
	expandedBytes int
	// sighting is the encoding of the change's LastSeenAt, or nil.
	sighting []byte
}

// NewVersion encodes change, whose URLs must be normalized. It fails with
// ErrInvalidChange if change breaks a limit or another rule of crawl.Change.
func NewVersion(change *crawl.Change) (Version, error) {
	if err := validateChange(change); err != nil {
		return Version{}, fmt.Errorf("%w: page %.120q: %w", ErrInvalidChange, change.URL, err)
	}
	row := encodeURLKey(change.URL)
	// change.URL may share memory with a large input record; this copy does not.
	url, _ := decodeURLKey(row)
	version := Version{url: url, row: row, value: encodePage(change), kind: change.Kind, expandedBytes: countLinkBytes(change)}
	if change.Kind != crawl.KindNotModified && change.LastSeenAt.After(change.FetchedAt) {
		sighting, err := NewVersion(&crawl.Change{URL: url, FetchedAt: change.LastSeenAt, Kind: crawl.KindNotModified})
		if err != nil {
			return Version{}, err
		}
		version.sighting = sighting.value
	}
	return version, nil
}

// GetURL returns the URL of the page.
func (v Version) GetURL() string { return v.url }

// GetRow returns the page's row in the table of the index's observer.
func (v Version) GetRow() string { return v.row }

// IsDeletion reports whether v deletes its page.
func (v Version) IsDeletion() bool { return v.kind == crawl.KindDeleted }

// CountBytes returns the bytes of memory that v refers to.
func (v Version) CountBytes() int { return len(v.url) + len(v.row) + cap(v.value) + cap(v.sighting) }

// CountExpandedBytes estimates the rows that index v, if the page has no earlier version.
func (v Version) CountExpandedBytes() int { return v.expandedBytes }

// countLinkBytes counts the source, the target and the anchor of each link.
func countLinkBytes(change *crawl.Change) (byteCount int) {
	for _, link := range change.Links {
		byteCount += len(change.URL) + len(link.URL) + len(link.Anchor)
	}
	return byteCount
}

// validateChange checks what the encodings and the diff rely on. The limits also
// guarantee that the diff between any two versions fits one transaction.
func validateChange(change *crawl.Change) error {
	switch {
	case !isValidURL(change.URL):
		return errors.New("URL is not normalized")
	case change.Kind < crawl.KindDeleted || change.Kind > crawl.KindNotModified:
		return fmt.Errorf("unknown kind %d", change.Kind)
	case change.FetchedAt.Before(time.Unix(0, math.MinInt64)) || change.FetchedAt.After(time.Unix(0, math.MaxInt64)):
		return fmt.Errorf("fetch time %s does not fit in int64 Unix nanoseconds", change.FetchedAt)
	case change.Kind == crawl.KindRedirect && !isValidURL(change.RedirectTo):
		return fmt.Errorf("redirect target %.120q is not normalized", change.RedirectTo)
	case change.Kind != crawl.KindRedirect && change.RedirectTo != "":
		return errors.New("only a redirect may have a redirect target")
	case change.Kind != crawl.KindLive && (len(change.Links) > 0 || change.OmitsLinks):
		return errors.New("only a live page may have links or omit some")
	case len(change.ContentHash) > crawl.MaxContentHashBytes:
		return fmt.Errorf("content hash has %d bytes, limit is %d", len(change.ContentHash), crawl.MaxContentHashBytes)
	case change.Kind != crawl.KindLive && (change.Noindex || change.DeclaredCanonicalURL != "" || change.Metadata != ""):
		return errors.New("only a live page may have noindex, a declared canonical URL or metadata")
	case change.DeclaredCanonicalURL != "" && !isValidURL(change.DeclaredCanonicalURL):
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
		case !isValidURL(link.URL):
			return fmt.Errorf("link %.120q is not normalized", link.URL)
		case link.URL <= previous || link.URL == change.URL:
			return fmt.Errorf("link %.120q is out of order, a duplicate or a self-link", link.URL)
		case len(link.Anchor) > crawl.MaxAnchorBytes || link.Rel > relMask:
			return fmt.Errorf("link %.120q has an anchor over %d bytes or an unknown flag", link.URL, crawl.MaxAnchorBytes)
		}
		previous = link.URL
	}
	if byteCount := countLinkBytes(change); byteCount > crawl.MaxLinkBytesPerPage {
		return fmt.Errorf("links have %d bytes, limit is %d", byteCount, crawl.MaxLinkBytesPerPage)
	}
	return nil
}

// isValidURL reports whether url is within the limit and splitURL accepts it.
func isValidURL(url string) bool {
	hasScheme := strings.HasPrefix(url, httpsPrefix) || strings.HasPrefix(url, httpPrefix)
	return hasScheme && len(url) <= crawl.MaxURLBytes && strings.IndexByte(url, 0) < 0
}

// compareEncodedPages is crawl.CompareVersions on two encodings of the page url.
// It decodes links only for different versions with the same fetch time.
func compareEncodedPages(url string, a, b []byte) (int, error) {
	timeA, errA := decodeFetchTime(a)
	timeB, errB := decodeFetchTime(b)
	if err := cmp.Or(errA, errB); err != nil {
		return 0, err
	}
	if timeA != timeB || bytes.Equal(a, b) {
		return cmp.Compare(timeA, timeB), nil
	}
	changeA, errA := decodeOriginalPage(url, a)
	changeB, errB := decodeOriginalPage(url, b)
	if err := cmp.Or(errA, errB); err != nil {
		return 0, err
	}
	return crawl.CompareVersions(changeA, changeB), nil
}

// WriteResult is the outcome of WritePages.
type WriteResult struct {
	// Timestamp is one at which every given version, or a version that wins over
	// it, is committed. It is set also if nothing was written.
	Timestamp client.Timestamp
	// IsWritten[i] reports whether versions[i] became the page's source version. With
	// client.ErrUndetermined it reports whether it may have. With another error it is nil.
	IsWritten []bool
}

// WritePages stores, in one transaction, each of versions that wins over the
// stored version of its page and over the other given ones. A replay writes
// nothing, so the call is safe to repeat after any error. A call with only deletions
// may use the disk reserve.
func (x *Index) WritePages(ctx context.Context, versions []Version) (WriteResult, error) {
	cellVersions := slices.Clip(versions)
	for _, version := range versions {
		if version.sighting != nil {
			cellVersions = append(cellVersions, version.getSighting())
		}
	}
	result, err := x.writeVersions(ctx, cellVersions)
	result.IsWritten = result.IsWritten[:min(len(result.IsWritten), len(versions))]
	return result, err
}

// writeVersions writes one cell for each version.
func (x *Index) writeVersions(ctx context.Context, versions []Version) (WriteResult, error) {
	keys, winners, err := selectWinners(versions)
	if err != nil {
		return WriteResult{}, err
	}
	ctx = withReserveForDeletions(ctx, versions)
	result := WriteResult{IsWritten: make([]bool, len(versions))}
	commitTimestamp, err := x.cluster.Update(ctx, func(transaction client.ReadWriter) error {
		cells, err := readComparableCells(ctx, transaction, keys, func(keyIndex int) []byte { return versions[winners[keyIndex]].value })
		if err != nil {
			return err
		}
		for keyIndex, cell := range cells {
			version, order := versions[winners[keyIndex]], 1
			if cell.Exists {
				if order, err = compareEncodedPages(version.url, version.value, cell.Value); err != nil {
					return fmt.Errorf("source version of page %s: %w", version.url, err)
				}
				if order > 0 && omitsOnlyHiddenLinks(version.url, version.value, cell.Value) {
					order = 0
				}
				result.Timestamp = max(result.Timestamp, cell.Timestamp)
			}
			result.IsWritten[winners[keyIndex]] = order > 0
			if order > 0 {
				transaction.Set(keys[keyIndex], version.value)
			}
		}
		return nil
	})
	if errors.Is(err, client.ErrUndetermined) {
		return WriteResult{IsWritten: result.IsWritten}, err
	} else if err != nil {
		return WriteResult{}, err
	}
	result.Timestamp = max(result.Timestamp, commitTimestamp)
	return result, nil
}

// withReserveForDeletions lets versions use the disk reserve if they are all deletions.
func withReserveForDeletions(ctx context.Context, versions []Version) context.Context {
	if slices.ContainsFunc(versions, func(version Version) bool { return !version.IsDeletion() }) {
		return ctx
	}
	return client.WithDiskReserve(ctx)
}

// readComparableCells returns enough of each stored version to order it against the
// encoded page that getCandidateVersion returns: the header, unless their fetch times are equal.
func readComparableCells(ctx context.Context, reader client.Reader, keys []client.Key, getCandidateVersion func(keyIndex int) []byte) ([]client.Cell, error) {
	cells, err := reader.BatchGetPrefixes(ctx, keys, fixedHeaderBytes)
	if err != nil {
		return nil, err
	}
	return cells, completeCells(ctx, reader, cells, func(index int) bool {
		return hasEqualFetchTime(cells[index].Value, getCandidateVersion(index))
	})
}

// selectWinners returns each distinct cell of versions and the index in
// versions of that cell's winning version.
func selectWinners(versions []Version) (keys []client.Key, winners []int, err error) {
	keys, winners = make([]client.Key, 0, len(versions)), make([]int, 0, len(versions))
	indexByCell := make(map[[2]string]int, len(versions))
	for versionIndex, version := range versions {
		if version.value == nil {
			return nil, nil, fmt.Errorf("%w: versions[%d] is the zero Version", ErrInvalidChange, versionIndex)
		}
		cell := [2]string{version.row, version.getColumn()}
		keyIndex, found := indexByCell[cell]
		if !found {
			indexByCell[cell] = len(keys)
			keys = append(keys, client.Key{Table: pageTable, Row: version.row, Column: version.getColumn()})
			winners = append(winners, versionIndex)
			continue
		}
		order, err := compareEncodedPages(version.url, version.value, versions[winners[keyIndex]].value)
		if err != nil {
			return nil, nil, err
		}
		if order > 0 {
			winners[keyIndex] = versionIndex
		}
	}
	return keys, winners, nil
}

// GetRowURL returns the URL of the page whose row is row, such as a blocked row
// of the observer. For a row that is not a page's it returns row, quoted.
func GetRowURL(row string) string {
	if url, ok := decodeURLKey(row); ok {
		return url
	}
	return fmt.Sprintf("%q", row)
}
