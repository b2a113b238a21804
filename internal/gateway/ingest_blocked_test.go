package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/gateway/ingest"
)

// Failure: the checkpoint file of the loader covers a blocked page, also after an unblock.
func TestIngestWithCheckpointSkipsOrReportsBlockedPage(t *testing.T) {
	runFloorTest(t, func(ctx context.Context, t *testing.T, cluster *clustertest.Cluster, blockingService *service) {
		// Like a gateway that has just started, s has not read the block list.
		clusterClient, index := openTestIndex(t, cluster)
		s := newService(ctx, ctx, clusterClient, index, 0, defaultIngestLimits, blockingService.logger)
		ingestPage := func(pageURL string) *api.IngestResponse {
			response, err := s.handleIngest(ctx, &request{
				Request: httptest.NewRequest(http.MethodPost, "/v1/ingest", strings.NewReader(formatLine(pageURL, 1, `"links":[]`))),
				writer:  hookedRecorder{httptest.NewRecorder(), nil}, parameters: url.Values{api.ParameterCreateCheckpoint: {"true"}},
			})
			require.NoError(t, err)
			return response.(*api.IngestResponse)
		}
		blockDomain(ctx, t, blockingService)
		require.EqualValues(t, 1, ingestPage("https://spam.com/").SkippedByReason[api.SkipBlocked], "without a cached list")
		_, err := blockingService.jobs.handleBlock(ctx, &request{parameters: url.Values{"domain": {"later.com"}}})
		require.NoError(t, err)
		require.EqualValues(t, 1, ingestPage("https://later.com/").SkippedByReason[api.SkipBlocked], "with an outdated list")
		require.False(t, ingestPage("https://a.com/").BlocksUnchecked)

		lockContext, abandonLock := context.WithCancel(ctx)
		defer abandonLock()
		holdUndecidedLock(lockContext, t, cluster, client.Key{Table: "linkindex_blocks", Row: "version", Column: "version"})
		require.True(t, ingestPage("https://spam.com/").BlocksUnchecked)
		startTime := time.Now()
		require.True(t, ingestPage("https://b.com/").BlocksUnchecked, "the cached list may lack a block")
		require.Less(t, time.Since(startTime), ingest.BlockCheckTimeout)

		abandonLock()
		time.Sleep(2 * ingest.BlockRefreshBackoff)
		require.False(t, ingestPage("https://c.com/").BlocksUnchecked)
	})
}
