package leadership

import (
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
