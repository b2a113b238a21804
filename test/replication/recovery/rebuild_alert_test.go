package recovery

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: nothing commits, but no metric or response of /readyz names the wait.
func TestMonitorNamesWaitOfRebuild(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		routes := http.NewServeMux()
		f.CoordinatorNodes[0].MonitorRoutes = routes
		requireRebuildWithoutClusterIDWaits(f)
		for path, pattern := range map[string]string{
			"/metrics": `cutwater_recovery_waiting_replicas\{.*--rebuild-cluster-id.*\} 1`,
			"/readyz":  `warning: .*--rebuild-cluster-id`,
		} {
			response := httptest.NewRecorder()
			routes.ServeHTTP(response, httptest.NewRequestWithContext(f.Ctx, http.MethodGet, path, nil))
			require.Regexp(t, pattern, response.Body.String(), path)
		}
	})
}
