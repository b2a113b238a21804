package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
)

// Failure: the status lists the coordinator as a follower like any other.
func TestStatusNamesStalledCoordinator(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		faults := f.attachDiskFaults(f.CoordinatorNodes)
		stalled := f.findLeader(coordinatorGroupID, f.CoordinatorNodes)
		listStalledAddresses := func() (addresses []string) {
			time.Sleep(electionDuration)
			status, err := f.client.GetStatus(f.ctx)
			require.NoError(t, err)
			for _, coordinator := range status.Coordinators {
				if coordinator.StallCause != "" {
					addresses = append(addresses, coordinator.Address)
				}
			}
			return addresses
		}
		func() {
			_, unblock := faults[stalled].blockOperations(isLogSync)
			defer unblock()
			require.Equal(t, []string{stalled.Address}, listStalledAddresses())
		}()
		require.Empty(t, listStalledAddresses())
	})
}
