package oracle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the error is not transient, so a gateway answers 500, and a restore exits instead of retrying.
func TestLookupWithoutCoordinatorLeaderIsTransient(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		f.CoordinatorNodes[0].Stop()
		_, err := workerclient.New(f.Client).ListStores(f.Ctx)
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}
