package rollback

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the shard map still lists the right shard, of which no peer has a replica, so the store exits with lost writes.
func TestRolledBackStoreFindsCommitInUnreportedMerge(t *testing.T) {
	t.Parallel()
	for _, isSplitAgain := range []bool{false, true} {
		t.Run(fmt.Sprint("isSplitAgain=", isSplitAgain), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				var omitsReports atomic.Bool
				f := fixture.Start(t, clustertest.Options{}, omitShardReports(func(*pb.ShardReport) bool { return omitsReports.Load() }))
				leader, rolledBack, lagging := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
				f.WaitForVoters(f.StoreNodes...)
				right := f.SplitShard(fixture.BoundaryRow)
				f.TransferLeader(fixture.LeftRow, leader)
				f.TransferLeader(fixture.RightRow, leader)
				f.AdvanceTime(3 * time.Second)
				disk := f.CopyCurrentDisk(rolledBack)
				f.SetCell(fixture.RightRow, "committed")
				omitsReports.Store(true)
				// The registry must name rolledBack as a holder of the right shard's last entry, which is the freeze.
				removeFilter := f.AddFilter(func(m fixture.Message) bool {
					return m.From == lagging.Name && m.IsInGroup(right.Id) && m.HasType(raftpb.MsgAppResp)
				})
				f.MergeShards(fixture.LeftRow, fixture.RightRow)
				removeFilter()
				if isSplitAgain {
					f.SplitShard(fixture.RightRow)
				}
				f.AdvanceTime(time.Second)

				fixture.RestartWithDisk(rolledBack, disk)
				f.AdvanceTime(5 * time.Second)
				if rolledBack.HasExited() {
					require.NoError(t, rolledBack.WaitForExit())
				}
				shards, err := f.Router.ListShards(f.Ctx, right.Start, rowcodec.MaxRow)
				require.NoError(t, err)
				require.Equal(t, right.Id, shards[0].Id, "the shard map must predate the merge")

				omitsReports.Store(false)
				// A new leader reports its shard.
				f.TransferLeader(fixture.LeftRow, rolledBack)
				f.TransferLeader(fixture.RightRow, rolledBack)
				require.Equal(t, "committed", f.GetCell(fixture.RightRow))
				f.Workload.VerifyReplicas()
			})
		})
	}
}

// omitShardReports removes the reports that match shouldOmit from each heartbeat.
func omitShardReports(shouldOmit func(*pb.ShardReport) bool) grpc.DialOption {
	return grpc.WithChainUnaryInterceptor(func(
		ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if heartbeat, isHeartbeat := request.(*pb.HeartbeatRequest); isHeartbeat {
			heartbeat = heartbeat.CloneVT()
			heartbeat.Reports = slices.DeleteFunc(heartbeat.Reports, shouldOmit)
			request = heartbeat
		}
		return invoke(ctx, method, request, response, connection, options...)
	})
}
