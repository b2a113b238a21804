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
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/test/knownbug"
)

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
		submission := f.NewSubmission()
		for pageIndex := range pageCount {
			change := &crawl.Change{URL: fmt.Sprintf("http://a.org/%d", pageIndex), FetchedAt: time.Unix(1, 0), Kind: crawl.KindLive}
			for linkIndex := range 500 {
				change.Links = append(change.Links, crawl.Link{URL: fmt.Sprintf("http://b.org/%05d/%s", linkIndex, strings.Repeat("x", 1000))})
			}
			version, err := linkindex.NewVersion(change)
			require.NoError(t, err)
			require.NoError(t, submission.SubmitPage(t.Context(), version))
		}
		_, err := submission.WaitForPages(t.Context())
		require.Positive(t, f.getStatus().Committed)
		knownbug.ExpectFailure(t, "ingest-times-out-on-slow-link", func(t require.TestingT) { require.NoError(t, err) })
	})
}
