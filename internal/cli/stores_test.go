package cli

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
)

// Failure: a retry names the store, and so drains a replacement that has taken the name meanwhile.
func TestDrainRepeatsItsRequestWithTheStoreID(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t)
	store := decodeResult[api.StatusResponse](t, gateway.requireSuccess(t, "status", "--json")).Cluster.Stores[0]
	var requestCount atomic.Int64
	proxy := gateway.interceptRequests(t, "/v1/drain", func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.URL.Query().Has("dry_run") {
			forward.ServeHTTP(writer, request)
			return
		}
		assert.Equal(t, store.ID, request.URL.Query().Get("store"))
		if requestCount.Add(1) == 1 {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_, _ = writer.Write([]byte("{}"))
	})
	require.Equal(t, store.Name+" is drained\n", proxy.requireSuccess(t, "drain", store.Name).stdout)
	require.EqualValues(t, 2, requestCount.Load())
}
