package rollback

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: a majority runs on current disks, but the rebooted node cannot prove that.
func TestMajorityWithRebootedNodeServesWhileLeaderIsDown(t *testing.T) {
	t.Parallel()
	for name, selectNodes := range map[string]func(*fixture.Fixture) (leader, follower *clustertest.Node){
		"store": func(f *fixture.Fixture) (leader, follower *clustertest.Node) {
			f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
			return f.StoreNodes[0], f.StoreNodes[1]
		},
		"coordinator": func(f *fixture.Fixture) (leader, follower *clustertest.Node) {
			leader = f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
			return leader, fixture.ExcludeNode(f.CoordinatorNodes, leader)[0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{CoordinatorCount: map[string]int{"store": 3, "coordinator": 4}[name]})
				f.SetCell(fixture.LeftRow, "committed")
				leader, follower := selectNodes(f)
				follower.Stop()
				// A graceful stop must not transfer the leadership.
				f.MarkCrashed(leader.Name)
				leader.Stop()
				fixture.RestartWithDisk(follower, follower.Disk)
				err := f.ReadWithTimeout(fixture.LeftRow, 30*time.Second)
				leader.Start()
				require.Equal(t, "committed", f.GetCell(fixture.LeftRow))
				require.NoError(t, err)
			})
		})
	}
}
