package linkindex

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// Tally checks a copy of one snapshot's rows, such as a backup, without a cluster and in
// constant memory. It compares totals that the tables store redundantly, and so detects
// missing ranges of rows. Only Verify detects altered ones. It is safe for concurrent use.
type Tally struct {
	// ListsPendingRows enables GetPendingRows, at the cost of memory for each pending page.
	ListsPendingRows bool

	mutex       sync.Mutex
	pendingRows [][]byte
	totals      Totals
	// A pending page has a source version that is not the indexed one.
	storedPages, pendingPages, notifiedPages rowBitmap
}

// Totals is the part of a Tally that adds up between processes.
type Totals [totalCount]int64

// The indexes of Totals.
const (
	totalMetadataCells = iota
	totalMalformedPages
	totalPageLinks
	totalInlinkRows
	totalInlinkCounts
	totalDomainOutlinks
	totalDomainInlinks
	totalLivePages
	totalDomainPages
	totalHashedPages
	totalMemberRows
	totalClusterSizes
	totalRedirectPages
	totalRedirectRows
	totalHiddenLinkPages
	totalHiddenLinkRows
	// totalCurrentSchemas is 1 if the stored schema version is SchemaVersion.
	totalCurrentSchemas
	totalCount
)

// rowBitmap is a set of rows with false positives, which hide a missing row but never
// report a present one as missing. With 2^26 bits it is 63% full at 67 million rows.
type rowBitmap [1 << 20]atomic.Uint64

func (b *rowBitmap) addRow(row []byte) {
	hash := xxh3.Hash(row)
	b[hash>>6%uint64(len(b))].Or(1 << (hash % 64))
}

func (b *rowBitmap) isSubsetOf(other *rowBitmap) bool {
	for index := range b {
		if b[index].Load()&^other[index].Load() != 0 {
			return false
		}
	}
	return true
}

// RangeTally counts one range of rows, whose cells must be added in order. It keeps no
// row, and a value only until the next cell.
type RangeTally struct {
	parent *Tally
	totals Totals
	// pageRow is the row of the last cell of the page table.
	pageRow []byte
	// The indexed version of pageRow is indexedValue, or a copy of its source version.
	indexedValue  []byte
	isIndexedCopy bool
	decoder       pageDecoder
}

// AddRange adds the rows that addRows passes to its argument.
func (t *Tally) AddRange(addRows func(*RangeTally) error) error {
	part := &RangeTally{parent: t}
	err := addRows(part)
	t.AddTotals(part.totals)
	return err
}

// AddTotals adds the result of another tally's GetTotals.
func (t *Tally) AddTotals(totals Totals) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, total := range totals {
		t.totals[index] += total
	}
}

// GetTotals returns the totals so far.
func (t *Tally) GetTotals() Totals {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.totals
}

// GetPendingRows returns the row keys, with their table, of the pages that are not indexed, in order.
func (t *Tally) GetPendingRows() [][]byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slices.SortFunc(t.pendingRows, bytes.Compare)
	return t.pendingRows
}

func (t *Tally) addPendingPage(row []byte) {
	t.pendingPages.addRow(row)
	if t.ListsPendingRows {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.pendingRows = append(t.pendingRows, append([]byte(pageTable+":"), row...))
	}
}

// AddCell counts a cell of any table. If isCopy is set, the cell refers to a later column
// of its row, and value is ignored.
func (r *RangeTally) AddCell(table, row, column, value []byte, isCopy bool) {
	switch string(table) {
	case MetadataTable:
		r.totals[totalMetadataCells]++
		if string(row) == schemaVersionKey.Row && string(value) == SchemaVersion {
			r.totals[totalCurrentSchemas]++
		}
	case hiddenLinkTable:
		r.countRow(totalHiddenLinkRows, column)
	case redirectTable:
		r.countRow(totalRedirectRows, column)
	case inlinkTable:
		r.countRow(totalInlinkRows, column)
	case clusterMemberTable:
		r.countRow(totalMemberRows, column)
	case pageTable:
		r.addPageCell(row, column, value, isCopy)
	}
}

// countRow ignores the other columns, such as the acks of an observer of the view.
func (r *RangeTally) countRow(index int, column []byte) {
	if string(column) == valueColumn {
		r.totals[index]++
	}
}

func (r *RangeTally) addPageCell(row, column, value []byte, isCopy bool) {
	if !bytes.Equal(row, r.pageRow) {
		r.pageRow, r.indexedValue, r.isIndexedCopy = append(r.pageRow[:0], row...), nil, false
		r.parent.storedPages.addRow(row)
	}
	switch {
	case string(column) == indexedColumn && isCopy:
		r.isIndexedCopy = true
	case string(column) == indexedColumn:
		r.indexedValue = value
		r.addIndexedVersion(value)
	case string(column) == sourceColumn && r.isIndexedCopy:
		r.addIndexedVersion(value)
	case string(column) == sourceColumn && !bytes.Equal(value, r.indexedValue):
		r.parent.addPendingPage(row)
	}
}

func (r *RangeTally) addIndexedVersion(value []byte) {
	if r.decoder.readHeader("", value) != nil {
		r.totals[totalMalformedPages]++
	} else if r.decoder.kind == crawl.KindRedirect {
		r.totals[totalRedirectPages]++
	} else if r.decoder.kind == crawl.KindLive {
		r.totals[totalLivePages]++
		if r.decoder.hasHiddenLinks() {
			r.totals[totalHiddenLinkPages]++
		}
		r.totals[totalPageLinks] += int64(r.decoder.linkCount)
		r.totals[totalHashedPages] += int64(min(len(r.decoder.contentHash), 1))
	}
}

// AddCounter counts a counter of any table.
func (r *RangeTally) AddCounter(table, column []byte, values []int64) {
	if string(column) != valueColumn {
		return
	}
	switch counter := (client.Counter{Values: values}); string(table) {
	case inlinkTable:
		r.totals[totalInlinkCounts] += counter.GetValue(0)
	case clusterSizeTable:
		r.totals[totalClusterSizes] += counter.GetValue(0)
	case domainTable:
		r.totals[totalDomainPages] += counter.GetValue(pagesField)
		r.totals[totalDomainOutlinks] += counter.GetValue(outlinksField)
		r.totals[totalDomainInlinks] += counter.GetValue(inlinksField)
	}
}

// AddNotification counts a notification of any observer.
func (r *RangeTally) AddNotification(observerName string, table, row []byte) {
	if observerName == ObserverName && string(table) == pageTable {
		r.parent.notifiedPages.addRow(row)
	}
}

// CheckTotals returns an error that names each disagreement. hasNotifications states that
// the observer ObserverName was registered, with no backfill to run.
func (t *Tally) CheckTotals(hasNotifications bool) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var problems []string
	addProblem := func(isPresent bool, format string, arguments ...any) {
		if isPresent {
			problems = append(problems, fmt.Sprintf(format, arguments...))
		}
	}
	for _, equality := range []struct {
		expected, actual int
		format           string
	}{
		{totalPageLinks, totalInlinkRows, "the pages have %d links, but the reverse links number %d"},
		{totalPageLinks, totalInlinkCounts, "the pages have %d links, but the inlink counts sum to %d"},
		{totalPageLinks, totalDomainOutlinks, "the pages have %d links, but the domains have %d outlinks"},
		{totalPageLinks, totalDomainInlinks, "the pages have %d links, but the domains have %d inlinks"},
		{totalHiddenLinkPages, totalHiddenLinkRows, "%d pages have hidden links, but their table lists %d"},
		{totalLivePages, totalDomainPages, "%d pages are live, but the domains have %d"},
		{totalHashedPages, totalMemberRows, "%d pages have a content hash, but the clusters have %d members"},
		{totalHashedPages, totalClusterSizes, "%d pages have a content hash, but the cluster sizes sum to %d"},
	} {
		expected, actual := t.totals[equality.expected], t.totals[equality.actual]
		addProblem(expected != actual, equality.format, expected, actual)
	}
	addProblem(t.totals[totalCurrentSchemas] > 0 && t.totals[totalRedirectPages] != t.totals[totalRedirectRows],
		"%d pages are redirects, but the reverse redirects number %d", t.totals[totalRedirectPages], t.totals[totalRedirectRows])
	addProblem(t.totals[totalMetadataCells] == 0, "table %s is missing", MetadataTable)
	addProblem(t.totals[totalMalformedPages] > 0, "%d indexed pages are malformed", t.totals[totalMalformedPages])
	addProblem(!t.notifiedPages.isSubsetOf(&t.storedPages), "a page that has a notification is missing")
	addProblem(hasNotifications && !t.pendingPages.isSubsetOf(&t.notifiedPages), "a page that is not indexed has no notification")
	if len(problems) > 0 {
		return errors.New(strings.Join(problems, "; "))
	}
	return nil
}
