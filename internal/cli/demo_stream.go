package cli

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/rpc"
)

const (
	// One batch is sent per demoBatchInterval, and its last change is probed.
	demoBatchInterval = 200 * time.Millisecond
	// maxDemoBatches bounds the batches that are uncommitted or being probed.
	maxDemoBatches = 50
	// The interval between probes is a tenth of the age of the change, or minProbeInterval.
	minProbeInterval = 20 * time.Millisecond
)

// demoKills lists the nodes to kill, and at which fraction of the duration.
var demoKills = []struct {
	nodeName string
	fraction float64
}{{"worker-1", 0.25}, {"store-2", 0.5}}

// demoStream sends the crawl on a fixed schedule and prints one row per second.
type demoStream struct {
	*demo
	startTime time.Time
	// Only the goroutine that prints the rows uses these two.
	killedNodes, restartedNodes []string

	mutex          sync.Mutex
	committedCount int64
	lastCommitTime time.Time
	freshness      []time.Duration
}

// streamCrawl returns once every sent change is committed and every probed one is visible.
func (d *demo) streamCrawl(ctx context.Context) (*demoResult, error) {
	stream := &demoStream{demo: d, startTime: time.Now()}
	group, groupContext := errgroup.WithContext(ctx)
	sent := make(chan struct{})
	group.Go(func() error {
		defer close(sent)
		return stream.sendBatches(groupContext)
	})
	group.Go(func() error { return stream.runTimeline(groupContext, sent) })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	slices.Sort(stream.freshness)
	return &demoResult{
		Changes:                stream.committedCount,
		ChangesPerSecond:       float64(stream.committedCount) / max(stream.lastCommitTime.Sub(stream.startTime), d.duration).Seconds(),
		MedianFreshnessMillis:  stream.freshness[len(stream.freshness)/2].Milliseconds(),
		MaximumFreshnessMillis: slices.Max(stream.freshness).Milliseconds(),
		KilledNodes:            stream.killedNodes,
	}, nil
}

// sendBatches sends a prefix of the crawl. If the cluster cannot keep up, the
// prefix is shorter than the rate asks for, so that the demo still ends on time.
func (s *demoStream) sendBatches(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxDemoBatches)
	var sentCount int64
	for offset := time.Duration(0); offset < s.duration && (sentCount == 0 || time.Since(s.startTime) < s.duration); offset += demoBatchInterval {
		scheduledTime := s.startTime.Add(offset)
		if err := rpc.Sleep(ctx, time.Until(scheduledTime)); err != nil {
			group.Go(func() error { return err })
			break
		}
		firstIndex, endIndex := sentCount, int64(s.rate)*int64(offset+demoBatchInterval)/int64(time.Second)
		if endIndex > firstIndex {
			sentCount = endIndex
			group.Go(func() error { return s.sendBatch(ctx, firstIndex, endIndex, scheduledTime) })
		}
	}
	return group.Wait()
}

func (s *demoStream) sendBatch(ctx context.Context, firstIndex, endIndex int64, scheduledTime time.Time) error {
	var body []byte
	var change crawl.Change
	for index := firstIndex; index < endIndex; index++ {
		change = s.generator.GetChange(index)
		body = jsonl.AppendLine(body, &change)
	}
	response, err := callGateway(ctx, s.connection, func(ctx context.Context) (*api.IngestResponse, error) {
		return s.connection.gateway.Ingest(ctx, bytes.NewReader(body))
	})
	if err != nil {
		return fmt.Errorf("ingest: %w", err)
	}
	if response.Committed != endIndex-firstIndex {
		return fmt.Errorf("the gateway committed %d of %d generated changes: %v", response.Committed, endIndex-firstIndex, response.RejectedByReason)
	}
	s.mutex.Lock()
	s.committedCount += response.Committed
	s.lastCommitTime = time.Now()
	s.mutex.Unlock()
	return s.probeChange(ctx, &change, scheduledTime)
}

// probeChange records the time from scheduledTime until a default query returns
// change or a later version of its page.
func (s *demoStream) probeChange(ctx context.Context, change *crawl.Change, scheduledTime time.Time) error {
	for {
		page, err := callGateway(ctx, s.connection, func(ctx context.Context) (*api.PageResponse, error) {
			return s.connection.gateway.GetPage(ctx, change.URL, api.ReadOptions{})
		})
		if err != nil {
			return fmt.Errorf("query page %s: %w", change.URL, err)
		}
		age := time.Since(scheduledTime)
		if !page.FetchedAt.Before(change.FetchedAt) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.freshness = append(s.freshness, age)
			return nil
		}
		if age > demoCallTimeout {
			return fmt.Errorf("page %s is committed but not indexed after %s", change.URL, demoCallTimeout)
		}
		if err := rpc.Sleep(ctx, max(minProbeInterval, age/10)); err != nil {
			return err
		}
	}
}

// runTimeline prints a row each second and kills the nodes that are due, until
// the duration has passed and sent is closed.
func (s *demoStream) runTimeline(ctx context.Context, sent <-chan struct{}) error {
	const rowFormat, barWidth = "   %5s  %9s  %9s  %-*s  %9s  %s", 16
	s.stderr.printLine("%s", s.stderr.applyStyle(styleFaint, strings.TrimRight(fmt.Sprintf(rowFormat, "time", "committed", "changes/s", barWidth, "", "freshness", ""), " ")))
	var previousCount int64
	previousProbeCount := 0
	for elapsed := time.Second; ; elapsed += time.Second {
		var finished <-chan struct{}
		if elapsed-time.Second >= s.duration {
			finished = sent
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-finished:
			return nil
		case <-time.After(time.Until(s.startTime.Add(elapsed))):
		}
		s.mutex.Lock()
		committedCount, probes := s.committedCount, s.freshness[previousProbeCount:]
		s.mutex.Unlock()
		events, err := s.advanceFaults(elapsed)
		if err != nil {
			return err
		}
		rate, freshness := committedCount-previousCount, "-"
		if len(probes) > 0 {
			freshness = formatDuration(slices.Max(probes))
		}
		bar := s.stderr.applyStyle(styleCyan, formatBar(float64(rate)/float64(2*s.rate), barWidth))
		row := fmt.Sprintf(rowFormat, fmt.Sprintf("%.0f s", elapsed.Seconds()), humanize.Comma(committedCount), humanize.Comma(rate), barWidth, bar, freshness, strings.Join(events, ", "))
		s.stderr.printLine("%s", strings.TrimRight(row, " "))
		previousCount, previousProbeCount = committedCount, previousProbeCount+len(probes)
	}
}

// advanceFaults kills the nodes that are due at elapsed, and describes the kills
// and the restarts since the last call.
func (s *demoStream) advanceFaults(elapsed time.Duration) (events []string, err error) {
	for _, process := range s.cluster.ListProcesses() {
		if process.RestartCount > 0 && !slices.Contains(s.restartedNodes, process.Name) {
			s.restartedNodes = append(s.restartedNodes, process.Name)
			events = append(events, s.stderr.applyStyle(styleGreen, process.Name+" restarted"))
		}
	}
	for _, kill := range demoKills {
		if elapsed.Seconds() >= kill.fraction*s.duration.Seconds() && !slices.Contains(s.killedNodes, kill.nodeName) {
			if err := s.cluster.KillProcess(kill.nodeName); err != nil {
				return nil, err
			}
			s.killedNodes = append(s.killedNodes, kill.nodeName)
			events = append(events, s.stderr.applyStyle(styleYellow, "kill -9 "+kill.nodeName))
		}
	}
	return events, nil
}
