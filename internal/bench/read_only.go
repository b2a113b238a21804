package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/internal/api"
)

// queryTargetCount is the number of draws of a target in the queries scenario.
const queryTargetCount = 20_000

// prepareReadOnlyIndex is prepareIndex for a scenario that needs pages.
func (s *session) prepareReadOnlyIndex(ctx context.Context, meter *usageMeter) (changeCount int64, err error) {
	if s.PreloadPages == 0 {
		return 0, fmt.Errorf("%w: scenario %s needs preloaded pages", ErrInvalidOptions, s.Scenario)
	}
	return s.prepareIndex(ctx)
}

func runQueries(ctx context.Context, s *session) error {
	meter := s.newUsageMeter()
	changeCount, err := s.prepareReadOnlyIndex(ctx, meter)
	if err != nil {
		return err
	}
	targets, err := s.drawQueryTargets(ctx, changeCount)
	if err != nil {
		return err
	}
	var check answerCheck
	load := operationLoad{clientCount: s.ClientCount, rate: s.Rate, duration: s.Duration / 2}
	s.Logf("Querying from %d clients for %s", s.ClientCount, s.Duration)
	if err := s.measureQueries(ctx, load, meter, "", "", targets, &check); err != nil {
		return err
	}
	if err := s.mergeAnswers(ctx, &check); err != nil && !errors.Is(err, errPartitionFinished) {
		return err
	}
	check.addToReport(s.report, "answers")
	if err := s.checkIndex(ctx, s.generator, changeCount); err != nil {
		return err
	}
	metrics := s.report.Metrics
	s.report.setHeadline(fmt.Sprintf("%s counts/s at p99 %s ms; %s inlink lists/s at p99 %s ms",
		formatNumber(metrics["count_query_per_s"]), formatNumber(metrics["count_query_p99_ms"]),
		formatNumber(metrics["inlinks_query_per_s"]), formatNumber(metrics["inlinks_query_p99_ms"])))
	return nil
}

// queryTarget is a URL with its expected answers.
type queryTarget struct {
	url         string
	inlinkCount int64
	isSource    func(url string) bool
}

// drawQueryTargets draws targets as queryLoad does, and computes their inlinks from
// the first changeCount changes.
func (s *session) drawQueryTargets(ctx context.Context, changeCount int64) ([]queryTarget, error) {
	sampler := queryLoad{generator: s.generator, getChangeCount: func() int64 { return changeCount }}
	targets := make([]queryTarget, min(queryTargetCount, changeCount))
	sourcesByTarget := map[string]map[string]bool{}
	for index := range targets {
		targets[index].url = sampler.drawTarget()
		sourcesByTarget[targets[index].url] = map[string]bool{}
	}
	var mutex sync.Mutex
	err := s.forEachLivePage(ctx, changeCount, func(page *crawl.Change) {
		source := strings.Clone(page.URL)
		for _, link := range page.Links {
			if sources := sourcesByTarget[link.URL]; sources != nil {
				mutex.Lock()
				sources[source] = true
				mutex.Unlock()
			}
		}
	})
	for index := range targets {
		sources := sourcesByTarget[targets[index].url]
		targets[index].inlinkCount, targets[index].isSource = int64(len(sources)), func(url string) bool { return sources[url] }
	}
	return targets, err
}

// measureQueries runs load twice on random targets: for counts, and then for the
// first 100 inlinks. It records every answer in check.
func (s *session) measureQueries(ctx context.Context, load operationLoad, meter *usageMeter, prefix, label string, targets []queryTarget, check *answerCheck) error {
	load.runOperation = func(ctx context.Context, _ int) error {
		target := targets[rand.N(len(targets))]
		response, err := s.gateway.CountInlinks(ctx, target.url, api.ReadOptions{})
		if err == nil {
			check.recordAnswer(response.Count == target.inlinkCount, "%s has count %d, expected %d", target.url, response.Count, target.inlinkCount)
		}
		return err
	}
	counts, err := s.measurePartitionedOperations(ctx, prefix+"counts", load, meter)
	if err != nil {
		return fmt.Errorf("query a count: %w", err)
	}
	counts.addMetrics(s.report, prefix+"count_query", label+"Count queries")
	load.runOperation = func(ctx context.Context, _ int) error {
		target := targets[rand.N(len(targets))]
		response, err := s.gateway.ListInlinks(ctx, target.url, api.ListOptions{})
		if err == nil {
			target.compareInlinks(response.InlinkList, check)
		}
		return err
	}
	lists, err := s.measurePartitionedOperations(ctx, prefix+"lists", load, meter)
	if err != nil {
		return fmt.Errorf("query inlinks: %w", err)
	}
	lists.addMetrics(s.report, prefix+"inlinks_query", label+"Inlinks queries")
	return nil
}

// compareInlinks expects a full first page of distinct sources of the target.
func (t queryTarget) compareInlinks(list api.InlinkList, check *answerCheck) {
	validSources := make(map[string]bool, len(list.Inlinks))
	for _, link := range list.Inlinks {
		if t.isSource(link.Source) {
			validSources[link.Source] = true
		}
	}
	expectedLength := int(min(t.inlinkCount, api.DefaultListLimit))
	check.recordAnswer(list.Count == t.inlinkCount && len(list.Inlinks) == expectedLength && len(validSources) == expectedLength,
		"%s has count %d and %d inlinks, %d of them valid; expected count %d and %d inlinks",
		t.url, list.Count, len(list.Inlinks), len(validSources), t.inlinkCount, expectedLength)
}

func runExport(ctx context.Context, s *session) error {
	changeCount, err := s.prepareReadOnlyIndex(ctx, s.newUsageMeter())
	if err != nil {
		return err
	}
	var expectedLinkCount, linkCount, rowCount, byteCount atomic.Int64
	if err := s.forEachLivePage(ctx, changeCount, func(page *crawl.Change) { expectedLinkCount.Add(int64(len(page.Links))) }); err != nil {
		return err
	}
	s.Logf("Exporting all files")
	startTime := time.Now()
	_, err = s.gateway.Export(ctx, api.ReadOptions{}, func(fileName string, stream *api.ExportStream) error {
		size, err := io.Copy(io.Discard, stream)
		byteCount.Add(size)
		rowCount.Add(stream.GetRowCount())
		if fileName == api.FileInlinks {
			linkCount.Store(stream.GetRowCount())
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("export: %w", err)
	}
	seconds := time.Since(startTime).Seconds()
	s.report.addMetric("export_s", "Export time", seconds, "s")
	s.report.addMetric("export_rows_per_s", "Exported rows per second", float64(rowCount.Load())/seconds, "")
	s.report.addMetric("export_mib", "Export size", float64(byteCount.Load())/(1<<20), "MiB")
	s.report.addCheck("exported links", linkCount.Load() == expectedLinkCount.Load(), fmt.Sprintf("%d, expected %d", linkCount.Load(), expectedLinkCount.Load()))
	if err := s.checkIndex(ctx, s.generator, changeCount); err != nil {
		return err
	}
	s.report.setHeadline(fmt.Sprintf("%s links exported in %s s and verified in %s s",
		formatNumber(float64(linkCount.Load())), formatNumber(seconds), formatNumber(s.report.Metrics[metricVerifySeconds])))
	return nil
}
