package synthetic_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/synthetic"
)

func TestWorkloads(t *testing.T) {
	t.Parallel()
	const baseCount, changeCount = 160, 800
	checks := map[string]func(*testing.T, *replay, summary){
		"crawl": func(t *testing.T, r *replay, _ summary) {
			require.InEpsilon(t, 0.35*changeCount, r.newCount, 0.1)
		},
		"first-crawl": func(t *testing.T, r *replay, _ summary) {
			require.Equal(t, changeCount, r.newCount)
		},
		"recrawl": func(t *testing.T, r *replay, s summary) {
			const shareCount = (changeCount - baseCount) / 5
			require.Equal(t, []int{baseCount, baseCount + shareCount, shareCount, 3 * shareCount}, []int{s.livePageCount, r.newCount, r.deletionCount, r.recrawlCount})
		},
		"large-pages": func(t *testing.T, _ *replay, s summary) {
			require.Greater(t, slices.Min(s.outlinkCounts), 2000)
		},
		"external-links": func(t *testing.T, _ *replay, s summary) {
			require.InDelta(t, 0.2, float64(s.internalLinkCount)/float64(s.linkCount), 0.05)
		},
		"viral-target": func(t *testing.T, _ *replay, s summary) {
			require.Equal(t, s.livePageCount, s.inlinkCounts[0])
		},
		"viral-toggle": func(t *testing.T, r *replay, s summary) {
			require.Equal(t, []int{baseCount, changeCount - baseCount, 0}, []int{s.inlinkCounts[0], r.recrawlCount, r.textOnlyCount})
		},
		"hot-domain": func(t *testing.T, _ *replay, s summary) {
			require.Equal(t, []int{s.livePageCount}, s.domainSizes)
		},
		"text-recrawl": func(t *testing.T, r *replay, _ summary) {
			require.Equal(t, changeCount-baseCount, r.textOnlyCount)
		},
		"mass-deletion": func(t *testing.T, r *replay, _ summary) {
			require.Equal(t, []int{3 * baseCount, 2 * baseCount}, []int{r.newCount, r.deletionCount})
		},
		"hot-pages": func(t *testing.T, r *replay, _ summary) {
			recrawledCount := 0
			for _, page := range r.pages {
				if page.lastIndex >= baseCount {
					recrawledCount++
				}
			}
			require.Equal(t, []int{16, changeCount - baseCount}, []int{recrawledCount, r.recrawlCount})
		},
		"moving-ranges": func(t *testing.T, r *replay, s summary) {
			const siteCount = 2 * (changeCount/baseCount - 1)
			require.Equal(t, changeCount, r.newCount)
			require.GreaterOrEqual(t, s.domainSizes[siteCount-1], baseCount/2)
			require.Less(t, s.domainSizes[siteCount], baseCount/8)
		},
		"giant-cluster": func(t *testing.T, _ *replay, s summary) {
			require.Equal(t, []int{baseCount}, s.clusterSizes)
		},
	}
	for _, workload := range synthetic.ListWorkloads() {
		t.Run(workload.Name, func(t *testing.T) {
			t.Parallel()
			generator, err := synthetic.NewWorkload(workload.Name, 5, baseCount)
			require.NoError(t, err)
			r := replayChanges(t, generator, changeCount)
			requireSupersededMatchesReplay(t, generator, r)
			linkChangeCount, livePageCount := 0, 0
			for index := range int64(changeCount) {
				linkChangeCount += generator.CountLinkChanges(index)
				livePageCount += generator.GetLivePageDelta(index)
			}
			require.Equal(t, r.computeSummary(t).livePageCount, livePageCount)
			require.Equal(t, r.linkChangeCount, linkChangeCount)
			require.Contains(t, checks, workload.Name)
			checks[workload.Name](t, r, r.computeSummary(t))
		})
	}
}

func requireSupersededMatchesReplay(t *testing.T, generator *synthetic.Generator, r *replay) {
	t.Helper()
	var expected, actual []int64
	for _, page := range r.pages {
		expected = append(expected, page.lastIndex)
	}
	slices.Sort(expected)
	for index := range int64(r.changeCount) {
		if !generator.IsSuperseded(index, int64(r.changeCount)) {
			actual = append(actual, index)
		}
	}
	require.Equal(t, expected, actual)
}

func TestPreloadLengthLeavesRequestedLivePages(t *testing.T) {
	t.Parallel()
	generator := synthetic.New(1)
	require.Zero(t, generator.GetPreloadLength(0))
	require.Equal(t, 1200, replayChanges(t, generator, generator.GetPreloadLength(1000)).computeSummary(t).livePageCount)
}

func TestGiantClusterDeletesItsCanonicalPage(t *testing.T) {
	t.Parallel()
	generator, err := synthetic.NewWorkload("giant-cluster", 1, 10)
	require.NoError(t, err)
	var members []string
	for index := range int64(110) {
		change := generator.GetChange(index)
		if change.Kind == crawl.KindLive {
			members = append(members, change.URL)
			require.Len(t, change.URL, len(members[0]))
			continue
		}
		slices.Sort(members)
		require.Equal(t, members[0], change.URL)
		members = members[1:]
	}
	require.Len(t, members, 10)
}

func TestNewWorkloadRejectsInvalidArguments(t *testing.T) {
	t.Parallel()
	_, err := synthetic.NewWorkload("missing", 1, 1)
	require.ErrorContains(t, err, `unknown workload "missing"`)
	_, err = synthetic.NewWorkload("mass-deletion", 1, 0)
	require.ErrorContains(t, err, "base pages, got 0")
}

func TestRecrawlChangesAsManyLinksAsTheCrawl(t *testing.T) {
	t.Parallel()
	const baseCount, sampleCount = 20_000_000, 5000
	recrawl, err := synthetic.NewWorkload("recrawl", 7, baseCount)
	require.NoError(t, err)
	countLinkChanges := func(generator *synthetic.Generator, start int64) (total int) {
		for index := range int64(sampleCount) {
			total += generator.CountLinkChanges(start + index)
		}
		return total
	}
	expected := countLinkChanges(synthetic.New(7), 10*baseCount)
	require.InEpsilon(t, expected, countLinkChanges(recrawl, 10*baseCount), 0.15)
}
