package rollback

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/recovery/salvage"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the shard map lacks the right shard of the last split, so the plan takes the merged shard of the copies for current.
func TestAcceptedLossRecoversRangeOfUnreportedSplit(t *testing.T) {
	for _, isReported := range []bool{true, false} {
		t.Run(fmt.Sprint("isReported=", isReported), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				var omitsReports atomic.Bool
				f := fixture.Start(t, clustertest.Options{}, omitShardReports(func(report *pb.ShardReport) bool {
					return omitsReports.Load() && report.Shard.Id != fixture.FirstShardID
				}))
				f.WaitForVoters(f.StoreNodes...)
				f.SplitShard(fixture.BoundaryRow)
				f.SetCell(fixture.RightRow, "copied")
				f.Workload.VerifyReplicas()
				var disks []*vfs.MemFS
				for _, store := range f.StoreNodes {
					disks = append(disks, store.CopyDisk())
				}
				f.MergeShards(fixture.LeftRow, fixture.RightRow)
				f.AdvanceTime(3 * time.Second)
				omitsReports.Store(!isReported)
				f.SplitShard(fixture.BoundaryRow)
				f.AdvanceTime(time.Second)
				for _, store := range f.StoreNodes {
					store.Kill()
				}
				omitsReports.Store(false)
				for index, store := range f.StoreNodes {
					file, err := disks[index].Create(fixture.LostWritesPath+".accepted", vfs.WriteCategoryUnspecified)
					require.NoError(t, err)
					require.NoError(t, file.Close())
					fixture.RestartWithDisk(store, disks[index])
				}
				f.AdvanceTime(fixture.ElectionDuration)
				f.ConnectClients()
				_, err := salvage.Run(f.Ctx, f.Router)
				require.NoError(t, err)
				require.NoError(t, f.ReadWithTimeout(fixture.RightRow, time.Minute))
			})
		})
	}
}
