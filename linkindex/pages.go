package linkindex

import (
	"bytes"
	"context"
	"iter"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// Page is the state of one page at a snapshot.
type Page struct {
	// Indexed is the version that the views reflect, or nil if there is none.
	Indexed *crawl.Change
	// LinkCount is the number of links of the indexed version.
	LinkCount int
	// IsPending reports that the source version is not the indexed one.
	IsPending bool
}

// GetPage returns the page url, a normalized URL.
func GetPage(ctx context.Context, reader client.Reader, url string) (Page, error) {
	pages, err := readPages(ctx, reader, []string{url}, decodePage)
	if err != nil {
		return Page{}, err
	}
	return pages[0], nil
}

// GetPageSummaries is GetPage for several URLs, and leaves Indexed.Links nil.
func GetPageSummaries(ctx context.Context, reader client.Reader, urls []string) ([]Page, error) {
	return readPages(ctx, reader, urls, nil)
}

// readPages decodes each indexed version with decode, or only its header if
// decode is nil.
func readPages(ctx context.Context, reader client.Reader, urls []string, decode func(string, []byte) (*crawl.Change, error)) ([]Page, error) {
	rows := make([]string, len(urls))
	for index, url := range urls {
		if err := validateURL(url); err != nil {
			return nil, err
		}
		rows[index] = encodeURLKey(url)
	}
	cells, err := reader.BatchGetRows(ctx, pageTable, rows)
	if err != nil {
		return nil, err
	}
	pages := make([]Page, len(urls))
	var decoder pageDecoder
	for index, url := range urls {
		source, indexed, err := resolveRevisions(cells[index])
		if err != nil {
			return nil, err
		}
		page := &pages[index]
		page.IsPending = !bytes.Equal(source.Value, indexed.Value)
		if !indexed.Exists {
			continue
		}
		err = decoder.readHeader(url, indexed.Value)
		page.Indexed, page.LinkCount = decoder.getChange(url), decoder.linkCount
		if err == nil && decode != nil {
			page.Indexed, err = decode(url, indexed.Value)
		}
		if err != nil {
			return nil, &MalformedRowError{Key: indexed.Key, Cause: err}
		}
	}
	return pages, nil
}

// ScanPages yields the indexed version of every page, tombstones included. A
// *MalformedRowError does not end the sequence.
func ScanPages(ctx context.Context, reader client.Reader) iter.Seq2[*crawl.Change, error] {
	return func(yield func(*crawl.Change, error) bool) {
		for cells, err := range groupByRow(reader.Scan(ctx, client.Range{Table: pageTable})) {
			var change *crawl.Change
			var indexed client.Cell
			if err == nil {
				_, indexed, err = resolveRevisions(cells)
			}
			if err == nil && indexed.Exists {
				change, err = decodePageCell(indexed)
			}
			if (change != nil || err != nil) && !yield(change, err) {
				return
			}
		}
	}
}

func decodePageCell(cell client.Cell) (*crawl.Change, error) {
	url, ok := decodeURLKey(cell.Row)
	if !ok {
		return nil, &MalformedRowError{Key: cell.Key}
	}
	change, err := decodePage(url, cell.Value)
	if err != nil {
		return nil, &MalformedRowError{Key: cell.Key, Cause: err}
	}
	return change, nil
}
