package synthetic_test

import (
	"flag"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl/synthetic"
)

var (
	changeCountFlag = flag.Int64("changes", 200_000, "number of changes that TestCrawlProperties replays")
	seedFlag        = flag.Uint64("seed", 1, "seed of the crawl that TestCrawlProperties replays")
)

// TestCrawlProperties holds the default crawl to the table in docs/internals/benchmarking.md.
func TestCrawlProperties(t *testing.T) {
	t.Parallel()
	generator := synthetic.New(*seedFlag)
	r := replayChanges(t, generator, *changeCountFlag)
	requireSupersededMatchesReplay(t, generator, r)
	s := r.computeSummary(t)
	clusteredCount := 0
	for _, size := range s.clusterSizes {
		if size >= 2 {
			clusteredCount += size
		}
	}

	for _, property := range []struct {
		name             string
		expected, actual float64
	}{
		{"outlinks per page", 45, computeRatio(s.linkCount, s.livePageCount)},
		{"share of links within the domain", 0.88, computeRatio(s.internalLinkCount, s.linkCount)},
		{"share of links to other domains", 0.12, computeRatio(s.linkCount-s.internalLinkCount, s.linkCount)},
		{"rank exponent of inlinks from other domains", 0.9, fitRankExponent(s.externalInlinkCounts, math.MaxInt)},
		// The templates of the largest domains form a plateau at those domains' size.
		{"rank exponent of all inlinks below the template plateau", 0.9, fitRankExponent(s.inlinkCounts, s.domainSizes[0]/2)},
		{"rank exponent of domain popularity", 0.9, fitRankExponent(s.domainInlinkCounts, math.MaxInt)},
		{"URL bytes per link", 75, computeRatio(s.linkURLBytes, s.linkCount)},
		{"URL bytes per distinct target", 75, computeRatio(s.targetURLBytes, len(s.inlinkCounts))},
		{"words per anchor", 3, computeRatio(r.anchorWordCount, r.anchorCount)},
		{"pages per domain", 60, computeRatio(s.livePageCount, len(s.domainSizes))},
		{"share of pages in the largest domain", 0.01, computeRatio(s.domainSizes[0], s.livePageCount)},
		{"share of targets never crawled", 0.8, computeRatio(s.uncrawledTargetCount, len(s.inlinkCounts))},
		{"share of pages in a cluster of 2 or more", 0.1, computeRatio(clusteredCount, s.livePageCount)},
		{"rank exponent of cluster sizes", 0.9, fitRankExponent(s.clusterSizes, math.MaxInt)},
		{"share of new pages", 0.35, computeRatio(r.newCount, r.changeCount)},
		{"share of re-crawls", 0.6, computeRatio(r.recrawlCount, r.changeCount)},
		{"share of deletions", 0.05, computeRatio(r.deletionCount, r.changeCount)},
	} {
		t.Run(property.name, func(t *testing.T) {
			t.Logf("measured %.4g, expected %g", property.actual, property.expected)
			require.InEpsilon(t, property.expected, property.actual, 0.1)
		})
	}

	for _, property := range []struct {
		name                     string
		minimum, maximum, actual float64
	}{
		{"link changes per change", 20, 22, computeRatio(r.linkChangeCount, r.changeCount)},
		{"outlinks of the largest page", 2_000, 20_000, float64(s.outlinkCounts[0])},
		{"share of internal links that most of the domain has", 0.25, 0.75, computeRatio(s.templateLinkCount, s.internalLinkCount)},
		{"share of re-crawls that change only text", 0.3, 0.5, computeRatio(r.textOnlyCount, r.recrawlCount)},
		// A stream that re-crawled only recent pages would be served from caches.
		{"share of re-crawls in the oldest quarter of pages", 0.2, 0.3, computeRatio(r.recrawlAgeCounts[0], r.recrawlCount)},
		{"share of re-crawls in the newest quarter of pages", 0.2, 0.3, computeRatio(r.recrawlAgeCounts[3], r.recrawlCount)},
	} {
		t.Run(property.name, func(t *testing.T) {
			t.Logf("measured %.4g", property.actual)
			require.GreaterOrEqual(t, property.actual, property.minimum)
			require.LessOrEqual(t, property.actual, property.maximum)
		})
	}
}
