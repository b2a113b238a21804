package synthetic_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/crawl/synthetic"
	"github.com/cutwater/cutwater/crawl/urlnorm"
)

// replay is the state of an index that has ingested a prefix of a stream. It is
// computed from the changes alone, without the generator's internals.
type replay struct {
	// urls and urlIDs intern every URL seen, as a source or as a target.
	urls   []string
	urlIDs map[string]int32
	pages  map[int32]*replayedPage

	changeCount, newCount, recrawlCount, deletionCount int
	// textOnlyCount counts the re-crawls that change no link.
	textOnlyCount int
	// linkChangeCount counts added and removed (source, target) pairs.
	linkChangeCount int
	// recrawlAgeCounts is a histogram of a re-crawled page's first index as a
	// fraction of the current index.
	recrawlAgeCounts             [4]int
	anchorCount, anchorWordCount int
}

type replayedPage struct {
	firstIndex, lastIndex int64
	isLive                bool
	contentHash           string
	targets               []int32
}

// replayChanges applies the first changeCount changes, and fails if one of them
// leaves its page as it was.
func replayChanges(t *testing.T, generator *synthetic.Generator, changeCount int64) *replay {
	t.Helper()
	r := &replay{urlIDs: map[string]int32{}, pages: map[int32]*replayedPage{}, changeCount: int(changeCount)}
	for index := range changeCount {
		change := generator.GetChange(index)
		next := &replayedPage{firstIndex: index, lastIndex: index, isLive: change.Kind == crawl.KindLive, contentHash: change.ContentHash}
		for _, link := range change.Links {
			next.targets = append(next.targets, r.internURL(link.URL))
			r.anchorCount++
			if link.Anchor != "" {
				r.anchorWordCount += 1 + strings.Count(link.Anchor, " ")
			}
		}
		slices.Sort(next.targets)
		source := r.internURL(change.URL)
		previous := r.pages[source]
		r.pages[source] = next
		if previous == nil || !previous.isLive {
			require.True(t, next.isLive, "change %d deletes the missing page %s", index, change.URL)
			r.newCount++
			r.linkChangeCount += len(next.targets)
			continue
		}
		require.NotEqual(t, previous.contentHash, next.contentHash, "change %d leaves the text of %s as it was", index, change.URL)
		next.firstIndex = previous.firstIndex
		differenceCount := countDifferences(previous.targets, next.targets)
		r.linkChangeCount += differenceCount
		if !next.isLive {
			r.deletionCount++
			continue
		}
		r.recrawlCount++
		r.recrawlAgeCounts[4*previous.firstIndex/index]++
		if differenceCount == 0 {
			r.textOnlyCount++
		}
	}
	return r
}

func (r *replay) internURL(url string) int32 {
	id, found := r.urlIDs[url]
	if !found {
		id, url = int32(len(r.urls)), strings.Clone(url)
		r.urls, r.urlIDs[url] = append(r.urls, url), id
	}
	return id
}

// countDifferences returns the size of the symmetric difference of two sorted sets.
func countDifferences(a, b []int32) int {
	sharedCount := 0
	for _, id := range a {
		if _, found := slices.BinarySearch(b, id); found {
			sharedCount++
		}
	}
	return len(a) + len(b) - 2*sharedCount
}

// summary holds the four views of a replay, as distributions.
type summary struct {
	livePageCount, linkCount, internalLinkCount, templateLinkCount int
	uncrawledTargetCount, targetURLBytes, linkURLBytes             int
	// The slices are sorted in descending order.
	outlinkCounts, inlinkCounts, externalInlinkCounts, domainInlinkCounts, domainSizes, clusterSizes []int
}

func (r *replay) computeSummary(t *testing.T) summary {
	t.Helper()
	resolver, err := domain.NewResolver(domain.GetDefaultSuffixList())
	require.NoError(t, err)
	domains := make([]string, len(r.urls))
	for id, url := range r.urls {
		domains[id] = resolver.GetDomain(urlnorm.GetHost(url))
	}
	var s summary
	inlinkCounts, internalInlinkCounts := make([]int, len(r.urls)), make([]int, len(r.urls))
	domainInlinkCounts, domainSizes, clusterSizes := map[string]int{}, map[string]int{}, map[string]int{}
	for source, page := range r.pages {
		if !page.isLive {
			continue
		}
		s.livePageCount++
		s.linkCount += len(page.targets)
		s.outlinkCounts = append(s.outlinkCounts, len(page.targets))
		domainSizes[domains[source]]++
		clusterSizes[page.contentHash]++
		for _, target := range page.targets {
			inlinkCounts[target]++
			if domains[target] == domains[source] {
				internalInlinkCounts[target]++
			} else {
				domainInlinkCounts[domains[target]]++
			}
		}
	}
	for target, count := range inlinkCounts {
		if count == 0 {
			continue
		}
		s.inlinkCounts = append(s.inlinkCounts, count)
		s.externalInlinkCounts = append(s.externalInlinkCounts, count-internalInlinkCounts[target])
		s.targetURLBytes += len(r.urls[target])
		s.linkURLBytes += count * len(r.urls[target])
		s.internalLinkCount += internalInlinkCounts[target]
		if 2*internalInlinkCounts[target] > domainSizes[domains[target]] {
			s.templateLinkCount += internalInlinkCounts[target]
		}
		if r.pages[int32(target)] == nil {
			s.uncrawledTargetCount++
		}
	}
	s.outlinkCounts, s.inlinkCounts = sortDescending(s.outlinkCounts), sortDescending(s.inlinkCounts)
	sortDescending(s.externalInlinkCounts)
	s.domainInlinkCounts, s.domainSizes, s.clusterSizes = listCounts(domainInlinkCounts), listCounts(domainSizes), listCounts(clusterSizes)
	return s
}

func listCounts(countsByKey map[string]int) []int {
	counts := make([]int, 0, len(countsByKey))
	for _, count := range countsByKey {
		counts = append(counts, count)
	}
	return sortDescending(counts)
}

func sortDescending(counts []int) []int {
	slices.Sort(counts)
	slices.Reverse(counts)
	return counts
}

// fitRankExponent fits count = rank^-exponent by least squares on logarithms,
// over the geometrically spaced ranks whose count is between 5 and maxCount.
func fitRankExponent(counts []int, maxCount int) float64 {
	var pointCount, sumX, sumY, sumXX, sumXY float64
	for rank := 1; rank <= len(counts) && counts[rank-1] >= 5; rank += 1 + rank/4 {
		if counts[rank-1] > maxCount {
			continue
		}
		x, y := math.Log(float64(rank)), math.Log(float64(counts[rank-1]))
		pointCount, sumX, sumY, sumXX, sumXY = pointCount+1, sumX+x, sumY+y, sumXX+x*x, sumXY+x*y
	}
	return (sumX*sumY - pointCount*sumXY) / (pointCount*sumXX - sumX*sumX)
}

func computeRatio(numerator, denominator int) float64 {
	return float64(numerator) / float64(denominator)
}
