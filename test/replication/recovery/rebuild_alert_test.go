package recovery

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func requireMonitorNamesWait(f *fixture.Fixture, routes *http.ServeMux, remedy string) {
	for path, pattern := range map[string]string{
		"/metrics": `cutwater_recovery_waiting_replicas\{.*` + remedy + `.*\} 1`,
		"/readyz":  `warning: .*` + remedy,
	} {
		response := httptest.NewRecorder()
		routes.ServeHTTP(response, httptest.NewRequestWithContext(f.Ctx, http.MethodGet, path, nil))
		require.Regexp(f.T, pattern, response.Body.String(), path)
	}
}

// Failure: nothing commits, but no metric or response of /readyz names the wait.
func TestMonitorNamesWaitOfRebuild(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		routes := http.NewServeMux()
		f.CoordinatorNodes[0].MonitorRoutes = routes
		requireRebuildWithoutClusterIDWaits(f)
		requireMonitorNamesWait(f, routes, "--rebuild-cluster-id")
	})
}

// Failure: once the survey is complete, only the log names the wait.
func TestRebuildReportsWaitForShardLeader(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SetCell(fixture.LeftRow, "value")
		f.Workload.VerifyReplicas()
		lostStores, routes := f.StoreNodes[1:], http.NewServeMux()
		fixture.StopNodes(lostStores)
		f.CoordinatorNodes[0].MonitorRoutes, f.RebuildStoreCount = routes, 1
		f.RebuildCoordinators()
		f.RequireRebuildWait("waits for store-2")
		for _, store := range lostStores {
			f.DeclareLost(store)
		}
		f.AdvanceTime(fixture.ElectionDuration)
		f.RequireRebuildWait("run cutwater recover-shards")
		requireMonitorNamesWait(f, routes, "run cutwater recover-shards")
		acceptLossAndRecoverShards(f)
		require.Equal(t, "value", f.GetCell(fixture.LeftRow))
		require.Empty(t, admin.New(f.Client).ListRecoveryWaits(f.Ctx))
	})
}
