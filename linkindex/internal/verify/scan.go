package verify

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"iter"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/crawl/urlnorm"
	"github.com/cutwater/cutwater/linkindex/internal/blocklist"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// This file is the part of a verification that runs in the stores.

// maxResultBytes is the size of the rows and defects at which the scan of a range stops early.
const maxResultBytes = 1 << 20

var verifyReducer = client.RegisterReducer("linkindex.verify.3", newVerifyFunction)

// scanPass is one scan of all tables.
type scanPass struct {
	Filter hashFilter
	// BucketBits is that of the digest. If it is zero, the pass returns the selected rows.
	BucketBits uint
}

// isFirst reports whether the pass selects all rows. Only that one counts them and finds defects.
func (p *scanPass) isFirst() bool { return p.Filter.PrefixBits == 0 }

func (p *scanPass) collectsRows() bool { return p.BucketBits == 0 }

func (p *scanPass) countBuckets() int { return len(p.Filter.Prefixes) << p.BucketBits }

func (p *scanPass) validate() error {
	if p.BucketBits > 64 || len(p.Filter.Prefixes) == 0 || len(p.Filter.Prefixes) > maxBucketCount>>p.BucketBits {
		return fmt.Errorf("%d prefixes with %d bucket bits are not 1 to %d buckets", len(p.Filter.Prefixes), p.BucketBits, maxBucketCount)
	}
	return nil
}

// verifyArgument is the argument of verifyReducer.
type verifyArgument struct {
	Pass       scanPass
	SuffixList []byte
	// HasRedirects is false until the upgrade has completed that view.
	HasRedirects bool
	Blocks       []blocklist.BlockStatus
	RankingPhase ranking.Phase
}

// rangeResult is the result of verifyReducer.
type rangeResult struct {
	Buckets []bucketSum
	Rows    []sideRow

	// The other fields are zero except in the first pass.
	RowCounts RowCounts
	// LinkCount is the number of recomputed links.
	LinkCount int64
	Defects   []defect
	// UnindexedRows has the pages whose source version is not the indexed one.
	UnindexedRows []string
	// RankingRowCount counts the quantities of the ranking views, and RankingKeys is for ranking.FindDefects.
	RankingRowCount int64
	RankingKeys     []client.Key
	// pendingPages has those of them that are no defect. The caller of the reducer sets it.
	pendingPages []pendingPage
}

// defect is a difference that a scan finds without a digest: a malformed cell or
// counter, or a page whose source version should be indexed and is not.
type defect struct {
	Difference
	Key client.Key
}

func (d defect) describe() Difference { return d.Difference }

func encodeGob(value any) ([]byte, error) {
	var encoded bytes.Buffer
	err := gob.NewEncoder(&encoded).Encode(value)
	return encoded.Bytes(), err
}

func decodeGob(encoded []byte, value any) error {
	return gob.NewDecoder(bytes.NewReader(encoded)).Decode(value)
}

func newVerifyFunction(encoded []byte) (client.ReduceFunction, error) {
	var argument verifyArgument
	if err := decodeGob(encoded, &argument); err != nil {
		return nil, err
	}
	pass := &argument.Pass
	if err := pass.validate(); err != nil {
		return nil, err
	}
	domains, err := domain.NewResolver(argument.SuffixList)
	activeBlocks, allBlocks := blocklist.NewSet(argument.Blocks, blocklist.BlockActive), blocklist.NewSet(argument.Blocks, blocklist.BlockApplying, blocklist.BlockActive, blocklist.BlockRemoving)
	return func(pages iter.Seq[client.RowPage]) ([]byte, error) {
		collector := newRowCollector(&pass.Filter)
		scan := &rangeScan{sink: collector, domains: domains, reportsDefects: pass.isFirst(), hasRedirects: argument.HasRedirects}
		scan.blocks, scan.allBlocks = blocklist.Matcher{Set: activeBlocks, Resolver: domains}, blocklist.Matcher{Set: allBlocks, Resolver: domains}
		scan.beginRankingAudit(argument.RankingPhase)
		if !pass.collectsRows() {
			scan.result.Buckets = make([]bucketSum, pass.countBuckets())
			scan.sink = &digest{&pass.Filter, pass.BucketBits, scan.result.Buckets}
		}
		for page := range pages {
			for entry := range page.All() {
				scan.addEntry(entry)
			}
			if scan.finishPageRow(); scan.defectBytes+collector.byteCount >= maxResultBytes {
				break
			}
		}
		if !pass.isFirst() {
			scan.result = rangeResult{Buckets: scan.result.Buckets, Rows: collector.listSideRows()}
		}
		return encodeGob(&scan.result)
	}, err
}

// rangeScan feeds the recomputed and the stored rows of one range to a sink.
type rangeScan struct {
	sink           rowSink
	domains        *domain.Resolver
	reportsDefects bool
	hasRedirects   bool
	// blocks has the active blocks, and allBlocks also those that are being applied or removed.
	blocks, allBlocks blocklist.Matcher

	rankingPhase ranking.Phase
	audit        ranking.Audit
	// isPageCounted reports that pageRow has a cell in ranking.CountedColumn.
	isPageCounted bool

	result      rangeResult
	defectBytes int

	inlinks schema.InlinkDecoder
	page    schema.PageDecoder
	// source and indexed have the values of pageRow.
	pageRow         []byte
	source, indexed client.Cell
}

func newRowValue(numbers ...int64) (value rowValue) {
	copy(value.numbers[:], numbers)
	return value
}

func newLinkValue(anchor string, rel crawl.Rel) rowValue {
	return rowValue{numbers: [schema.DomainFieldCount]int64{1, int64(rel)}, anchor: anchor}
}

func (s *rangeScan) addEntry(entry *client.Entry) {
	s.addRankingEntry(entry)
	key, counts := schema.AliasEntryKey(entry), &s.result.RowCounts
	switch table, isCounter := schema.AliasString(entry.Table), entry.Sum != nil; {
	case table == schema.InlinkTable && !isCounter:
		anchor, rel, isValid := s.inlinks.ReadLink(key.Row, key.Column, client.Write{Value: entry.Value})
		counts.Inlinks += s.addStoredRow(entry, isValid, rowID{ViewInlinks, schema.AliasString(s.inlinks.Target), schema.AliasString(s.inlinks.Source)}, newLinkValue(schema.AliasString(anchor), rel))
	case table == schema.InlinkTable:
		isValid := s.inlinks.ReadCount(key.Row, key.Column, entry.Sum)
		counts.InlinkCounts += s.addStoredRow(entry, isValid, rowID{view: ViewInlinkCounts, key: schema.AliasString(s.inlinks.Target)}, newRowValue(entry.Sum[0]))
	case table == schema.PageTable && !isCounter:
		s.addPageCell(entry)
	case table == schema.ClusterMemberTable && !isCounter:
		member, err := schema.DecodeMemberCell(client.Cell{Key: key, Value: entry.Value})
		s.addStoredRow(entry, err == nil, rowID{ViewClusterMembers, member.ContentHash, member.URL}, newRowValue(1))
	case table == schema.RedirectTable && !isCounter && s.hasRedirects:
		stored, err := schema.DecodeRedirectCell(client.Cell{Key: key, Value: entry.Value})
		s.addStoredRow(entry, err == nil, rowID{ViewRedirects, stored.Target, stored.Source}, newRowValue(1))
	case table == schema.HiddenLinkTable && !isCounter:
		url, isValid := schema.DecodeURLKey(key.Row)
		s.addStoredRow(entry, isValid && key.Column == schema.ValueColumn, rowID{view: ViewHiddenLinks, subkey: url}, newRowValue(1))
	case table == schema.ClusterSizeTable && isCounter:
		cluster, err := schema.DecodeSizeCounter(client.Counter{Key: key, Values: entry.Sum})
		counts.Clusters += s.addStoredRow(entry, err == nil, rowID{view: ViewClusterSizes, key: cluster.ContentHash}, newRowValue(cluster.Size))
	case table == schema.DomainTable && isCounter:
		_, err := schema.DecodeDomainCounter(client.Counter{Key: key, Values: entry.Sum})
		counts.Domains += s.addStoredRow(entry, err == nil, rowID{view: ViewDomains, key: key.Row}, newRowValue(entry.Sum...))
	}
}

// addStoredRow returns 1 for a valid entry. For any other it reports a defect and returns 0.
func (s *rangeScan) addStoredRow(entry *client.Entry, isValid bool, id rowID, value rowValue) int64 {
	if !isValid {
		s.reportMalformedEntry(id.view, entry, nil)
		return 0
	}
	s.sink.addRow(actualSide, id, value)
	return 1
}

func (s *rangeScan) reportMalformedEntry(view string, entry *client.Entry, cause error) {
	if s.reportsDefects {
		malformed := &schema.MalformedRowError{Key: entry.GetKey(), Cause: cause}
		s.addDefect(defect{Difference{View: view, Row: schema.GetRowURL(malformed.Key.Row), Actual: malformed.Error()}, malformed.Key})
	}
}

func (s *rangeScan) addPageCell(entry *client.Entry) {
	if !bytes.Equal(entry.Row, s.pageRow) {
		s.finishPageRow()
		s.pageRow = append(s.pageRow[:0], entry.Row...)
	}
	switch string(entry.Column) {
	case schema.SourceColumn:
		s.source = client.Cell{Value: entry.Value, Exists: true}
	case ranking.CountedColumn:
		s.isPageCounted = true
	case schema.NotModifiedColumn, schema.RestoredRecordColumn:
		if _, err := schema.DecodeNotModifiedRecord(entry.Value); err != nil {
			s.reportMalformedEntry(ViewNotModifiedRecords, entry, err)
		}
	case schema.IndexedColumn:
		s.indexed = client.Cell{Value: entry.Value, Exists: true}
		url, isValid := schema.DecodeURLKey(schema.AliasString(entry.Row))
		if !isValid {
			s.reportMalformedEntry(ViewPages, entry, nil)
		} else if err := s.recomputePage(url, entry.Value); err != nil {
			s.reportMalformedEntry(ViewPages, entry, err)
		} else {
			s.result.RowCounts.Pages++
			s.checkBlocks(url, entry)
		}
	}
}

// checkBlocks reports a valid indexed version that an active block should have rewritten, or
// that hides a link which no block matches.
func (s *rangeScan) checkBlocks(url string, entry *client.Entry) {
	page := &s.page
	if !s.reportsDefects || page.ReadHeader(url, entry.Value) != nil || page.Kind == crawl.KindDeleted || (s.blocks.IsEmpty() && !page.HasHiddenLinks()) {
		return
	}
	// Before the first link, page.Target is the page's own URL.
	for hasURL := true; hasURL; hasURL = page.ReadLink() {
		if s.blocks.MatchesURL(schema.AliasString(page.Target)) {
			s.addDefect(defect{Difference{View: ViewPages, Row: url, Expected: "no blocked URL", Actual: string(page.Target)}, entry.GetKey()})
			return
		}
	}
	for _, link := range page.HiddenLinks {
		if !s.allBlocks.MatchesURL(link.URL) {
			s.addDefect(defect{Difference{View: ViewPages, Row: url, Expected: "no hidden link without a block", Actual: link.URL}, entry.GetKey()})
			return
		}
	}
}

func (s *rangeScan) addDefect(found defect) {
	s.result.Defects, s.defectBytes = append(s.result.Defects, found), s.defectBytes+len(found.Row)+len(found.Actual)+len(found.Key.Row)
}

func (s *rangeScan) finishPageRow() {
	if s.reportsDefects && (s.source.Exists != s.indexed.Exists || !bytes.Equal(s.source.Value, s.indexed.Value)) {
		s.result.UnindexedRows, s.defectBytes = append(s.result.UnindexedRows, string(s.pageRow)), s.defectBytes+len(s.pageRow)
	}
	s.recomputeRankingRows()
	s.source, s.indexed, s.isPageCounted = client.Cell{}, client.Cell{}, false
}

// recomputePage adds what a version of the page url contributes to each view, which is
// nothing if it is malformed. It follows the view definitions directly and shares no
// logic with the observer's diff.
func (s *rangeScan) recomputePage(url string, encoded []byte) error {
	page := &s.page
	if err := page.ReadValidatedHeader(url, encoded); err != nil {
		return err
	}
	if page.Kind == crawl.KindRedirect && s.hasRedirects {
		s.sink.addRow(expectedSide, rowID{ViewRedirects, schema.AliasString(page.RedirectTo), url}, newRowValue(1))
	}
	if page.Kind != crawl.KindLive {
		return nil
	}
	if page.HasHiddenLinks() {
		s.sink.addRow(expectedSide, rowID{view: ViewHiddenLinks, subkey: url}, newRowValue(1))
	}
	if contentHash := schema.AliasString(page.ContentHash); contentHash != "" {
		s.sink.addRow(expectedSide, rowID{ViewClusterMembers, contentHash, url}, newRowValue(1))
		s.sink.addRow(expectedSide, rowID{view: ViewClusterSizes, key: contentHash}, newRowValue(1))
	}
	origin, sourceDomain := schema.GetOrigin(url), s.domains.GetDomain(urlnorm.GetHost(url))
	var internalLinkCount int64
	for page.ReadLink() {
		target, targetDomain := schema.AliasString(page.Target), sourceDomain
		s.sink.addRow(expectedSide, rowID{ViewInlinks, target, url}, newLinkValue(schema.AliasString(page.Anchor), page.Rel))
		s.sink.addRow(expectedSide, rowID{view: ViewInlinkCounts, key: target}, newRowValue(1))
		if !schema.HasOrigin(target, origin) {
			targetDomain = s.domains.GetDomain(urlnorm.GetHost(target))
		}
		if targetDomain == sourceDomain {
			internalLinkCount++
		} else {
			s.sink.addRow(expectedSide, rowID{view: ViewDomains, key: targetDomain}, newRowValue(0, 0, 1, 1))
		}
	}
	s.sink.addRow(expectedSide, rowID{view: ViewDomains, key: sourceDomain}, newRowValue(1, int64(page.LinkCount), internalLinkCount))
	s.result.LinkCount += int64(page.LinkCount)
	return nil
}
