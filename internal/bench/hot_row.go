package bench

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/synthetic"
	"github.com/cutwater/cutwater/internal/api"
)

// hotRowReadRate is the number of default queries per second for the hot row.
const hotRowReadRate = 200

// hotRowQuery returns the total in the hot row to which the live page pageURL
// contributes.
type hotRowQuery func(ctx context.Context, gateway *api.Client, pageURL string) (int64, error)

func hasViralLink(page *crawl.Change) bool {
	return slices.ContainsFunc(page.Links, func(link crawl.Link) bool { return link.URL == synthetic.ViralURL })
}

func runHotURL(ctx context.Context, s *session) error {
	return runHotRow(ctx, s, hasViralLink, func(ctx context.Context, gateway *api.Client, _ string) (int64, error) {
		response, err := gateway.CountInlinks(ctx, synthetic.ViralURL, api.ReadOptions{})
		if err != nil {
			return 0, err
		}
		return response.Count, nil
	})
}

func runHotDomain(ctx context.Context, s *session) error {
	return runHotRow(ctx, s, nil, func(ctx context.Context, gateway *api.Client, pageURL string) (int64, error) {
		response, err := gateway.GetDomain(ctx, pageURL, api.ReadOptions{})
		if err != nil {
			return 0, err
		}
		return response.Pages, nil
	})
}

func runHotCluster(ctx context.Context, s *session) error {
	return runHotRow(ctx, s, nil, func(ctx context.Context, gateway *api.Client, pageURL string) (int64, error) {
		response, err := gateway.ListDuplicates(ctx, pageURL, api.ListOptions{Limit: 1})
		if err != nil {
			return 0, err
		}
		return response.Size, nil
	})
}

// runHotRow runs the crawl scenario while it reads the row that every change updates.
// Its total must be the number of live pages, or, unless isCounted is nil, of those that it accepts.
func runHotRow(ctx context.Context, s *session, isCounted func(*crawl.Change) bool, query hotRowQuery) error {
	if s.PreloadPages == 0 {
		return fmt.Errorf("%w: scenario %s needs preloaded pages", ErrInvalidOptions, s.Scenario)
	}
	var reads *operationResult
	var missCount atomic.Int64
	run := &crawlRun{session: s}
	run.runAlongside = func(ctx context.Context) (err error) {
		readRow := func(ctx context.Context, _ int) error {
			// A page from half a preload ago is indexed, and not yet deleted from the cluster.
			pageURL := s.findLivePage(run.load.getAcknowledgedEnd() - int64(s.PreloadPages/2))
			total, _, err := retryRequest(ctx, func(ctx context.Context) (int64, error) { return query(ctx, s.gateway, pageURL) })
			if total == 0 && isCounted == nil {
				missCount.Add(1)
			}
			return err
		}
		reads, err = measureOperations(ctx, operationLoad{clientCount: queryClientCount, rate: hotRowReadRate, duration: s.Duration, runOperation: readRow}, nil)
		return err
	}
	if err := run.measureAndCheck(ctx); err != nil {
		return err
	}
	reads.latencies.addMetrics(s.report, "hot_read", "Hot row read")
	s.report.addMetric("hot_read_misses", "Hot row reads through a page that was not indexed", float64(missCount.Load()), "")

	var expected atomic.Int64
	changeCount := run.endIndex
	err := s.forEachLivePage(ctx, changeCount, func(page *crawl.Change) {
		if isCounted == nil || isCounted(page) {
			expected.Add(1)
		}
	})
	if err != nil {
		return err
	}
	actual, err := query(ctx, s.gateway, s.findLivePage(changeCount))
	if err != nil {
		return err
	}
	s.report.addCheck("hot row", actual == expected.Load(), fmt.Sprintf("total %d, expected %d", actual, expected.Load()))
	s.report.setHeadline(fmt.Sprintf("%s; hot row reads at p99 %s ms", formatCrawlHeadline(s.report.Metrics), formatNumber(s.report.Metrics["hot_read_p99_ms"])))
	return nil
}

// findLivePage returns the URL of the last of the first changeCount changes that is
// not a deletion.
func (s *session) findLivePage(changeCount int64) string {
	for index := changeCount - 1; ; index-- {
		if change := s.generator.GetChange(max(index, 0)); change.Kind == crawl.KindLive || index <= 0 {
			return change.URL
		}
	}
}

// forEachLivePage calls visit concurrently for the live pages after the first
// changeCount changes.
func (s *session) forEachLivePage(ctx context.Context, changeCount int64, visit func(*crawl.Change)) error {
	return forEachIndex(ctx, 0, changeCount, func(index int64) {
		if s.generator.IsSuperseded(index, changeCount) {
			return
		}
		if change := s.generator.GetChange(index); change.Kind == crawl.KindLive {
			visit(&change)
		}
	})
}
