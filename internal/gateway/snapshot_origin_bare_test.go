package gateway

import (
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/test/knownbug"
)

// Both clusters run at once, and the request has the snapshot of a default query without index_id.
func TestBareSnapshotOfQueryIsRefusedByAnotherCluster(t *testing.T) {
	second, _ := startSystem(t)
	second.indexLines(sampleLines...)
	first, _ := startSystem(t)
	first.indexLines(sampleLines...)
	snapshot := first.getCount(targetURL, api.ReadOptions{}).Timestamp
	waitUntil(t, func() bool { return second.getCount(targetURL, api.ReadOptions{Fresh: true}).Timestamp > snapshot })
	statusCode, _ := second.sendRaw("GET", "/v1/count?url="+url.QueryEscape(targetURL)+"&snapshot="+snapshot.String(), "")
	knownbug.ExpectFailure(t, "bare-snapshot-accepted-by-another-cluster", func(t require.TestingT) {
		require.Equal(t, http.StatusGone, statusCode)
	})
}
