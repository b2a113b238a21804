package rollback

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/recovery/salvage"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the first store that accepts the loss finds nothing to salvage, and clears the registry's records.
func TestLostMergeIsRecoveredIfLossIsAcceptedOnOneStoreAtATime(t *testing.T) {
	for _, delay := range []time.Duration{0, 10 * time.Second} {
		t.Run(fmt.Sprint("delay=", delay), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{})
				f.WaitForVoters(f.StoreNodes...)
				f.SplitShard(fixture.BoundaryRow)
				f.SetCell(fixture.RightRow, "copied")
				f.Workload.VerifyReplicas()
				var disks []*vfs.MemFS
				for _, store := range f.StoreNodes {
					disks = append(disks, store.CopyDisk())
				}
				f.MergeShards(fixture.LeftRow, fixture.RightRow)
				f.StoreNodes[2].Kill()
				f.SetCell(fixture.LeftRow, "lost")
				f.AdvanceTime(3 * time.Second)
				f.StoreNodes[0].Kill()
				f.StoreNodes[1].Kill()
				for index, store := range f.StoreNodes {
					fixture.RestartWithDisk(store, disks[index])
					f.AdvanceTime(50 * time.Millisecond)
				}
				require.ErrorContains(t, f.WaitForExit(f.StoreNodes[0]), "LOST_WRITES.accepted")
				if delay == 0 {
					f.StoreNodes[1].Stop()
				}
				for _, store := range f.StoreNodes[:2] {
					if store.HasExited() {
						require.ErrorContains(t, store.WaitForExit(), "LOST_WRITES.accepted")
					}
					store.Stop()
					require.NoError(t, store.Disk.Rename(fixture.LostWritesPath, fixture.LostWritesPath+".accepted"))
					store.Start()
					f.AdvanceTime(delay)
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
