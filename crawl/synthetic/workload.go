package synthetic

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/crawl"
)

// DefaultWorkload names the stream of New.
const DefaultWorkload = "crawl"

const (
	// ViralURL is the target that every page of the viral-target workload links to.
	ViralURL = "https://viral.example/"
	// hotPageCount is the number of pages that the hot-pages workload re-crawls.
	hotPageCount = 16
	// largePageLinkCount is the number of links that large-pages adds to each page.
	largePageLinkCount = 2000
	// hotSiteCount is the number of sites that moving-ranges crawls at a time.
	hotSiteCount = 2
)

// Workload is a named mix of changes.
type Workload struct {
	Name        string
	Description string
	// HasBase reports that the stream starts with a first crawl of baseCount pages.
	HasBase   bool
	newStream func(seed uint64, baseCount int64) stream
}

var workloads = []Workload{
	{DefaultWorkload, "35% new pages, 60% re-crawls, 5% deletions", false, func(seed uint64, _ int64) stream {
		return newModel(seed, getCrawlSchedule())
	}},
	{"first-crawl", "new pages only", false, func(seed uint64, _ int64) stream {
		return newModel(seed, newRoundSchedule([]pageClass{{rates: []int64{1}}}))
	}},
	{"recrawl", "a constant number of live pages: 60% re-crawls, 20% deletions, 20% additions", true, func(seed uint64, baseCount int64) stream {
		return newModel(seed, newRecrawlSchedule(baseCount))
	}},
	{"large-pages", "the crawl with 2,000 more links on every page", false, func(seed uint64, _ int64) stream {
		result := newModel(seed, getCrawlSchedule())
		result.extraBodySize = largePageLinkCount
		return result
	}},
	{"external-links", "the crawl with about 80% of its links between domains", false, func(seed uint64, _ int64) stream {
		result := newModel(seed, getCrawlSchedule())
		result.extraExternalPermille = 700
		return result
	}},
	{"viral-target", "the crawl with a link from every page to " + ViralURL, false, func(seed uint64, _ int64) stream {
		return viralStream{model: newModel(seed, getCrawlSchedule())}
	}},
	{"viral-toggle", "re-crawls of the base pages in turn that remove or add only that link", true, func(seed uint64, baseCount int64) stream {
		return viralStream{model: newTextRecrawl(seed, baseCount), isToggling: true}
	}},
	{"hot-domain", "the crawl with all pages in one domain", false, func(seed uint64, _ int64) stream {
		result := newModel(seed, getCrawlSchedule())
		result.isSingleDomain = true
		return result
	}},
	{"text-recrawl", "re-crawls of the base pages in turn that change no link", true, func(seed uint64, baseCount int64) stream {
		return newTextRecrawl(seed, baseCount)
	}},
	{"mass-deletion", "deletes all base pages, crawls them again, and repeats", true, func(seed uint64, baseCount int64) stream {
		return newModel(seed, sweepSchedule{baseCount: baseCount, sweptCount: baseCount, isDeleting: true})
	}},
	{"hot-pages", "re-crawls of 16 base pages in turn", true, func(seed uint64, baseCount int64) stream {
		return newModel(seed, sweepSchedule{baseCount: baseCount, sweptCount: min(baseCount, hotPageCount)})
	}},
	{"moving-ranges", "new pages of two giant sites, which change after as many pages as the base has", true,
		func(seed uint64, baseCount int64) stream {
			result := newModel(seed, newRoundSchedule([]pageClass{{rates: []int64{1}}}))
			result.burstLength = baseCount
			return result
		}},
	{"giant-cluster", "all pages in one cluster; adds a page and deletes the canonical one in turn", true, func(seed uint64, baseCount int64) stream {
		return clusterStream{newModel(seed, queueSchedule{baseCount: baseCount})}
	}},
}

func newTextRecrawl(seed uint64, baseCount int64) *model {
	result := newModel(seed, sweepSchedule{baseCount: baseCount, sweptCount: baseCount})
	result.hasFixedLinks = true
	return result
}

// ListWorkloads returns all workloads, DefaultWorkload first.
func ListWorkloads() []Workload {
	return slices.Clone(workloads)
}

// NewWorkload returns the generator of the workload called name. baseCount
// matters only if the workload has HasBase set, and must then be positive.
func NewWorkload(name string, seed uint64, baseCount int64) (*Generator, error) {
	var names []string
	for _, workload := range workloads {
		if names = append(names, workload.Name); workload.Name != name {
			continue
		}
		if workload.HasBase && (baseCount < 1 || baseCount > MaxChangeCount) {
			return nil, fmt.Errorf("workload %s needs from 1 to %d base pages, got %d", name, int64(MaxChangeCount), baseCount)
		}
		return &Generator{stream: workload.newStream(seed, baseCount)}, nil
	}
	return nil, fmt.Errorf("unknown workload %q: expected one of %s", name, strings.Join(names, ", "))
}

// sweepSchedule crawls baseCount pages, and then the first sweptCount of them in turn.
type sweepSchedule struct {
	baseCount, sweptCount int64
	// isDeleting makes every odd version a deletion.
	isDeleting bool
}

func (s sweepSchedule) getVisit(index int64) visit {
	if index < s.baseCount {
		return visit{page: index}
	}
	version := 1 + (index-s.baseCount)/s.sweptCount
	return visit{page: (index - s.baseCount) % s.sweptCount, version: version, isDeletion: s.isDeleting && version%2 == 1}
}

func (s sweepSchedule) getIndex(page, version int64) int64 {
	switch {
	case version == 0:
		return page
	case page >= s.sweptCount:
		return MaxChangeCount
	}
	return s.baseCount + (version-1)*s.sweptCount + page
}

func (s sweepSchedule) countPages(index int64) int64 {
	return min(index, s.baseCount)
}

func (s sweepSchedule) getPreloadLength(int64) int64 {
	return s.baseCount
}

// queueSchedule crawls baseCount pages, and then alternately crawls a new page
// and deletes the oldest one.
type queueSchedule struct {
	baseCount int64
}

func (s queueSchedule) getVisit(index int64) visit {
	if offset := index - s.baseCount; offset > 0 && offset%2 == 1 {
		return visit{page: offset / 2, version: 1, isDeletion: true}
	}
	return visit{page: s.countPages(index)}
}

func (s queueSchedule) getIndex(page, version int64) int64 {
	switch version {
	case 0:
		return page + max(0, page-s.baseCount)
	case 1:
		return s.baseCount + 2*page + 1
	}
	return MaxChangeCount
}

func (s queueSchedule) countPages(index int64) int64 {
	return index - max(0, index-s.baseCount)/2
}

func (s queueSchedule) getPreloadLength(int64) int64 {
	return s.baseCount
}

// viralStream adds a link to ViralURL to every live page.
type viralStream struct {
	*model
	// isToggling omits the link from every odd version.
	isToggling bool
}

func (s viralStream) getChange(index int64) crawl.Change {
	change := s.model.getChange(index)
	if change.Kind == crawl.KindLive && (!s.isToggling || s.schedule.getVisit(index).version%2 == 0) {
		link := crawl.Link{URL: ViralURL, Anchor: "Viral"}
		position, _ := slices.BinarySearchFunc(change.Links, link, compareTargets)
		change.Links = slices.Insert(change.Links, position, link)
	}
	return change
}

// clusterStream gives all pages one content hash, and URLs of equal length that
// sort by page number, so that the oldest live page is the canonical one.
type clusterStream struct {
	*model
}

func (s clusterStream) getChange(index int64) crawl.Change {
	change := s.model.getChange(index)
	change.URL = fmt.Sprintf("https://mirror.example/%016x/%012d", s.seed, s.schedule.getVisit(index).page)
	if change.Kind == crawl.KindLive {
		change.ContentHash = formatHash(newRandom(s.seed, purposeClusterHash, 0))
	}
	return change
}
