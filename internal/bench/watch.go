package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
)

func runWatch(ctx context.Context, s *session) error {
	return runCrawlWithFeed(ctx, s, api.ChangeOptions{})
}

func runWatchTotals(ctx context.Context, s *session) error {
	return runCrawlWithFeed(ctx, s, api.ChangeOptions{HasTotals: true})
}

// feedConsumer follows the number of links in the index through a change feed.
type feedConsumer struct {
	linkCount, expectedLinkCount int64
	eventCount, byteCount        int64
	// lags run from each checkpoint's timestamp until its line arrives.
	lags latencies
}

// runCrawlWithFeed runs the crawl scenario while one consumer reads the change feed.
func runCrawlWithFeed(ctx context.Context, s *session, options api.ChangeOptions) error {
	var consumer feedConsumer
	run := &crawlRun{session: s, runAlongside: func(ctx context.Context) error { return consumer.readFeed(ctx, s, options) }}
	if err := run.measureAndCheck(ctx); err != nil {
		return err
	}
	s.report.addMetric("feed_events_per_change", "Feed events per change", float64(consumer.eventCount)/run.countEffectiveChanges(), "")
	s.report.addMetric("feed_bytes_per_change", "Feed bytes per change", float64(consumer.byteCount)/run.countEffectiveChanges(), "")
	consumer.lags.addMetrics(s.report, "feed_lag", "Delivery of a feed batch")
	s.report.addCheck("feed links", consumer.linkCount == consumer.expectedLinkCount, fmt.Sprintf("%d links, expected %d", consumer.linkCount, consumer.expectedLinkCount))
	s.report.setHeadline(fmt.Sprintf("%s; feed batches delivered at p99 %s ms", formatCrawlHeadline(s.report.Metrics), formatNumber(s.report.Metrics["feed_lag_p99_ms"])))
	return nil
}

// readFeed reads until the first empty batch after the end of the load.
func (c *feedConsumer) readFeed(ctx context.Context, s *session, options api.ChangeOptions) (err error) {
	endTime := time.Now().Add(scheduleLeadTime + s.Duration)
	if c.linkCount, options.Since, err = s.countLinks(ctx, client.Token{}); err != nil {
		return err
	}
	errEnd := errors.New("end of the load")
	err = s.gateway.NewWatcher(options).ReadLines(ctx, func(line []byte, isCheckpoint bool) error {
		c.byteCount += int64(len(line))
		switch {
		case bytes.HasPrefix(line, []byte(`{"type":"`+api.EventLinkAdded)):
			c.linkCount++
		case bytes.HasPrefix(line, []byte(`{"type":"`+api.EventLinkRemoved)):
			c.linkCount--
		case isCheckpoint:
			var batch struct {
				Checkpoint client.Token
				Events     int64
			}
			if err := json.Unmarshal(line, &batch); err != nil {
				return err
			}
			c.lags.addSample(time.Since(batch.Checkpoint.Timestamp().Time()))
			if c.eventCount, options.Until = c.eventCount+batch.Events, batch.Checkpoint; batch.Events == 0 && batch.Checkpoint.Timestamp().Time().After(endTime) {
				return errEnd
			}
		}
		return nil
	})
	if errors.Is(err, errEnd) {
		c.expectedLinkCount, _, err = s.countLinks(ctx, options.Until)
	}
	return err
}

// countLinks sums the domain summaries at token, or at a new snapshot if that is zero.
func (s *session) countLinks(ctx context.Context, token client.Token) (linkCount int64, snapshot client.Token, err error) {
	stream, err := s.gateway.OpenExport(ctx, api.FileDomains, api.ReadOptions{Exact: token})
	if err != nil {
		return 0, client.Token{}, err
	}
	defer stream.Close()
	for decoder := json.NewDecoder(stream); ; {
		var summary api.DomainSummary
		if err := decoder.Decode(&summary); errors.Is(err, io.EOF) {
			return linkCount, stream.Snapshot.Token, nil
		} else if err != nil {
			return 0, client.Token{}, err
		}
		linkCount += summary.Inlinks
	}
}
