package rollback

import (
	"cmp"
	"context"
	"io/fs"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// The store reports an entry that the followers have committed, while the leader is still writing it.
func TestLeaderWithSlowDiskAcceptsPositionThatItsFollowersCommitted(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		var reported atomic.Pointer[pb.CoordinatorPosition]
		var isReportSent atomic.Bool
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1}, grpc.WithChainUnaryInterceptor(func(
			ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
		) error {
			if heartbeat, isHeartbeat := request.(*pb.HeartbeatRequest); isHeartbeat {
				position := reported.Load()
				heartbeat.CoordinatorPosition = cmp.Or(position, heartbeat.CoordinatorPosition)
				isReportSent.Store(position != nil)
			}
			return invoke(ctx, method, request, response, connection, options...)
		}))
		faults := f.AttachDiskFaults(f.CoordinatorNodes)
		f.SetCell(fixture.LeftRow, "before")
		f.AdvanceTime(2 * time.Second)
		leader := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
		_, unblock := faults[leader].BlockOperations(func(operation errorfs.Op) bool {
			return fixture.IsLogFile(operation.Path) && fixture.IsWrite(operation)
		})
		f.AddFilter(func(m fixture.Message) bool {
			if m.From == leader.Name && m.IsInGroup(fixture.CoordinatorGroupID) && len(m.Raft.Entries) > 0 {
				reported.CompareAndSwap(nil, &pb.CoordinatorPosition{Term: m.Raft.Term, Index: m.Raft.Index + uint64(len(m.Raft.Entries))})
			}
			return false
		})
		f.WaitUntil("the store reports the entry", isReportSent.Load)
		f.AdvanceTime(50 * time.Millisecond)
		unblock()
		f.AdvanceTime(fixture.ElectionDuration)
		require.False(t, leader.HasExited())
		f.SetCell(fixture.LeftRow, "after")
	})
}

// Release v0.4.0 left such a file after a false report.
func TestCoordinatorDeletesLostWritesFileOnceItHasCaughtUp(t *testing.T) {
	runForGroupSizes(t, []int{3, 6}, func(g coordinatorGroup) {
		shardID := g.AllocateShardID()
		g.leader.Kill()
		file, err := g.leader.Disk.Create(fixture.LostWritesPath, vfs.WriteCategoryUnspecified)
		require.NoError(g.T, err)
		_, err = file.Write([]byte(`{"path":"/data/log/0000000000000001.log"}`))
		require.NoError(g.T, cmp.Or(err, file.Close()))
		fixture.RestartWithDisk(g.leader, g.leader.Disk)
		g.AdvanceTime(2 * fixture.ElectionDuration)
		_, err = g.leader.Disk.Stat(fixture.LostWritesPath)
		require.ErrorIs(g.T, err, fs.ErrNotExist)
		killNodes(g.lagging...)
		require.Greater(g.T, g.AllocateShardID(), shardID)
	})
}
