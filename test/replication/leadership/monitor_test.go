package leadership

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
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

// Failure: the outage is not reported for seconds after each fsync, which resets the alerts, or a store becomes suspect.
func TestOutageOfSlowDisksIsReportedWithoutGaps(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"coordinator", "store"} {
		t.Run(role, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3})
				storeFaults, faults := f.AttachDiskFaults(f.StoreNodes[:2]), attachMonitorsAndDiskFaults(f, f.CoordinatorNodes)
				leader := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
				if delete(faults, leader); role == "store" {
					faults = storeFaults
				}
				for _, fault := range faults {
					fault.DelayOperations(fixture.IsSync, 20*time.Second)
					defer fault.DelayOperations(fixture.IsSync, 0)
				}
				time.Sleep(15 * time.Second)
				for index := range 500 {
					time.Sleep(200 * time.Millisecond)
					metrics := readMonitorRoute(f, leader, "/metrics").Body.String()
					require.Regexp(t, `cutwater_cluster_leaderless_shards [1-9]`, metrics, "sample %d", index)
					if role == "coordinator" {
						require.Contains(t, metrics, `cutwater_cluster_stores{state="suspect"} 0`, "sample %d", index)
					}
				}
			})
		})
	}
}

// Failure: the response names a stalled store, although only the coordinators are slow.
func TestOverdueCommitNamesDisksOfCoordinators(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		attachMonitorsAndDiskFaults(f, f.StoreNodes)
		for _, fault := range f.AttachDiskFaults(f.CoordinatorNodes) {
			fault.DelayOperations(fixture.IsLogSync, 1200*time.Millisecond)
			defer fault.RemoveInjector()
		}
		var results []<-chan error
		var bodies strings.Builder
		for index := range 40 {
			results = append(results, fixture.StartCall(func() error {
				f.SetCell(fmt.Sprint(fixture.LeftRow, index), "value")
				return nil
			}))
			time.Sleep(500 * time.Millisecond)
			bodies.Write(readMonitorRoute(f, f.StoreNodes[0], "/readyz").Body.Bytes())
		}
		for _, result := range results {
			require.NoError(t, <-result)
		}
		require.NotContains(t, bodies.String(), "stalled store")
		require.Contains(t, bodies.String(), "check the disks of its stores and of the coordinators")
	})
}
