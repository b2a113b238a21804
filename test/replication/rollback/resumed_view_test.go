package rollback

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// A resumed process has new connections. Failure: its quorum confirms the former leader, which starts a View
// below a takedown for as long as it reaches no coordinator.
func TestResumedQuorumStartsNoViewWithoutCoordinators(t *testing.T) {
	t.Parallel()
	for name, openConnection := range map[string]func(*fixture.Fixture){
		"resumed leader": func(f *fixture.Fixture) {
			f.ConnectClients()
			// The router learns the leader.
			require.NoError(f.T, f.CallRow(fixture.LeftRow, fixture.NewRead(fixture.LeftRow, 0)))
		},
		"resumed follower": func(f *fixture.Fixture) {
			f.StoreNodes[2].Stop()
			f.StoreNodes[2].Start()
			f.WaitForMessages("the follower has sent a message", 1, func(m fixture.Message) bool {
				return m.From == f.StoreNodes[2].Name && m.To == f.StoreNodes[0].Name && m.Raft != nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{})
				leader := f.StoreNodes[0]
				f.TransferLeader(fixture.LeftRow, leader)
				f.SetCell(fixture.LeftRow, "value")
				// All peers open their streams in this time.
				f.AdvanceTime(2 * time.Second)
				leaderID := f.GetStoreID(leader)
				startView := func() error {
					read := fixture.NewRead(fixture.LeftRow, 0)
					read.GetRead().MinTimestamp = 1
					_, err := f.Router.CallStore(f.Ctx, leaderID, read)
					return err
				}
				require.NoError(t, startView())
				reconnect := f.AddFilter(func(m fixture.Message) bool {
					return m.From == leader.Name && slices.ContainsFunc(f.CoordinatorNodes, func(node *clustertest.Node) bool { return node.Name == m.To })
				})
				f.AdvanceTime(100 * time.Millisecond)
				require.NoError(t, startView(), "an unbroken connection needs no coordinator")

				openConnection(f)
				err := startView()
				fixture.RequireFailure(t, pb.Failure_PENDING, err)
				require.ErrorContains(t, err, "needs the coordinators")

				reconnect()
				f.WaitUntil("a View starts", func() bool { return startView() == nil })
			})
		})
	}
}
