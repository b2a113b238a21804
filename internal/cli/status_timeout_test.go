package cli

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Failure: the gateway waits 5 s for the coordinators before it names what they wait for, so
// the command ends without a cause.
func TestStatusLeavesGatewayTimeToExplainFailure(t *testing.T) {
	t.Parallel()
	gatewayTimeouts := make(chan string, 1)
	gateway := startGateway(t).interceptRequests(t, "/v1/status", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		select {
		case gatewayTimeouts <- request.URL.Query().Get("timeout"):
		default:
		}
		forward.ServeHTTP(response, request)
	})
	gateway.requireSuccess(t, "status", "--timeout=25s")
	timeout, err := time.ParseDuration(<-gatewayTimeouts)
	require.NoError(t, err)
	require.LessOrEqual(t, timeout, 24*time.Second)
}
