package schema

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

const (
	// SummaryBytes holds all that precedes the links of most pages.
	SummaryBytes = 32 + crawl.MaxContentHashBytes
	// maxSummaryBytes holds that of any page. None has both a redirect target and a canonical URL.
	maxSummaryBytes = SummaryBytes + maxExtensionBytes + crawl.MaxURLBytes + crawl.MaxMetadataBytes
)

// ReadVersions returns the source cell and then the indexed cell of each of rows.
func ReadVersions(ctx context.Context, reader client.Reader, rows []string) ([]client.Cell, error) {
	keys := make([]client.Key, 0, 2*len(rows))
	for _, row := range rows {
		keys = append(keys,
			client.Key{Table: PageTable, Row: row, Column: SourceColumn},
			client.Key{Table: PageTable, Row: row, Column: IndexedColumn})
	}
	return reader.BatchGet(ctx, keys)
}

// ReadSummaryCells returns at least all that precedes the links in the version at each of keys.
func ReadSummaryCells(ctx context.Context, reader client.Reader, keys []client.Key) ([]client.Cell, error) {
	cells, err := reader.BatchGetPrefixes(ctx, keys, SummaryBytes)
	if err == nil && slices.ContainsFunc(cells, hasIncompleteSummary) {
		return reader.BatchGetPrefixes(ctx, keys, maxSummaryBytes)
	}
	return cells, err
}

func hasIncompleteSummary(cell client.Cell) bool {
	return len(cell.Value) == SummaryBytes && new(PageDecoder).ReadSummary("", cell.Value) != nil
}

// DecodePageCell is DecodePage for a version in PageTable. It fails with a *MalformedRowError.
func DecodePageCell(cell client.Cell) (*crawl.Change, error) {
	url, ok := DecodeURLKey(cell.Row)
	if !ok {
		return nil, &MalformedRowError{Key: cell.Key}
	}
	var decoder PageDecoder
	change, err := decoder.ReadPage(url, cell.Value)
	if err == nil && change.OmitsLinks && !decoder.originalOmitsLinks {
		// After a revert, here or in a cluster that ingests it, the exported form outranks the complete record.
		change.ErasedDigest = decoder.computeOriginalDigest(*change)
	}
	if err != nil {
		return nil, &MalformedRowError{Key: cell.Key, Cause: err}
	}
	return change, nil
}

// CompareEncodedPages is crawl.CompareVersions on two encodings of the page url.
// It decodes links only for different versions with the same fetch time.
func CompareEncodedPages(url string, a, b []byte) (int, error) {
	timeA, errA := DecodeFetchTime(a)
	timeB, errB := DecodeFetchTime(b)
	if err := cmp.Or(errA, errB); err != nil {
		return 0, err
	}
	if timeA != timeB || bytes.Equal(a, b) {
		return cmp.Compare(timeA, timeB), nil
	}
	if isNotModifiedRecord(a) && isNotModifiedRecord(b) {
		return compareTiedRecords(a, b)
	}
	changeA, errA := DecodeOriginalPage(url, a)
	changeB, errB := DecodeOriginalPage(url, b)
	if err := cmp.Or(errA, errB); err != nil {
		return 0, err
	}
	return crawl.CompareVersions(changeA, changeB), nil
}
