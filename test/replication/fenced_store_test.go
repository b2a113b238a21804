package replication

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/internal/salvage"
	"github.com/cutwater/cutwater/proto/pb"
)

func (f *fixture) declareLost(store *clustertest.Node) {
	f.t.Helper()
	f.retryUntilSuccess("declare "+store.Name+" lost", func() error {
		_, err := routing.CallCoordinator(f.ctx, f.router, pb.CoordinatorClient.RetireStore, &pb.RetireStoreRequest{Name: store.Name, IsLost: true})
		return err
	})
}

// Failure: two stores that were only cut off keep their quorum after their shard is recovered
// without them. A client that still reaches them commits there, and the commit is lost.
func TestClientCommitsNothingOnStoresThatRecoveryHasFenced(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		cutOff := f.StoreNodes[:2]
		f.transferLeader(leftRow, cutOff[0])
		f.setCell(leftRow, "old")
		f.workload.verifyReplicas()
		isCutOff := func(name string) bool { return name == cutOff[0].Name || name == cutOff[1].Name }
		reconnect := f.addFilter(func(m message) bool {
			return isCutOff(m.from) != isCutOff(m.to) && !strings.HasPrefix(m.from, "client")
		})
		for _, store := range cutOff {
			f.declareLost(store)
		}
		f.retryUntilSuccess("recover the shard", func() error {
			_, err := salvage.Run(f.ctx, f.router)
			return err
		})
		f.setCell(leftRow, "new")

		reconnect()
		for _, store := range cutOff {
			require.ErrorContains(t, f.waitForExit(store), "recovered without")
		}
		require.Equal(t, "new", f.getCell(leftRow))
	})
}
