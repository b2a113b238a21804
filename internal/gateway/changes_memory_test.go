package gateway

import (
	"bufio"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
)

func TestIdleFeedsLeaveMemoryToOtherRequests(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, clustertest.Start(t, clustertest.Options{}), defaultIngestLimits.scaleTo(1<<30))
	for range 16 {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, gateway.endpoint+"/v1/changes", nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		line, err := bufio.NewReader(response.Body).ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, line, `"begin"`)
	}
	for _, target := range []string{"/v1/inlinks?url=http://a.com/&limit=1000", "/v1/export/inlinks.jsonl"} {
		statusCode, body := gateway.sendRaw(http.MethodGet, target, "")
		require.Equal(t, http.StatusOK, statusCode, body)
	}
}
