package indexer

import (
	"bytes"
	"cmp"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/crawl/urlnorm"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

type domainDelta [schema.DomainFieldCount]int64

// Differ writes the effects of page changes to one transaction.
type Differ struct {
	transaction client.ReadWriter
	domains     *domain.Resolver
	inlinks     schema.InlinkWriter
	// updates is nil in an index without the ranking views.
	updates *ranking.Updates
	// writtenBytes estimates the size of the writes so far.
	writtenBytes int

	domainDeltas map[string]*domainDelta
	// Links are sorted, so consecutive targets usually have the same origin.
	lastOrigin, lastDomain string
	lastOriginDelta        *domainDelta
	origins                schema.StringArena

	// The page being indexed.
	row, sourceDomain string
	sourceDelta       *domainDelta
	indexed, source   schema.PageDecoder
}

// NewDiffer returns a differ for one transaction. Call FlushDomainDeltas after the last page.
func NewDiffer(transaction client.ReadWriter, domains *domain.Resolver) *Differ {
	return &Differ{
		transaction:  transaction,
		domains:      domains,
		inlinks:      schema.InlinkWriter{Transaction: transaction},
		domainDeltas: map[string]*domainDelta{},
	}
}

// IndexPage writes the changes from the indexed to the source version of the page in row.
func (d *Differ) IndexPage(row string, source, indexed client.Cell) error {
	if bytes.Equal(source.Value, indexed.Value) {
		return nil
	}
	indexedKey := client.Key{Table: schema.PageTable, Row: row, Column: schema.IndexedColumn}
	url, ok := schema.DecodeURLKey(row)
	if !ok {
		return &schema.MalformedRowError{Key: indexedKey}
	}
	if err := cmp.Or(startDecoding(&d.indexed, url, indexed), startDecoding(&d.source, url, source)); err != nil {
		return err
	}
	d.row, d.sourceDelta = row, d.getDomainDelta(url)
	d.sourceDomain = d.lastDomain
	if err := d.diffLinks(); err != nil {
		return err
	}
	if d.indexed.Kind == crawl.KindLive {
		d.sourceDelta[schema.PagesField]--
	}
	if d.source.Kind == crawl.KindLive {
		d.sourceDelta[schema.PagesField]++
	}
	oldHash, newHash := getClusterHash(&d.indexed), getClusterHash(&d.source)
	schema.MoveClusterMember(d.transaction, url, oldHash, newHash)
	if d.updates != nil {
		d.updates.MoveClusterMember(oldHash, newHash)
		d.updates.MovePage(url, d.sourceDomain, ranking.GetPageState(&d.indexed), ranking.GetPageState(&d.source))
	}
	if newHash != "" && newHash == oldHash && !d.source.HasEqualDeclarations(&d.indexed) {
		d.transaction.Delete(schema.BuildDeclarationChangeKey(newHash, url))
	}
	schema.MoveRedirect(d.transaction, url, schema.AliasString(d.indexed.RedirectTo), schema.AliasString(d.source.RedirectTo))
	if hasHiddenLinks := d.source.HasHiddenLinks(); hasHiddenLinks && !d.indexed.HasHiddenLinks() {
		schema.ReplacementWriter{ReadWriter: d.transaction}.Set(schema.BuildHiddenLinkKey(url), nil)
	} else if !hasHiddenLinks && d.indexed.HasHiddenLinks() {
		d.transaction.Delete(schema.BuildHiddenLinkKey(url))
	}
	// A source without a timestamp has just been rewritten by ApplyBlocks.
	if source.Exists && (d.source.Kind == crawl.KindDeleted || source.Timestamp == 0) {
		schema.ReplacementWriter{ReadWriter: d.transaction}.Set(indexedKey, source.Value)
	} else {
		d.transaction.Copy(source, schema.IndexedColumn)
	}
	return nil
}

func startDecoding(decoder *schema.PageDecoder, url string, cell client.Cell) error {
	if !cell.Exists {
		decoder.ResetAbsent()
		return nil
	}
	return decoder.ReadHeader(url, cell.Value)
}

func getClusterHash(page *schema.PageDecoder) string {
	if page.Kind != crawl.KindLive {
		return ""
	}
	return string(page.ContentHash)
}

// diffLinks merges the two sorted link lists.
func (d *Differ) diffLinks() error {
	hasOld, hasNew := d.indexed.ReadLink(), d.source.ReadLink()
	for hasOld || hasNew {
		order := 1
		if hasOld && hasNew {
			order = bytes.Compare(d.indexed.Target, d.source.Target)
		} else if hasOld {
			order = -1
		}
		switch {
		case order < 0:
			target := d.takeTarget(&d.indexed)
			d.inlinks.RemoveLink(d.row, target)
			d.addDomainLinks(target, -1)
			d.queueLink(&d.indexed, -1)
		case order > 0:
			target := d.takeTarget(&d.source)
			d.inlinks.AddLink(d.row, target, d.source.Anchor, d.source.Rel)
			d.addDomainLinks(target, 1)
			d.queueLink(&d.source, 1)
		case d.indexed.Rel != d.source.Rel || !bytes.Equal(d.indexed.Anchor, d.source.Anchor):
			d.inlinks.UpdateLink(d.row, d.takeTarget(&d.source), d.source.Anchor, d.source.Rel)
			d.queueLink(&d.indexed, -1)
			d.queueLink(&d.source, 1)
		}
		if order == 0 && d.indexed.HasEqualUnreadLinks(&d.source) {
			break
		}
		if order <= 0 {
			hasOld = d.indexed.ReadLink()
		}
		if order >= 0 {
			hasNew = d.source.ReadLink()
		}
	}
	return cmp.Or(d.indexed.Err, d.source.Err)
}

// takeTarget accounts for the writes of the current link of page, and returns its
// target, which is valid until the next link is read.
func (d *Differ) takeTarget(page *schema.PageDecoder) string {
	d.writtenBytes += 2*len(page.Target) + len(d.row) + len(page.Anchor)
	return schema.AliasString(page.Target)
}

func (d *Differ) addDomainLinks(target string, linkCount int64) {
	targetDelta := d.getDomainDelta(target)
	d.sourceDelta[schema.OutlinksField] += linkCount
	targetDelta[schema.InlinksField] += linkCount
	if targetDelta != d.sourceDelta {
		targetDelta[schema.ExternalInlinksField] += linkCount
	}
}

// queueLink passes the current link of page to the second stage, if it is between different domains.
func (d *Differ) queueLink(page *schema.PageDecoder, delta int64) {
	if d.updates != nil && d.getDomainDelta(schema.AliasString(page.Target)) != d.sourceDelta {
		d.updates.AddLink(d.sourceDomain, d.lastDomain, page.Target, page.Anchor, page.Rel, delta)
	}
}

// getDomainDelta returns the same pointer for all URLs of one domain.
func (d *Differ) getDomainDelta(url string) *domainDelta {
	if !schema.HasOrigin(url, d.lastOrigin) {
		d.lastOrigin = d.origins.CopyString(schema.GetOrigin(url))
		name := d.domains.GetDomain(urlnorm.GetHost(d.lastOrigin))
		delta := d.domainDeltas[name]
		if delta == nil {
			delta = new(domainDelta)
			d.domainDeltas[name] = delta
		}
		d.lastOriginDelta, d.lastDomain = delta, name
	}
	return d.lastOriginDelta
}

// FlushDomainDeltas writes one delta for each domain whose totals the pages have changed.
func (d *Differ) FlushDomainDeltas() {
	for name, delta := range d.domainDeltas {
		if *delta != (domainDelta{}) {
			d.transaction.Add(schema.BuildDomainKey(name), delta[:]...)
		}
	}
}
