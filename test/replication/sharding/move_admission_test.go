package sharding

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// The first layout of a large cluster asks for thousands of admissions at once.
func TestMoveAdmissionsShareQuorumRounds(t *testing.T) {
	const admissionCount, messageDelay = 300, 5 * time.Millisecond
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 23})
		f.WaitUntil("all stores are registered", func() bool { return len(f.GetStatus().Stores) == len(f.StoreNodes) })
		stores := f.GetStatus().Stores
		f.AddFilter(func(m fixture.Message) bool {
			if m.Raft != nil && slices.ContainsFunc(f.CoordinatorNodes, func(node *clustertest.Node) bool { return node.Name == m.From }) {
				_ = rpc.Sleep(f.Ctx, messageDelay)
			}
			return false
		})
		startTime := time.Now()
		var results []<-chan error
		for index := range admissionCount {
			results = append(results, fixture.StartCall(func() error {
				_, err := routing.CallCoordinator(f.Ctx, f.Router, pb.CoordinatorClient.AdmitMove, &pb.AdmitMoveRequest{ToNodeId: stores[index%len(stores)].Store.NodeId})
				return err
			}))
		}
		for _, result := range results {
			require.NoError(t, <-result)
		}
		// One round trip for each store would take 230 ms.
		require.Less(t, time.Since(startTime), 150*time.Millisecond)
		for _, store := range f.GetStatus().Stores {
			require.False(t, store.Store.HasNoPendingMove, store.Store.Name)
		}
	})
}
