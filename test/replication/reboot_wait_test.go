package replication

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/test/knownbug"
)

// readWithTimeout repeats a read of row for up to timeout, and returns its last error.
func (f *fixture) readWithTimeout(row string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(f.ctx, timeout)
	defer cancel()
	for {
		snapshot, err := f.client.NewSnapshot(ctx)
		if err == nil {
			_, err = snapshot.Get(ctx, client.Key{Table: tableName, Row: row, Column: plainColumn})
		}
		if err == nil || rpc.Sleep(ctx, pollInterval) != nil {
			return err
		}
	}
}

// Failure: two of three replicas run on current disks, but the rebooted one cannot prove that.
func TestMajorityWithRebootedNodeServesWhileLeaderIsDown(t *testing.T) {
	t.Parallel()
	for name, selectNodes := range map[string]func(*fixture) (leader, follower *clustertest.Node){
		"store": func(f *fixture) (leader, follower *clustertest.Node) {
			f.transferLeader(leftRow, f.StoreNodes[0])
			return f.StoreNodes[0], f.StoreNodes[1]
		},
		"coordinator": func(f *fixture) (leader, follower *clustertest.Node) {
			leader = f.findLeader(coordinatorGroupID, f.CoordinatorNodes)
			return leader, excludeNode(f.CoordinatorNodes, leader)[0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{CoordinatorCount: 3})
				f.setCell(leftRow, "committed")
				leader, follower := selectNodes(f)
				follower.Stop()
				// A graceful stop must not transfer the leadership.
				f.markCrashed(leader.Name)
				leader.Stop()
				restartWithDisk(follower, follower.Disk)
				err := f.readWithTimeout(leftRow, 30*time.Second)
				leader.Start()
				require.Equal(t, "committed", f.getCell(leftRow))
				knownbug.ExpectFailure(t, "rebooted-node-waits-for-missing-peer", func(t require.TestingT) { require.NoError(t, err) })
			})
		})
	}
}
