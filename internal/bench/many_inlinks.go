package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

const (
	popularURL = "https://popular.example/"
	// One in keptInlinkDivisor sources keeps its link.
	keptInlinkDivisor = 100
	sourcesPerDomain  = 10
	// Each anchor is that of linksPerAnchor consecutive sources.
	linksPerAnchor = 4
	// popularQueryClientCount is small, so that latency includes no queueing.
	popularQueryClientCount = 4
)

// inlinkStream crawls sourceCount pages that link only to popularURL, and then
// deletes the first deletedCount of them. Those lead the target's list of inlinks,
// which is the worst case for a query of its first page.
type inlinkStream struct {
	sourceCount, deletedCount int64
}

func formatSourceURL(index int64) string {
	return fmt.Sprintf("https://site%08d.example/page/%02d", index/sourcesPerDomain, index%sourcesPerDomain)
}

func formatAnchor(index int64) string { return fmt.Sprintf("Popular %08d", index/linksPerAnchor) }

// GetChange implements changeStream.
func (s inlinkStream) GetChange(index int64) crawl.Change {
	change := crawl.Change{URL: formatSourceURL(index % s.sourceCount), FetchedAt: time.Date(2015, 1, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(index) * time.Millisecond), Kind: crawl.KindDeleted}
	if index < s.sourceCount {
		change.Kind, change.Links = crawl.KindLive, []crawl.Link{{URL: popularURL, Anchor: formatAnchor(index)}}
	}
	return change
}

// IsSuperseded implements changeStream.
func (s inlinkStream) IsSuperseded(index, changeCount int64) bool {
	return index < s.deletedCount && s.sourceCount+index < changeCount
}

// describeTarget returns the expected answers after the first deletedCount deletions.
func (s inlinkStream) describeTarget(deletedCount int64) []queryTarget {
	sources := map[string]bool{}
	for index := range int64(api.DefaultListLimit) {
		sources[formatSourceURL(deletedCount+index)] = true
	}
	return []queryTarget{{url: popularURL, inlinkCount: s.sourceCount - deletedCount, isSource: func(url string) bool { return sources[url] }}}
}

// describeFeatures returns the expected features after the first deletedCount deletions.
func (s inlinkStream) describeFeatures(deletedCount int64) api.LinkFeatures {
	linkCount := s.sourceCount - deletedCount
	features := api.LinkFeatures{
		Target: popularURL, ExternalInlinks: linkCount, FollowedExternalInlinks: linkCount, Anchors: []api.Anchor{},
		ReferringDomains: min((s.sourceCount-1)/sourcesPerDomain-deletedCount/sourcesPerDomain+1, linkCount),
	}
	for start := deletedCount; start < s.sourceCount && len(features.Anchors) <= linkindex.MaxAnchors; {
		end := min((start/linksPerAnchor+1)*linksPerAnchor, s.sourceCount)
		features.Anchors, start = append(features.Anchors, api.Anchor{Text: formatAnchor(start), Links: end - start}), end
	}
	slices.SortStableFunc(features.Anchors, func(first, second api.Anchor) int { return int(second.Links - first.Links) })
	features.Anchors = features.Anchors[:min(len(features.Anchors), linkindex.MaxAnchors)]
	return features
}

func runManyInlinks(ctx context.Context, s *session) error {
	if err := s.requireEmptyIndex(ctx); err != nil {
		return err
	}
	sourceCount := int64(s.InlinkCount)
	stream := inlinkStream{sourceCount: sourceCount, deletedCount: sourceCount - sourceCount/keptInlinkDivisor}
	changeCount := stream.sourceCount + stream.deletedCount
	var check answerCheck
	measureStage := func(prefix, label string, deletedCount int64) error {
		load := operationLoad{clientCount: popularQueryClientCount, duration: s.Duration / 6}
		if err := s.measureFeatures(ctx, load, prefix, label, stream.describeFeatures(deletedCount), &check); err != nil {
			return err
		}
		return s.measureQueries(ctx, load, nil, prefix, label, stream.describeTarget(deletedCount), &check)
	}
	if err := s.measureIngest(ctx, stream, 0, sourceCount, "additions", "Additions"); err != nil {
		return err
	}
	if err := measureStage("before_", "Before: ", 0); err != nil {
		return err
	}
	if err := s.measureIngest(ctx, stream, sourceCount, changeCount, "deletions", "Deletions"); err != nil {
		return err
	}
	if err := measureStage("after_", "After: ", stream.deletedCount); err != nil {
		return err
	}
	metrics := s.report.Metrics
	headline := fmt.Sprintf("first 100 of %s inlinks at p99 %s ms; %s ms after losing 99%%",
		formatNumber(float64(sourceCount)), formatNumber(metrics["before_inlinks_query_p99_ms"]), formatNumber(metrics["after_inlinks_query_p99_ms"]))
	// The retention of a cluster behind an endpoint is not known.
	if s.cluster != nil {
		s.Logf("Waiting for garbage collection")
		_, err := s.waitUntilSettled(ctx)
		if err == nil {
			s.readStatus(ctx)
			s.report.addMetric("collected_keys", "Keys that garbage collection has deleted", float64(s.counters.sumEvents()["collected_keys"]), "")
			err = measureStage("settled_", "Settled: ", stream.deletedCount)
		}
		if err != nil {
			return err
		}
		headline += fmt.Sprintf(", %s ms after the GC retention", formatNumber(metrics["settled_inlinks_query_p99_ms"]))
	}
	check.addToReport(s.report, "answers")
	if err := s.checkIndex(ctx, stream, changeCount); err != nil {
		return err
	}
	s.report.setHeadline(headline)
	return nil
}

// measureIngest sends the changes [firstIndex, endIndex) without pause, and reports
// their rate until all are indexed.
func (s *session) measureIngest(ctx context.Context, stream changeStream, firstIndex, endIndex int64, name, label string) error {
	s.Logf("Sending %s %s", formatNumber(float64(endIndex-firstIndex)), name)
	startTime := time.Now()
	err := (&load{gateway: s.gateway, generator: stream, firstIndex: firstIndex, endIndex: endIndex}).sendChanges(ctx)
	if err == nil {
		err = s.waitForIndex(ctx)
	}
	s.report.addMetric(name+"_per_s", label+" per second", float64(endIndex-firstIndex)/time.Since(startTime).Seconds(), "")
	return err
}
