//go:build unix

package endtoend

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/crawl/synthetic"
	"github.com/cutwater/cutwater/internal/api"
)

const (
	loadClientCount = 4
	loadRequestSize = 10
)

// load sends the synthetic crawl without pause. It repeats a request until it is
// acknowledged and never after, so that no replay can restore an acknowledged
// change that the cluster has lost.
type load struct {
	gateway    *api.Client
	generator  *synthetic.Generator
	firstIndex int64

	claimedCount, acknowledgedCount atomic.Int64
	isStopping                      atomic.Bool
	clients                         *errgroup.Group
	// ctx ends when a client fails.
	ctx context.Context
}

func (c *cluster) startLoad(t *testing.T, seed uint64, firstIndex int64) *load {
	l := &load{gateway: c.gateway, generator: synthetic.New(seed), firstIndex: firstIndex}
	l.clients, l.ctx = errgroup.WithContext(t.Context())
	for range loadClientCount {
		l.clients.Go(func() error {
			for !l.isStopping.Load() {
				if err := l.sendRequest(firstIndex + l.claimedCount.Add(loadRequestSize) - loadRequestSize); err != nil {
					return err
				}
			}
			return nil
		})
	}
	t.Cleanup(func() { _ = l.clients.Wait() }) // The test's context has ended by then.
	return l
}

func (l *load) sendRequest(start int64) error {
	var body []byte
	for index := start; index < start+loadRequestSize; index++ {
		change := l.generator.GetChange(index)
		body = jsonl.AppendLine(body, &change)
	}
	ctx, cancel := context.WithTimeout(l.ctx, conditionTimeout)
	defer cancel()
	for {
		response, err := l.gateway.Ingest(ctx, bytes.NewReader(body))
		switch {
		case err == nil && response.Committed == loadRequestSize:
			l.acknowledgedCount.Add(loadRequestSize)
			return nil
		case err == nil:
			return fmt.Errorf("request at change %d: committed %d of %d", start, response.Committed, loadRequestSize)
		case !api.IsRetryable(err):
			return fmt.Errorf("request at change %d: %w", start, err)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("request at change %d: %w; last error: %w", start, ctx.Err(), err)
		case <-time.After(pollInterval):
		}
	}
}

// waitForProgress returns once changeCount more changes are acknowledged.
func (l *load) waitForProgress(t *testing.T, changeCount int64) {
	t.Helper()
	expectedCount := l.acknowledgedCount.Load() + changeCount
	waitUntil(t, fmt.Sprintf("%d more changes are acknowledged", changeCount), func() bool {
		require.NoError(t, context.Cause(l.ctx))
		return l.acknowledgedCount.Load() >= expectedCount
	})
}

// stopLoad returns the index before which every change is acknowledged, and after
// which none was sent.
func (l *load) stopLoad(t *testing.T) int64 {
	t.Helper()
	l.isStopping.Store(true)
	require.NoError(t, l.clients.Wait())
	return l.firstIndex + l.claimedCount.Load()
}

// requireIndexed fails unless default queries show each page that the changes from
// start to end touch at its last version before end.
func (c *cluster) requireIndexed(t *testing.T, seed uint64, start, end int64) {
	t.Helper()
	generator := synthetic.New(seed)
	var changes []crawl.Change
	for index := start; index < end; index++ {
		if !generator.IsSuperseded(index, end) {
			changes = append(changes, generator.GetChange(index))
		}
	}
	require.NotEmpty(t, changes)
	for chunk := range slices.Chunk(changes, api.MaxLookupURLs) {
		request := api.LookupRequest{Views: []string{api.ViewPage}}
		for _, change := range chunk {
			request.URLs = append(request.URLs, change.URL)
		}
		var response *api.LookupResponse
		waitUntil(t, "a lookup is answered", func() bool {
			var err error
			response, err = c.gateway.Lookup(t.Context(), request, api.ReadOptions{})
			require.True(t, err == nil || api.IsRetryable(err), "lookup: %v", err)
			return err == nil
		})
		for index, change := range chunk {
			page := response.Results[index].Page
			require.True(t, page.FetchedAt.Equal(change.FetchedAt) && page.ContentHash == change.ContentHash,
				"the acknowledged version %s of %s is lost: the index has %+v", change.FetchedAt, change.URL, page)
		}
	}
}
