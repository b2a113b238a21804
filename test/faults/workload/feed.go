package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/test/feedcopy"
)

// The values of history.Comparison.Check that FeedConsumer records.
const (
	CheckFeedBatch     = "feed_batch"
	CheckFeedExport    = "feed_export"
	CheckFeedRetention = "feed_retention"
)

const (
	feedInterval = 200 * time.Millisecond
	// feedSessionDuration is how long the consumer reads between two comparisons with an export.
	feedSessionDuration = time.Second
)

var (
	errInterrupted = errors.New("the consumer reconnects")
	errSessionEnd  = errors.New("the session has ended")
)

// FeedConsumer keeps a copy of the views from an export and the change feed, and compares
// it with later exports. It pins no snapshot, so a long fault makes it export again.
type FeedConsumer struct {
	Crawl *Crawl
	// Retention is the cluster's retention period.
	Retention time.Duration

	// views is nil if the consumer needs a new export.
	views *feedcopy.Copy
	// views.Checkpoint was allocated after minCheckpointTime.
	minCheckpointTime time.Time
	sessionCount      int
}

// Run consumes the feed until ctx ends.
func (f *FeedConsumer) Run(ctx context.Context) {
	rpc.Repeat(ctx, retryDelay, func() { _ = f.RunSession(ctx) })
}

// RunSession resumes from the last checkpoint, and returns nil once it has compared the
// copy with the export at a later one. It must not be called during Run.
func (f *FeedConsumer) RunSession(ctx context.Context) (err error) {
	if f.views == nil {
		f.minCheckpointTime = time.Now()
		if f.views, err = f.readExport(ctx, client.Token{}); err != nil {
			return err
		}
	}
	if err := f.readBatches(ctx); err != nil {
		return err
	}
	expected, err := f.readExport(ctx, f.views.Checkpoint)
	if err != nil {
		return err
	}
	differences := f.views.FormatDifferences(expected)
	f.Crawl.recordComparison(CheckFeedExport, fmt.Sprintf("differences between the feed's copy and the export at %s", expected.Checkpoint), "", differences)
	if differences != "" {
		f.views = expected
	}
	return nil
}

// readExport reads at a new snapshot if token is zero.
func (f *FeedConsumer) readExport(ctx context.Context, token client.Token) (*feedcopy.Copy, error) {
	var mutex sync.Mutex
	var views *feedcopy.Copy
	err := f.Crawl.tryRequest(ctx, "export for the feed", func(ctx context.Context) error {
		contentByFile := map[string][]byte{}
		snapshot, err := f.Crawl.Gateway.Export(ctx, api.ReadOptions{Exact: token}, func(fileName string, stream *api.ExportStream) error {
			content, err := io.ReadAll(stream)
			mutex.Lock()
			defer mutex.Unlock()
			contentByFile[fileName] = content
			return err
		})
		if err == nil {
			views, err = feedcopy.New(snapshot.Token, contentByFile)
		}
		return err
	})
	return views, err
}

// readBatches applies batches for feedSessionDuration, over any number of connections. If
// it returns nil, it has stopped at a checkpoint. Otherwise it drops the copy, unless ctx
// has ended.
func (f *FeedConsumer) readBatches(ctx context.Context) error {
	f.sessionCount++
	watcher := f.Crawl.Gateway.NewWatcher(api.ChangeOptions{
		Since: f.views.Checkpoint, Views: api.ListFeedViews(), HasTotals: f.sessionCount%2 == 0, Interval: feedInterval,
	})
	startTime, hasInterrupted := time.Now(), false
	var lineError error
	applyLine := func(line []byte, isCheckpoint bool) error {
		// The watcher then requests the batch again, and compares all its events.
		if isCheckpoint && !hasInterrupted && !bytes.Contains(line, []byte(`"events":0`)) {
			hasInterrupted = true
			return errInterrupted
		}
		if lineError = f.views.ApplyLine(line); lineError != nil {
			f.Crawl.recordComparison(CheckFeedBatch, "defect of a batch", "", lineError.Error())
			return errSessionEnd
		}
		if isCheckpoint {
			f.Crawl.recordComparison(CheckFeedBatch, fmt.Sprintf("defect of the batch until %s", f.views.Checkpoint), "", "")
			if f.minCheckpointTime = startTime; time.Since(startTime) >= feedSessionDuration {
				return errSessionEnd
			}
		}
		return nil
	}
	for {
		var readError error
		err := f.Crawl.tryRequest(ctx, "watch", func(ctx context.Context) error {
			if readError = watcher.ReadLines(ctx, applyLine); errors.Is(readError, errInterrupted) || errors.Is(readError, errSessionEnd) {
				return nil
			}
			return readError
		})
		switch refusal, isRefusal := errors.AsType[*api.Error](err); {
		case errors.Is(readError, errSessionEnd) && lineError == nil:
			return nil
		case isRefusal && refusal.Code == api.CodeSnapshotTooOld:
			f.checkCheckpointAge()
		case lineError != nil || (err != nil && !isExpectedGatewayError(err)):
		case rpc.Sleep(ctx, retryDelay) != nil:
			f.views.DiscardBatch()
			return readError
		default:
			continue
		}
		f.views = nil
		return readError
	}
}

// checkCheckpointAge checks that the checkpoint which the feed refused can be past the retention period.
func (f *FeedConsumer) checkCheckpointAge() {
	defect := ""
	if maxAge := time.Since(f.minCheckpointTime); maxAge < f.Retention {
		defect = fmt.Sprintf("refused at an age of at most %s, with a retention of %s", maxAge, f.Retention)
	}
	f.Crawl.recordComparison(CheckFeedRetention, fmt.Sprintf("checkpoint %s", f.views.Checkpoint), "", defect)
}
