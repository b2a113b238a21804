package leadership

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the status lists the coordinator as a follower like any other.
func TestStatusNamesStalledCoordinator(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		faults := f.AttachDiskFaults(f.CoordinatorNodes)
		stalled := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
		listStalledAddresses := func() (addresses []string) {
			time.Sleep(fixture.ElectionDuration)
			status, err := admin.New(f.Client).GetStatus(f.Ctx)
			require.NoError(t, err)
			for _, coordinator := range status.Coordinators {
				if coordinator.StallCause != "" {
					addresses = append(addresses, coordinator.Address)
				}
			}
			return addresses
		}
		func() {
			_, unblock := faults[stalled].BlockOperations(fixture.IsLogSync)
			defer unblock()
			require.Equal(t, []string{stalled.Address}, listStalledAddresses())
		}()
		require.Empty(t, listStalledAddresses())
	})
}

// Failure: the leader is ready, calls the stores suspect, and at times counts no shard as leaderless.
func TestLeaderReportsStalledQuorumOfCoordinators(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3})
		faults := attachMonitorsAndDiskFaults(f, f.CoordinatorNodes)
		leader := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
		followers := fixture.ExcludeNode(f.CoordinatorNodes, leader)
		requireHealth := func(canCommit bool) {
			time.Sleep(15 * time.Second)
			for range 20 {
				time.Sleep(time.Second)
				status := readStatus(f)
				for _, store := range status.Stores {
					require.Equal(t, "live", store.State)
				}
				require.Equal(t, canCommit, status.Shards[0].Available)
				require.Equal(t, canCommit, readMonitorRoute(f, leader, "/readyz").Code == http.StatusOK)
				require.Equal(t, canCommit, strings.Contains(readMonitorRoute(f, leader, "/metrics").Body.String(), "cutwater_cluster_leaderless_shards 0\n"))
			}
		}
		func() {
			_, unblockFirst := faults[followers[0]].BlockOperations(fixture.IsLogSync)
			defer unblockFirst()
			requireHealth(true)
			_, unblockSecond := faults[followers[1]].BlockOperations(fixture.IsLogSync)
			defer unblockSecond()
			requireHealth(false)
		}()
		requireHealth(true)
	})
}
