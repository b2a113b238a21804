package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
)

// Failure: the error is not transient, so a gateway answers 500, and a restore exits instead of retrying.
func TestLookupWithoutCoordinatorLeaderIsTransient(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		f.CoordinatorNodes[0].Stop()
		_, err := f.client.ListStores(f.ctx)
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}
