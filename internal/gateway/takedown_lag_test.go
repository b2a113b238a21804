package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/observer"
)

// startFirstStage indexes pages, and leaves the ranking views behind.
func (f *rollbackFixture) startFirstStage() {
	clusterClient, index := openTestIndex(f.t, f.cluster)
	startInBackground(f.t, func(ctx context.Context) error {
		return observer.Run(ctx, clusterClient, observer.Options{Logger: slog.New(slog.DiscardHandler)}, index.Observer())
	})
}

// startTakedownFixture has a ranked page from 1970, and no worker.
func startTakedownFixture(t *testing.T, retention time.Duration) *rollbackFixture {
	f := &rollbackFixture{t: t, cluster: clustertest.Start(t, clustertest.Options{Network: new(memnet.Network), Retention: retention})}
	f.restartService()
	defer startWorker(t, f.cluster)()
	f.ingestLink("http://a.com/", "")
	f.requireAccepted("POST /v1/wait")
	return f
}

func TestRepeatedTakedownWaitsForNoLaterRankingUpdate(t *testing.T) {
	const expireRequest = "POST /v1/expire?not_seen_since=1990-01-01T00:00:00Z"
	for _, request := range []string{"POST /v1/block?domain=a.com", "POST /v1/unblock?domain=b.com", expireRequest, expireRequest + "&run_id=r&after=http://a.a.a/"} {
		t.Run(request, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startTakedownFixture(t, 0)
				stopWorker := startWorker(t, f.cluster)
				f.requireAccepted("POST /v1/block?domain=b.com")
				f.requireAccepted("%s", request)
				stopWorker()
				f.startFirstStage()
				_, err := f.service.index.WritePages(t.Context(), newLinkingVersions(t, "http://later.com/", time.Now()))
				require.NoError(t, err)
				f.requireAccepted("POST /v1/wait?skip_ranking_views=true")
				f.requireAccepted("%s&timeout=20s", request)
			})
		})
	}
}

func TestTakedownsThatWaitForRankingViewsDelayNoOthers(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startTakedownFixture(t, 0)
		f.startFirstStage()
		var current currentService
		current.Store(f.service)
		// The limits belong to the handler.
		handler := newHandler(&current, accessPolicy{}, newRequestMetrics(nil), f.service.logger)
		const requestCount = 12
		statusCodes := make(chan int, requestCount)
		for index := range requestCount {
			target := "/v1/expire?not_seen_since=1990-01-01T00:00:00Z"
			if index%2 == 1 {
				target = fmt.Sprintf("/v1/block?domain=spam%d.com", index)
			}
			go func() {
				recorder := httptest.NewRecorder()
				handler.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodPost, target, nil))
				statusCodes <- recorder.Code
			}()
			time.Sleep(5 * time.Second)
		}
		require.Empty(t, statusCodes, "a takedown was refused, or has not waited for the ranking views")
		require.Equal(t, requestCount/2, strings.Count(f.requireAccepted("GET /v1/blocks"), `"active"`))
		startWorker(t, f.cluster)
		for range requestCount {
			require.Equal(t, http.StatusOK, <-statusCodes)
		}
	})
}

func TestWaitThroughOldTokenReturnsReadableSnapshot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startTakedownFixture(t, 10*time.Second)
		through := f.service.cluster.GetTimeline().NewToken(f.service.watermarks.Load().processedByAllStages.Load())
		time.Sleep(time.Minute)
		f.requireAccepted(countRequest+"&snapshot=%s", findToken(t, f.requireAccepted("POST /v1/wait?through=%s", through), "snapshot"))
	})
}

func newLinkingVersions(t *testing.T, url string, fetchTime time.Time) []linkindex.Version {
	version, err := linkindex.NewVersion(&crawl.Change{URL: url, FetchedAt: fetchTime, Kind: crawl.KindLive, Links: []crawl.Link{{URL: targetURL}}})
	require.NoError(t, err)
	return []linkindex.Version{version}
}

func TestWaitReturnsNoCollectedSnapshotWhileShardIsUnavailable(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startTakedownFixture(t, 10*time.Second)
		through := f.service.cluster.GetTimeline().NewToken(f.service.watermarks.Load().processedByAllStages.Load())
		time.Sleep(time.Minute)
		f.cluster.StoreNodes[0].Stop()
		require.Contains(t, f.serveRequest("POST /v1/wait?through="+through.String(), nil, nil), `"code":"unavailable"`)
		f.cluster.StoreNodes[0].Start()
		time.Sleep(10 * time.Second)
		f.requireAccepted(countRequest+"&snapshot=%s", findToken(t, f.requireAccepted("POST /v1/wait?through=%s", through), "snapshot"))
	})
}

// repeatUnblockAfterOtherBlock returns the response to an unblock that all views reflect. The ranking
// views have then been stopped for rankingLag, and precede the block of another domain.
func repeatUnblockAfterOtherBlock(t *testing.T, retention, rankingLag time.Duration) string {
	f := startTakedownFixture(t, retention)
	stopWorker := startWorker(t, f.cluster)
	f.requireAccepted("POST /v1/block?domain=b.com")
	f.requireAccepted("POST /v1/unblock?domain=b.com")
	stopWorker()
	f.startFirstStage()
	otherBlock := linkindex.Block{Kind: linkindex.BlockDomain, Pattern: "a.com"}
	require.NoError(t, f.service.index.AddBlock(t.Context(), otherBlock))
	time.Sleep(rankingLag)
	response := f.serveRequest("POST /v1/unblock?domain=b.com&timeout=20s", nil, nil)
	require.Contains(t, f.serveRequest("POST /v1/unblock?domain=a.com&timeout=20s", nil, nil), `"error"`, "the ranking views lack this unblock")
	return response
}

func TestRepeatedUnblockWaitsForNoOtherBlock(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		require.NotContains(t, repeatUnblockAfterOtherBlock(t, 10*time.Minute, 0), `"error"`)
	})
}

func TestRepeatedUnblockWaitsForNoOtherBlockIfRankingLagExceedsRetention(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		require.NotContains(t, repeatUnblockAfterOtherBlock(t, 10*time.Second, time.Minute), `"error"`)
	})
}
