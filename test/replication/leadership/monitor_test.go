package leadership

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// attachMonitorsAndDiskFaults restarts nodes.
func attachMonitorsAndDiskFaults(f *fixture.Fixture, nodes []*clustertest.Node) map[*clustertest.Node]*fixture.DiskFault {
	for _, node := range nodes {
		node.MonitorRoutes = http.NewServeMux()
	}
	return f.AttachDiskFaults(nodes)
}

func readMonitorRoute(f *fixture.Fixture, node *clustertest.Node, path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	node.MonitorRoutes.ServeHTTP(response, httptest.NewRequestWithContext(f.Ctx, http.MethodGet, path, nil))
	return response
}

// Failure: the leader stays ready, because its followers acknowledge heartbeats without their disks.
func TestStoreIsNotReadyWhileItsLeaderCannotCommit(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		faults, leader := attachMonitorsAndDiskFaults(f, f.StoreNodes), f.StoreNodes[2]
		f.TransferLeader(fixture.LeftRow, leader)
		_, unblockFirst := faults[f.StoreNodes[0]].BlockOperations(fixture.IsLogSync)
		defer unblockFirst()
		f.Workload.CommitTransactions(3)
		time.Sleep(10 * time.Second)
		require.Equal(t, http.StatusOK, readMonitorRoute(f, leader, "/readyz").Code, "one stalled follower leaves a quorum")

		_, unblockSecond := faults[f.StoreNodes[1]].BlockOperations(fixture.IsLogSync)
		result := fixture.StartCall(func() error {
			f.SetCell(fixture.LeftRow, "value")
			return nil
		})
		time.Sleep(4 * time.Second)
		response := readMonitorRoute(f, leader, "/readyz")
		unblockSecond()
		require.NoError(t, <-result)
		require.Equal(t, http.StatusServiceUnavailable, response.Code)
		require.Contains(t, response.Body.String(), "cannot commit")
		time.Sleep(5 * time.Second)
		require.Equal(t, http.StatusOK, readMonitorRoute(f, leader, "/readyz").Code)
	})
}
