package replication

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/test/knownbug"
)

// Failure: the timeouts of an election and of a timestamp do not follow the delay between coordinators.
func TestOracleServesWhileItsOnlyQuorumIsDelayed(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		network := new(memnet.Network)
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1, Network: network})
		f.CoordinatorNodes[2].Stop()
		delayLinks(t, network, f.CoordinatorNodes[:1], f.CoordinatorNodes[1:2], 2200*time.Millisecond)
		time.Sleep(20 * time.Second)

		ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
		defer cancel()
		_, err := f.client.AllocateTimestamp(ctx)
		knownbug.ExpectFailure(t, "delayed-only-quorum-stops-oracle", func(t require.TestingT) { require.NoError(t, err) })
	})
}
