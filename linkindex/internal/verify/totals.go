package verify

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
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// TotalsChecker checks a copy of one snapshot's rows, such as a backup, without a cluster and in
// constant memory. It compares totals that the tables store redundantly, and so detects
// missing ranges of rows. Only Verify detects altered ones. It is safe for concurrent use.
type TotalsChecker struct {
	// ListsPendingRows enables GetPendingRows, at the cost of memory for each pending page.
	ListsPendingRows bool

	mutex       sync.Mutex
	pendingRows [][]byte
	totals      Totals
	// A pending page has a source version that is not the indexed one.
	storedPages, pendingPages, notifiedPages rowBitmap
}

// Totals is the part of a TotalsChecker that adds up between processes.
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
	// totalRedirectViews is 1 if the stored schema version has the redirect view.
	totalRedirectViews
	// totalCompleteRankingPhases is positive if the ranking views are complete.
	totalCompleteRankingPhases
	totalExternalLinks
	// totalMissingRankingAmounts starts the expected minus the stored sum of each ranking.Kind.
	totalMissingRankingAmounts
	totalCount = totalMissingRankingAmounts + int(ranking.KindCount)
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

// RangeCounter counts one range of rows, whose cells must be added in order. It keeps no
// row, and a value only until the next cell.
type RangeCounter struct {
	parent *TotalsChecker
	totals Totals
	// pageRow is the row of the last cell of the page table.
	pageRow []byte
	// The indexed version of pageRow is indexedValue, or a copy of its source version.
	indexedValue  []byte
	isIndexedCopy bool
	decoder       schema.PageDecoder
}

// AddRange adds the rows that addRows passes to its argument.
func (t *TotalsChecker) AddRange(addRows func(*RangeCounter) error) error {
	part := &RangeCounter{parent: t}
	err := addRows(part)
	t.AddTotals(part.totals)
	return err
}

// AddTotals adds the result of another tally's GetTotals.
func (t *TotalsChecker) AddTotals(totals Totals) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, total := range totals {
		t.totals[index] += total
	}
}

// GetTotals returns the totals so far.
func (t *TotalsChecker) GetTotals() Totals {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.totals
}

// GetPendingRows returns the row keys, with their table, of the pages that are not indexed, in order.
func (t *TotalsChecker) GetPendingRows() [][]byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slices.SortFunc(t.pendingRows, bytes.Compare)
	return t.pendingRows
}

func (t *TotalsChecker) addPendingPage(row []byte) {
	t.pendingPages.addRow(row)
	if t.ListsPendingRows {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.pendingRows = append(t.pendingRows, append([]byte(schema.PageTable+":"), row...))
	}
}

// AddCell counts a cell of any table. If isCopy is set, the cell refers to a later column
// of its row, and value is ignored.
func (r *RangeCounter) AddCell(table, row, column, value []byte, isCopy bool) {
	switch string(table) {
	case schema.MetadataTable:
		r.totals[totalMetadataCells]++
		if string(row) == schema.SchemaVersionKey.Row && schema.HasRedirectView(string(value)) {
			r.totals[totalRedirectViews]++
		}
		// As in ranking.ReadState, the phase is that of a replaced index under an earlier schema.
		if string(row) == schema.SchemaVersionKey.Row && string(value) != schema.SchemaVersion {
			r.totals[totalCompleteRankingPhases]--
		}
		if string(row) == schema.RankingPhaseKey.Row && ranking.Phase(value) == ranking.PhaseComplete {
			r.totals[totalCompleteRankingPhases]++
		}
	case schema.HiddenLinkTable:
		r.countRow(totalHiddenLinkRows, column)
	case schema.RedirectTable:
		r.countRow(totalRedirectRows, column)
	case schema.InlinkTable:
		r.countRow(totalInlinkRows, column)
	case schema.ClusterMemberTable:
		r.countRow(totalMemberRows, column)
	case schema.PageTable:
		r.addPageCell(row, column, value, isCopy)
	default:
		r.addRankingEntry(client.Entry{Table: table, Row: row, Column: column, Value: value})
	}
}

// countRow ignores the other columns, such as the acks of an observer of the view.
func (r *RangeCounter) countRow(index int, column []byte) {
	if string(column) == schema.ValueColumn {
		r.totals[index]++
	}
}

func (r *RangeCounter) addPageCell(row, column, value []byte, isCopy bool) {
	if !bytes.Equal(row, r.pageRow) {
		r.pageRow, r.indexedValue, r.isIndexedCopy = append(r.pageRow[:0], row...), nil, false
		r.parent.storedPages.addRow(row)
	}
	switch {
	case string(column) == schema.IndexedColumn && isCopy:
		r.isIndexedCopy = true
	case string(column) == schema.IndexedColumn:
		r.indexedValue = value
		r.addIndexedVersion(value)
	case string(column) == schema.SourceColumn && r.isIndexedCopy:
		r.addIndexedVersion(value)
	case string(column) == schema.SourceColumn && !bytes.Equal(value, r.indexedValue):
		r.parent.addPendingPage(row)
	}
}

func (r *RangeCounter) addIndexedVersion(value []byte) {
	if r.decoder.ReadHeader("", value) != nil {
		r.totals[totalMalformedPages]++
		return
	}
	r.totals.addRankingAmount(ranking.KindPageState, int64(ranking.GetPageState(&r.decoder)))
	switch r.decoder.Kind {
	case crawl.KindRedirect:
		r.totals[totalRedirectPages]++
	case crawl.KindLive:
		r.totals[totalLivePages]++
		if r.decoder.HasHiddenLinks() {
			r.totals[totalHiddenLinkPages]++
		}
		r.totals[totalPageLinks] += int64(r.decoder.LinkCount)
		r.totals[totalHashedPages] += int64(min(len(r.decoder.ContentHash), 1))
	}
}

// AddCounter counts a counter of any table.
func (r *RangeCounter) AddCounter(table, column []byte, values []int64) {
	if string(column) != schema.ValueColumn {
		return
	}
	switch counter := (client.Counter{Values: values}); string(table) {
	case schema.InlinkTable:
		r.totals[totalInlinkCounts] += counter.GetValue(0)
	case schema.ClusterSizeTable:
		r.totals[totalClusterSizes] += counter.GetValue(0)
	case schema.DomainTable:
		r.totals[totalDomainPages] += counter.GetValue(schema.PagesField)
		r.totals[totalDomainOutlinks] += counter.GetValue(schema.OutlinksField)
		r.totals[totalDomainInlinks] += counter.GetValue(schema.InlinksField)
		r.totals[totalExternalLinks] += counter.GetValue(schema.ExternalInlinksField)
	default:
		r.addRankingEntry(client.Entry{Table: table, Column: column, Sum: []int64{counter.GetValue(0)}})
	}
}

// AddNotification counts a notification of any observer.
func (r *RangeCounter) AddNotification(observerName string, table, row []byte) {
	if observerName == schema.ObserverName && string(table) == schema.PageTable {
		r.parent.notifiedPages.addRow(row)
	}
}

// CheckTotals returns an error that names each disagreement. hasNotifications states that
// the observer ObserverName was registered, with no backfill to run.
func (t *TotalsChecker) CheckTotals(hasNotifications bool) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	problems := t.totals.listRankingProblems()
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
	addProblem(t.totals[totalRedirectViews] > 0 && t.totals[totalRedirectPages] != t.totals[totalRedirectRows],
		"%d pages are redirects, but the reverse redirects number %d", t.totals[totalRedirectPages], t.totals[totalRedirectRows])
	addProblem(t.totals[totalMetadataCells] == 0, "table %s is missing", schema.MetadataTable)
	addProblem(t.totals[totalMalformedPages] > 0, "%d indexed pages are malformed", t.totals[totalMalformedPages])
	addProblem(!t.notifiedPages.isSubsetOf(&t.storedPages), "a page that has a notification is missing")
	addProblem(hasNotifications && !t.pendingPages.isSubsetOf(&t.notifiedPages), "a page that is not indexed has no notification")
	if len(problems) > 0 {
		return errors.New(strings.Join(problems, "; "))
	}
	return nil
}
