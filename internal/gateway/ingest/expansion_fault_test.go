package ingest

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex"
)

// submitLargePages submits pages of host, two of which fill an expansion window.
func (f *fixture) submitLargePages(host string, pageCount int) *Submission {
	links := make([]crawl.Link, 6000)
	for index := range links {
		links[index].URL = fmt.Sprintf("http://%s/%04d", host, index)
	}
	submission := f.startSubmission()
	for index := range pageCount {
		url := fmt.Sprintf("http://%s/%d%s", host, index, strings.Repeat("a", 2000))
		version, err := linkindex.NewVersion(&crawl.Change{URL: url, FetchedAt: time.Unix(1, 0), Kind: crawl.KindLive, Links: links})
		require.NoError(f.t, err)
		require.Equal(f.t, 2, minWindowBytes/version.CountExpandedBytes())
		require.NoError(f.t, submission.SubmitPage(f.t.Context(), version))
	}
	return submission
}

// stallWatermark makes the watermark of the table wait for an unavailable shard.
func (f *fixture) stallWatermark(getRowProgress func(context.Context) (client.Progress, error)) {
	f.config.Expansion.getProcessed = func(ctx context.Context) (client.Timestamp, error) { return 0, blockUntilDone(ctx) }
	f.config.Expansion.getRowProgress = func(ctx context.Context, row string) (client.Progress, error) {
		assert.Contains(f.t, row, "com.a")
		return getRowProgress(ctx)
	}
}

func TestLargePagesAreReleasedByTheirRowsWhileTheWatermarkStalls(t *testing.T) {
	for name, getRowProgress := range map[string]func(context.Context) (client.Progress, error){
		"indexed":           func(context.Context) (client.Progress, error) { return client.Progress{Processed: 1000}, nil },
		"blocked":           func(context.Context) (client.Progress, error) { return client.Progress{BlockedCount: 1}, nil },
		"unavailable shard": func(context.Context) (client.Progress, error) { return client.Progress{}, client.ErrUnavailable },
		"silent shard":      func(ctx context.Context) (client.Progress, error) { return client.Progress{}, blockUntilDone(ctx) },
	} {
		t.Run(name, func(t *testing.T) {
			runBatcherTest(t, largeLimits, func(t *testing.T, f *fixture) {
				f.stallWatermark(getRowProgress)
				outcome, err := f.submitLargePages("a.com", 5).WaitForPages(t.Context())
				require.NoError(t, err)
				require.EqualValues(t, 5, outcome.Committed)
			})
		})
	}
}

func TestUnansweredLargePagesLeaveTheWindowUntilTheyCommit(t *testing.T) {
	limits := largeLimits
	limits.MaxBlockedBytes = 1 << 30
	runBatcherTest(t, limits, func(t *testing.T, f *fixture) {
		window := f.config.Expansion
		window.getProcessed = func(context.Context) (client.Timestamp, error) { return 0, nil }
		window.getRowProgress = func(context.Context, string) (client.Progress, error) { return client.Progress{Backlog: 1}, nil }
		shardReturned := make(chan struct{})
		f.setFault(func(context.Context) error {
			<-shardReturned
			return nil
		})
		unanswered, startTime := f.submitLargePages("a.org", 2), time.Now()
		_, err := f.submitLargePages("a.com", 1).WaitForPages(t.Context())
		elapsed := time.Since(startTime)
		close(shardReturned)
		require.NoError(t, err)
		require.Less(t, elapsed, 2*blockedPageAge)
		_, err = unanswered.WaitForPages(t.Context())
		require.NoError(t, err)
		synctest.Wait()
		_, err = f.submitLargePages("a.com", 1).WaitForPages(t.Context())
		requireOverloaded(t, err)
	})
}

func TestOrdinaryPageCommitsAfterRefusedLargePagesOfItsRequest(t *testing.T) {
	runBatcherTest(t, largeLimits, func(t *testing.T, f *fixture) {
		f.stallWatermark(func(context.Context) (client.Progress, error) { return client.Progress{Backlog: 1}, nil })
		startTime := time.Now()
		submission := f.submitLargePages("a.com", 5)
		require.Equal(t, admissionTimeout, time.Since(startTime))
		version, err := linkindex.NewVersion(&crawl.Change{URL: "http://a.com/ordinary", FetchedAt: time.Unix(1, 0), Kind: crawl.KindDeleted})
		require.NoError(t, err)
		require.NoError(t, submission.SubmitPage(t.Context(), version))
		_, err = submission.WaitForPages(t.Context())
		requireOverloaded(t, err)
		require.EqualValues(t, 3, f.getStatus().Committed)
	})
}
