package gateway

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
)

// formatBulkBody returns several times the pages that a store's bulk window has at first.
func formatBulkBody() string {
	var body strings.Builder
	for _, url := range buildURLs("bulk.org", 1500) {
		body.WriteString(formatLine(url, 1, `"links":[]`))
	}
	return body.String()
}

func TestBulkRequestWaitsForTheIndexAndALiveOneDoesNot(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	gateway := startGateway(t, cluster, defaultIngestLimits)
	gateway.requireRefusal(api.CodeTimeout, http.MethodPost, "/v1/ingest?priority=bulk&timeout=1500ms", formatBulkBody())
	_, err := gateway.IngestWithPriority(t.Context(), []byte(formatBulkBody()), api.PriorityLive)
	require.NoError(t, err)

	startWorker(t, cluster)
	_, err = gateway.IngestWithPriority(t.Context(), []byte(formatBulkBody()), api.PriorityBulk)
	require.NoError(t, err)

	gateway.requireRefusal(api.CodeInvalidRequest, http.MethodPost, "/v1/ingest?priority=low", sampleLines[0])
	gateway.requireRefusal(api.CodeInvalidRequest, http.MethodPost, "/v1/ingest?priority=bulk", strings.Repeat(" ", api.MaxBulkBodyBytes+1))
}
