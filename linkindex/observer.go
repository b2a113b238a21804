package linkindex

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/crawl/urlnorm"
	"github.com/cutwater/cutwater/observer"
)

// ObserverName is the name of the observer that maintains the views.
const ObserverName = "links"

// A batch of several pages fails past these sizes of its versions and of its writes, so that
// the worker bisects it. It then needs about as much memory as a change of one of the largest
// pages. Prefix coding lets a page of a few kilobytes expand to megabytes of rows.
const (
	maxBatchVersionBytes = 64 << 20
	maxBatchWriteBytes   = 32 << 20
	// maxBatchReadBytes bounds the versions that did not come with the claim. Each level of a
	// bisection reads and discards that much, and two more values.
	maxBatchReadBytes = 24 << 20
)

// maxBatchPages makes a full batch of average pages write about a quarter of that.
const maxBatchPages = 1536

// newObserver returns the observer that maintains the views. observe is nil for a caller that only
// registers it or reads its progress.
//
// It needs no ack cell, because the indexed version is one: every run that has an
// effect on a page writes that cell, so of two concurrent runs one aborts, and a
// later run finds nothing to do.
func newObserver(observe func(ctx context.Context, transaction client.ReadWriter, rows []string) error) observer.Observer {
	return observer.Observer{Name: ObserverName, Table: pageTable, Column: sourceColumn, ReadColumns: []string{sourceColumn, indexedColumn}, Weak: true, ThrottlesWrites: true, MaxBatchRows: maxBatchPages, Observe: observe}
}

// pageIndexer applies page changes to the views. It is safe for concurrent use.
type pageIndexer struct {
	metadata *metadataCache
	blocks   *blockListCache
}

// newPageIndexer returns an indexer that computes domains by cache, and enforces blocks.
func newPageIndexer(cache *metadataCache, blocks *blockListCache) *pageIndexer {
	return &pageIndexer{metadata: cache, blocks: blocks}
}

// indexPages brings the views from the indexed version of each page in rows to
// its source version. It reads those rows and the blocks, and writes only rows that belong
// to one of the pages and counter deltas, so runs on different pages never conflict.
func (x *pageIndexer) indexPages(ctx context.Context, transaction client.ReadWriter, rows []string) error {
	if len(rows) > 1 {
		ctx = client.WithBatchReadLimit(ctx, maxBatchReadBytes)
	}
	cells, err := readVersions(ctx, transaction, rows)
	if err != nil {
		return err
	}
	return x.indexVersions(ctx, transaction, rows, cells)
}

// indexVersions is indexPages for cells, a result of readVersions.
func (x *pageIndexer) indexVersions(ctx context.Context, transaction client.ReadWriter, rows []string, cells []client.Cell) error {
	versionBytes := 0
	for _, cell := range cells {
		versionBytes += len(cell.Value)
	}
	if len(rows) > 1 && versionBytes > maxBatchVersionBytes {
		return fmt.Errorf("%w: the versions of %d pages have more than %d bytes", client.ErrTooLarge, len(rows), maxBatchVersionBytes)
	}
	if err := x.metadata.Refresh(ctx); err != nil {
		return err
	}
	rewrittenBytes, err := x.blocks.applyBlocks(ctx, replacementWriter{transaction}, cells)
	if err != nil {
		return err
	}
	differ := newPageDiffer(transaction, x.metadata.getDomains())
	for index, row := range rows {
		if err := differ.indexPage(row, cells[2*index], cells[2*index+1]); err != nil {
			return fmt.Errorf("index page %s: %w", GetRowURL(row), err)
		}
		if err := checkBatchWriteBytes(len(rows), rewrittenBytes+differ.writtenBytes); err != nil {
			return err
		}
	}
	differ.flushDomainDeltas()
	return nil
}

// checkBatchWriteBytes fails once a batch of several pages has written more than maxBatchWriteBytes.
func checkBatchWriteBytes(pageCount, writtenBytes int) error {
	if pageCount > 1 && writtenBytes > maxBatchWriteBytes {
		return fmt.Errorf("%w: a batch of %d pages writes more than %d bytes", client.ErrTooLarge, pageCount, maxBatchWriteBytes)
	}
	return nil
}

// readVersions returns the source cell and then the indexed cell of each of rows.
func readVersions(ctx context.Context, reader client.Reader, rows []string) ([]client.Cell, error) {
	keys := make([]client.Key, 0, 2*len(rows))
	for _, row := range rows {
		keys = append(keys,
			client.Key{Table: pageTable, Row: row, Column: sourceColumn},
			client.Key{Table: pageTable, Row: row, Column: indexedColumn})
	}
	return reader.BatchGet(ctx, keys)
}

type domainDelta [domainFieldCount]int64

// pageDiffer writes the effects of page changes to one transaction.
type pageDiffer struct {
	transaction client.ReadWriter
	domains     *domain.Resolver
	inlinks     inlinkWriter
	// writtenBytes estimates the size of the writes so far.
	writtenBytes int

	domainDeltas map[string]*domainDelta
	// Links are sorted, so consecutive targets usually have the same origin.
	lastOrigin      string
	lastOriginDelta *domainDelta
	origins         stringArena

	// The page being indexed.
	row             string
	sourceDelta     *domainDelta
	indexed, source pageDecoder
}

func newPageDiffer(transaction client.ReadWriter, domains *domain.Resolver) *pageDiffer {
	return &pageDiffer{
		transaction:  transaction,
		domains:      domains,
		inlinks:      inlinkWriter{transaction: transaction},
		domainDeltas: map[string]*domainDelta{},
	}
}

func (d *pageDiffer) indexPage(row string, source, indexed client.Cell) error {
	if bytes.Equal(source.Value, indexed.Value) {
		return nil
	}
	indexedKey := client.Key{Table: pageTable, Row: row, Column: indexedColumn}
	url, ok := decodeURLKey(row)
	if !ok {
		return &MalformedRowError{Key: indexedKey}
	}
	if err := cmp.Or(startDecoding(&d.indexed, url, indexed), startDecoding(&d.source, url, source)); err != nil {
		return err
	}
	d.row, d.sourceDelta = row, d.getDomainDelta(url)
	if err := d.diffLinks(); err != nil {
		return err
	}
	if d.indexed.kind == crawl.KindLive {
		d.sourceDelta[pagesField]--
	}
	if d.source.kind == crawl.KindLive {
		d.sourceDelta[pagesField]++
	}
	oldHash, newHash := getClusterHash(&d.indexed), getClusterHash(&d.source)
	moveClusterMember(d.transaction, url, oldHash, newHash)
	if newHash != "" && newHash == oldHash && !d.source.hasEqualDeclarations(&d.indexed) {
		d.transaction.Delete(buildDeclarationChangeKey(newHash, url))
	}
	moveRedirect(d.transaction, url, aliasString(d.indexed.redirectTo), aliasString(d.source.redirectTo))
	if hasHiddenLinks := d.source.hasHiddenLinks(); hasHiddenLinks && !d.indexed.hasHiddenLinks() {
		replacementWriter{d.transaction}.Set(buildHiddenLinkKey(url), nil)
	} else if !hasHiddenLinks && d.indexed.hasHiddenLinks() {
		d.transaction.Delete(buildHiddenLinkKey(url))
	}
	// A source without a timestamp has just been rewritten by applyBlocks.
	if source.Exists && (d.source.kind == crawl.KindDeleted || source.Timestamp == 0) {
		replacementWriter{d.transaction}.Set(indexedKey, source.Value)
	} else {
		d.transaction.Copy(source, indexedColumn)
	}
	return nil
}

func startDecoding(decoder *pageDecoder, url string, cell client.Cell) error {
	if !cell.Exists {
		decoder.resetAbsent()
		return nil
	}
	return decoder.readHeader(url, cell.Value)
}

func getClusterHash(page *pageDecoder) string {
	if page.kind != crawl.KindLive {
		return ""
	}
	return string(page.contentHash)
}

// diffLinks merges the two sorted link lists.
func (d *pageDiffer) diffLinks() error {
	hasOld, hasNew := d.indexed.readLink(), d.source.readLink()
	for hasOld || hasNew {
		order := 1
		if hasOld && hasNew {
			order = bytes.Compare(d.indexed.target, d.source.target)
		} else if hasOld {
			order = -1
		}
		switch {
		case order < 0:
			target := d.takeTarget(&d.indexed)
			d.inlinks.removeLink(d.row, target)
			d.addDomainLinks(target, -1)
		case order > 0:
			target := d.takeTarget(&d.source)
			d.inlinks.addLink(d.row, target, d.source.anchor, d.source.rel)
			d.addDomainLinks(target, 1)
		case d.indexed.rel != d.source.rel || !bytes.Equal(d.indexed.anchor, d.source.anchor):
			d.inlinks.updateLink(d.row, d.takeTarget(&d.source), d.source.anchor, d.source.rel)
		}
		// Equal targets decode equal bytes to equal links, so the rest has not changed.
		if order == 0 && d.indexed.unreadLinkCount == d.source.unreadLinkCount && bytes.Equal(d.indexed.unread, d.source.unread) {
			break
		}
		if order <= 0 {
			hasOld = d.indexed.readLink()
		}
		if order >= 0 {
			hasNew = d.source.readLink()
		}
	}
	return cmp.Or(d.indexed.err, d.source.err)
}

// takeTarget accounts for the writes of the current link of page, and returns its
// target, which is valid until the next link is read.
func (d *pageDiffer) takeTarget(page *pageDecoder) string {
	d.writtenBytes += 2*len(page.target) + len(d.row) + len(page.anchor)
	return aliasString(page.target)
}

func (d *pageDiffer) addDomainLinks(target string, linkCount int64) {
	targetDelta := d.getDomainDelta(target)
	d.sourceDelta[outlinksField] += linkCount
	targetDelta[inlinksField] += linkCount
	if targetDelta != d.sourceDelta {
		targetDelta[externalInlinksField] += linkCount
	}
}

// getDomainDelta returns the same pointer for all URLs of one domain.
func (d *pageDiffer) getDomainDelta(url string) *domainDelta {
	if !hasOrigin(url, d.lastOrigin) {
		d.lastOrigin = d.origins.copyString(getOrigin(url))
		name := d.domains.GetDomain(urlnorm.GetHost(d.lastOrigin))
		delta := d.domainDeltas[name]
		if delta == nil {
			delta = new(domainDelta)
			d.domainDeltas[name] = delta
		}
		d.lastOriginDelta = delta
	}
	return d.lastOriginDelta
}

func (d *pageDiffer) flushDomainDeltas() {
	for name, delta := range d.domainDeltas {
		if *delta != (domainDelta{}) {
			d.transaction.Add(buildDomainKey(name), delta[:]...)
		}
	}
}
