package routing

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestStoppedRegistryRelayFailsItsCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, err := New([]string{"unused"}, nil)
		require.NoError(t, err)
		relay := router.StartRegistryRelay(1)
		router.Close()
		synctest.Wait()
		_, err = relay.RelayRegistrations(t.Context(), &pb.RelayRegistrationsRequest{RelayNodeId: 1, CoordinatorListHash: router.coordinators.listHash})
		require.ErrorContains(t, err, "has stopped")
	})
}
