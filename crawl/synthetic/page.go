package synthetic

import (
	"encoding/binary"
	"encoding/hex"
	"math/bits"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/crawl"
)

// These constants are fitted to the properties that TestCrawlProperties checks.
const (
	// externalTemplatePermille and externalBodyPermille are the shares of
	// template and body links that leave their domain.
	externalTemplatePermille = 80
	externalBodyPermille     = 142
	// knownDomainFactor is the ratio of linked domains to crawled domains.
	knownDomainFactor = 8
	// knownPageFactor is the ratio of a domain's linkable URLs to its crawled pages.
	knownPageFactor = 3
	// homePagePermille is the share of external links that go to a home page.
	homePagePermille = 550
	// erasPerTemplateRevision sets how often a site changes its template.
	erasPerTemplateRevision = 64
	// templateLinkLifetime is the number of revisions that a template link lasts.
	templateLinkLifetime = 3
	// duplicatePermille is the share of page versions that draw a shared content hash.
	duplicatePermille = 104
	// pagesPerCluster is the ratio of crawled pages to shared content hashes.
	pagesPerCluster = 80
)

// model computes the content of any version of any page.
type model struct {
	seed       uint64
	schedule   schedule
	population *population
	vocabulary *vocabulary

	// The other workloads set these fields; the default crawl leaves them zero.
	extraBodySize int64
	// extraExternalPermille is added to both shares of links that leave their domain.
	extraExternalPermille int64
	isSingleDomain        bool
	hasFixedLinks         bool
	// burstLength, unless zero, puts that many consecutive pages into hotSiteCount sites, after as many others.
	burstLength int64
}

func newModel(seed uint64, visits schedule) *model {
	return &model{seed: seed, schedule: visits, population: getPopulation(), vocabulary: getVocabulary()}
}

func (m *model) getChange(index int64) crawl.Change {
	current := m.schedule.getVisit(index)
	source := m.population.getAddress(m.seed, current.page)
	if m.isSingleDomain {
		source = address{index: current.page}
	} else if m.isInBurst(current.page) {
		source.domain = ((current.page/m.burstLength-1)*hotSiteCount + current.page%hotSiteCount) % firstEpochDomainCount
		// No page of the base has an index as high as this.
		source.index = m.population.epochs[0].pageEnd + current.page
	}
	linkVersion := current
	if m.hasFixedLinks {
		linkVersion.version, index = 0, m.schedule.getIndex(current.page, 0)
	}
	page := pageBuilder{model: m, visit: linkVersion, source: source, site: m.describeSite(source.domain)}
	change := crawl.Change{URL: string(m.appendURL(make([]byte, 0, 256), &page.site, source)), Kind: crawl.KindDeleted}
	if !current.isDeletion {
		change.Kind, change.ContentHash, change.Links = crawl.KindLive, m.getContentHash(current), page.buildLinks(index)
	}
	return change
}

func (m *model) isInBurst(page int64) bool { return m.burstLength > 0 && page >= m.burstLength }

func (m *model) getSchedule() schedule {
	return m.schedule
}

// getEpoch returns the epoch in which the given version of page is fetched.
func (m *model) getEpoch(page, version int64) *epoch {
	pageCount := m.schedule.countPages(m.schedule.getIndex(page, version))
	return &m.population.epochs[m.population.findEpoch(pageCount)]
}

// getContentHash returns a hash that differs from that of the previous version.
func (m *model) getContentHash(current visit) string {
	cluster := m.drawCluster(current.page, current.version)
	if cluster >= 0 && (current.version == 0 || cluster != m.drawCluster(current.page, current.version-1)) {
		return formatHash(newRandom(m.seed, purposeClusterHash, cluster))
	}
	return formatHash(newRandom(m.seed, purposeUniqueHash, current.page, current.version))
}

// drawCluster returns the rank of the content that the version duplicates, or -1.
func (m *model) drawCluster(page, version int64) int64 {
	r := newRandom(m.seed, purposeCluster, page, version)
	if !r.drawChance(duplicatePermille) {
		return -1
	}
	return r.drawZipf(1 + m.schedule.countPages(m.schedule.getIndex(page, version))/pagesPerCluster)
}

func formatHash(r random) string {
	var digest [16]byte
	binary.BigEndian.PutUint64(digest[:], r.drawBits())
	binary.BigEndian.PutUint64(digest[8:], r.drawBits())
	return hex.EncodeToString(digest[:])
}

// pageBuilder collects the links of one page version.
type pageBuilder struct {
	*model
	visit  visit
	source address
	site   site
	// targets holds the source and the targets so far.
	targets map[address]struct{}
	// text holds the URL and the anchor of each link, and spans their ends.
	text  []byte
	spans []linkSpan
}

type linkSpan struct {
	urlEnd, anchorEnd int
	rel               crawl.Rel
}

// buildLinks returns the links that the page has at change number index: the
// site's current template, and a window over the page's own sequence of links
// that moves by a few at every second re-crawl.
func (b *pageBuilder) buildLinks(index int64) []crawl.Link {
	layout := newRandom(b.seed, purposeLayout, b.visit.page)
	bodySize := drawBodySize(&layout) + b.extraBodySize
	editSize, editPhase := 1+layout.drawBelow(7), layout.drawBelow(2)
	editCount := (b.visit.version + editPhase) / 2
	window := newRandom(b.seed, purposeWindow, b.visit.page, editCount)
	const maxExtraLinks = 2
	start := editCount * editSize
	end := start + bodySize + window.drawBelow(maxExtraLinks+1)

	linkCount := b.site.templateSize + end - start
	b.targets = make(map[address]struct{}, linkCount+1)
	b.targets[b.source] = struct{}{}
	b.text, b.spans = make([]byte, 0, 128*linkCount), make([]linkSpan, 0, linkCount)
	b.addTemplateLinks(index)

	// A link keeps the target that it drew among the URLs of the version that
	// added it.
	bucket := b.population.findBucket(b.source.domain)
	var known *epoch
	for number, knownEdit := start, int64(-1); number < end; number++ {
		if edit := max(0, number-bodySize-maxExtraLinks+editSize) / editSize; edit != knownEdit {
			known, knownEdit = b.getEpoch(b.visit.page, max(0, 2*edit-editPhase)), edit
		}
		domainSize := known.getSize(bucket)
		if b.isSingleDomain || b.isInBurst(b.visit.page) {
			domainSize = known.pageEnd
		}
		internalCount := max(knownPageFactor*domainSize, 2*(bodySize+maxExtraLinks+b.site.templateSize))
		b.addBodyLink(number, known, internalCount)
	}
	return b.listLinks()
}

// drawBodySize returns a link count whose tail is Pareto with exponent 2.
func drawBodySize(r *random) int64 {
	const scale, maxSize = 29, 10_000
	// The greater of two uniform values is the square root of a third.
	root := 1 + max(r.drawBelow(1<<32), r.drawBelow(1<<32))
	return min(maxSize, scale<<32/root-scale)
}

// getEra returns about 16*log2(index), a clock that runs at the pace of the
// re-crawl intervals, which grow in proportion to the crawl.
func getEra(index int64) int64 {
	value := uint64(index) + 16
	exponent := bits.Len64(value) - 5
	return int64(exponent)*16 + int64(value>>exponent)
}

// addTemplateLinks adds the links that all pages of the site have at change
// number index. Each revision of a template replaces a third of them.
func (b *pageBuilder) addTemplateLinks(index int64) {
	era := getEra(index) + b.site.templatePhase
	for slot := range b.site.templateSize {
		generation := (era/erasPerTemplateRevision + slot) / templateLinkLifetime
		if slot == 0 {
			generation = 0
		}
		r := newRandom(b.seed, purposeTemplateLink, b.source.domain, slot, generation)
		// Slots use disjoint indexes, and successive generations different ones.
		target := address{domain: b.source.domain, index: slot + generation%2*b.site.templateSize}
		if slot > 0 && r.drawChance(externalTemplatePermille+b.extraExternalPermille) {
			firstEra := (generation*templateLinkLifetime-slot)*erasPerTemplateRevision - b.site.templatePhase
			target = b.drawExternalTarget(&r, b.getEraEpoch(firstEra))
		}
		b.addLink(&r, target)
	}
}

// getEraEpoch returns the epoch at the start of era, which may precede the crawl.
func (m *model) getEraEpoch(era int64) *epoch {
	era = max(era, getEra(0))
	index := (16+era%16)<<(era/16-1) - 16
	return &m.population.epochs[m.population.findEpoch(m.schedule.countPages(index))]
}

// addBodyLink adds link number number of the page, drawing until its target is new.
func (b *pageBuilder) addBodyLink(number int64, known *epoch, internalCount int64) {
	r := newRandom(b.seed, purposeBodyLink, b.visit.page, number)
	isExternal := r.drawChance(externalBodyPermille + b.extraExternalPermille)
	for {
		target := address{domain: b.source.domain}
		if isExternal {
			target = b.drawExternalTarget(&r, known)
		} else {
			target.index = r.drawZipf(internalCount)
		}
		if b.addLink(&r, target) {
			return
		}
	}
}

func (b *pageBuilder) drawExternalTarget(r *random, known *epoch) address {
	target := b.source
	for target.domain == b.source.domain {
		target = address{domain: r.drawZipf(knownDomainFactor * known.domainCount)}
	}
	if !r.drawChance(homePagePermille) {
		const minKnownPageCount = 16
		size := known.getSize(b.population.findBucket(target.domain))
		target.index = r.drawZipf(max(knownPageFactor*size, minKnownPageCount))
	}
	return target
}

// addLink adds a link to target, unless that would be a duplicate or a self-link.
func (b *pageBuilder) addLink(r *random, target address) bool {
	if _, found := b.targets[target]; found {
		return false
	}
	b.targets[target] = struct{}{}
	var span linkSpan
	if target.domain == b.source.domain {
		b.text = b.appendURL(b.text, &b.site, target)
		if r.drawChance(20) {
			span.rel = crawl.RelNofollow
		}
	} else {
		owner := b.describeSite(target.domain)
		b.text = b.appendURL(b.text, &owner, target)
		if r.drawChance(250) {
			span.rel = externalRels[r.drawBelow(int64(len(externalRels)))]
		}
	}
	span.urlEnd = len(b.text)
	b.text = b.appendAnchor(b.text, r, &b.site, target)
	span.anchorEnd = len(b.text)
	b.spans = append(b.spans, span)
	return true
}

var externalRels = [...]crawl.Rel{
	crawl.RelNofollow, crawl.RelNofollow, crawl.RelNofollow, crawl.RelNofollow, crawl.RelNofollow,
	crawl.RelNofollow | crawl.RelUGC, crawl.RelNofollow | crawl.RelSponsored, crawl.RelSponsored,
}

func (b *pageBuilder) listLinks() []crawl.Link {
	text, start := string(b.text), 0
	links := make([]crawl.Link, len(b.spans))
	for index, span := range b.spans {
		links[index] = crawl.Link{URL: text[start:span.urlEnd], Anchor: text[span.urlEnd:span.anchorEnd], Rel: span.rel}
		start = span.anchorEnd
	}
	slices.SortFunc(links, compareTargets)
	return links
}

func compareTargets(a, b crawl.Link) int {
	return strings.Compare(a.URL, b.URL)
}
