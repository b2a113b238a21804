package ingest

import (
	"context"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/linkindex"
)

// newLargeVersion returns a page with linkCount links of 1 kB.
func newLargeVersion(t *testing.T, pageIndex, linkCount int) linkindex.Version {
	change := &crawl.Change{URL: fmt.Sprintf("http://a.org/%d", pageIndex), FetchedAt: time.Unix(1, 0), Kind: crawl.KindLive}
	for linkIndex := range linkCount {
		change.Links = append(change.Links, crawl.Link{URL: fmt.Sprintf("http://b.org/%05d/%s", linkIndex, strings.Repeat("x", 1000))})
	}
	version, err := linkindex.NewVersion(change)
	require.NoError(t, err)
	return version
}

// Each page has 500 kB, so uploadDuration corresponds to a link of 2 Mbit/s.
func TestPagesWaitBehindBacklogThatDrainsSlowly(t *testing.T) {
	const pageCount, uploadDuration = 30, 2 * time.Second
	runBatcherTest(t, largeLimits, func(t *testing.T, f *fixture) {
		var startedCount atomic.Int64
		f.setFault(func(ctx context.Context) error {
			return rpc.Sleep(ctx, time.Duration(startedCount.Add(1))*uploadDuration)
		})
		f.config.Expansion.windowBytes = 1 << 30
		f.config.Expansion.getProcessed = func(context.Context) (client.Timestamp, error) { return math.MaxUint64, nil }
		submission := f.startSubmission()
		for pageIndex := range pageCount {
			require.NoError(t, submission.SubmitPage(t.Context(), newLargeVersion(t, pageIndex, 500)))
		}
		_, err := submission.WaitForPages(t.Context())
		require.NoError(t, err)
	})
}

// Failure: the late commits of other shards postpone the timeout for as long as the load lasts.
func TestLaterPagesDoNotPostponeTimeout(t *testing.T) {
	runBatcherTest(t, largeLimits, func(t *testing.T, f *fixture) {
		f.setFault(blockUntilDone)
		submission, startTime := f.startSubmission(), time.Now()
		require.NoError(t, submission.SubmitPage(t.Context(), newLargeVersion(t, 0, 1)))
		time.Sleep(blockedPageAge)
		f.setFault(func(ctx context.Context) error { return rpc.Sleep(ctx, 2*blockedPageAge) })
		require.NoError(t, f.sendRequest(1, "a.org"))
		_, err := submission.WaitForPages(t.Context())
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.Less(t, time.Since(startTime), largeLimits.WriteTimeout+blockedPageAge)
	})
}
