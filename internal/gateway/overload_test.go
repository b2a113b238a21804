package gateway

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/linkindex"
)

// overloadFixture is a gateway with its background tasks, and a client that sends requests one after another.
type overloadFixture struct {
	*rollbackFixture
	handler   http.Handler
	pageCount int
}

const overloadTarget = "http://target.com/"

func startOverloadFixture(t *testing.T) *overloadFixture {
	cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
	var current currentService
	current.Store(startService(t.Context(), t, cluster.NewClient()))
	return &overloadFixture{
		rollbackFixture: &rollbackFixture{t: t, cluster: cluster, service: current.Load()},
		handler:         newHandler(&current, accessPolicy{}, newRequestMetrics(nil), current.Load().logger),
	}
}

// sendPages sends the pages after those that were accepted.
func (f *overloadFixture) sendPages(pageCount int) *httptest.ResponseRecorder {
	var body strings.Builder
	for index := range pageCount {
		url := fmt.Sprintf("http://a.com/%d", f.pageCount+index)
		body.WriteString(formatLine(url, 1, `"links":["`+overloadTarget+`"]`))
	}
	recorder := hookedRecorder{ResponseRecorder: httptest.NewRecorder()}
	f.handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/v1/ingest", strings.NewReader(body.String())))
	if recorder.Code == http.StatusOK {
		f.pageCount += pageCount
	}
	return recorder.ResponseRecorder
}

// sendUntilRefused sends a request every 100 ms, for a minute at most.
func (f *overloadFixture) sendUntilRefused(pageCount int) (response *httptest.ResponseRecorder) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if response = f.sendPages(pageCount); response.Code != http.StatusOK {
			break
		}
	}
	require.Equal(f.t, http.StatusTooManyRequests, response.Code, response.Body)
	return response
}

// requireRecovery starts a worker, and follows the Retry-After of refusal.
func (f *overloadFixture) requireRecovery(refusal *httptest.ResponseRecorder) {
	startWorker(f.t, f.cluster)
	seconds, err := strconv.Atoi(refusal.Header().Get("Retry-After"))
	require.NoError(f.t, err)
	time.Sleep(time.Duration(seconds) * time.Second)
	for range 10 {
		require.Equal(f.t, http.StatusOK, f.sendPages(50).Code)
	}
	f.requireAccepted("POST /v1/wait")
	count := f.serveRequest("GET /v1/count?url="+overloadTarget, nil, nil)
	require.Contains(f.t, count, fmt.Sprintf(`"count":%d,`, f.pageCount))
}

func TestIngestIsRefusedWhilePagesWaitForWorker(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startOverloadFixture(t)
		refusal := f.sendUntilRefused(500)
		require.Contains(t, refusal.Body.String(), "faster than the cluster can index them")
		require.NotEqual(t, "1", refusal.Header().Get("Retry-After"), "the backlog needs longer")
		require.Less(t, f.pageCount, 10_000, "the stores would admit 20,000 pages")
		require.EqualValues(t, f.pageCount, f.service.getIngestStatus().Committed, "the refused body was parsed")
		f.requireRecovery(refusal)
	})
}

func TestIngestIsRefusedWhileRankingViewsLag(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startOverloadFixture(t)
		state, err := f.service.index.GetRankingState(t.Context())
		require.NoError(t, err)
		require.Equal(t, linkindex.RankingComplete, state.Phase)
		f.startFirstStage()
		startTime := time.Now()
		refusal := f.sendUntilRefused(30)
		require.Contains(t, refusal.Body.String(), "faster than the ranking views can index them")
		require.Greater(t, time.Since(startTime), 10*time.Second)
		f.requireRecovery(refusal)
	})
}
