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
	keys, err := buildURLKeys(pageTable, urls, sourceColumn, indexedColumn)
	if err != nil {
		return nil, err
	}
	cells, err := reader.BatchGet(ctx, keys)
	if err != nil {
		return nil, err
	}
	pages := make([]Page, len(urls))
	var decoder pageDecoder
	for index, url := range urls {
		page, source, indexed := &pages[index], cells[2*index], cells[2*index+1]
		page.IsPending = !bytes.Equal(source.Value, indexed.Value)
		if !indexed.Exists {
			continue
		}
		err := decoder.readHeader(url, indexed.Value)
		page.Indexed, page.LinkCount = decoder.getChange(url), decoder.linkCount
		if err == nil && decode != nil {
			page.Indexed, err = decode(url, indexed.Value)
		}
		if err != nil {
			return nil, &MalformedRowError{Key: keys[2*index+1], Cause: err}
		}
	}
	return pages, nil
}

// ScanPages yields the indexed version of every page, tombstones included. A
// *MalformedRowError does not end the sequence.
func ScanPages(ctx context.Context, reader client.Reader) iter.Seq2[*crawl.Change, error] {
	return scanPages(ctx, reader, client.Range{Table: pageTable})
}

func scanPages(ctx context.Context, reader client.Reader, rows client.Range) iter.Seq2[*crawl.Change, error] {
	rows.Column = indexedColumn
	return decodeRows(reader.Scan(ctx, rows), decodePageCell)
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
