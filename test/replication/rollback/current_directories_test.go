package rollback

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: stores with LOST_WRITES acknowledge a commit, so that no set of directories has all commits.
func TestCurrentDirectoriesHaveAllCommitsAfterStartOnOldCopies(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.WaitForVoters(f.StoreNodes...)
		f.SplitShard(fixture.BoundaryRow)
		f.Workload.VerifyReplicas()
		stores, expectedValue := f.StoreNodes[:2], "before the copy"
		f.StoreNodes[2].Kill()
		f.SetCell(fixture.LeftRow, "before the copy")
		f.SetCell(fixture.RightRow, expectedValue)
		f.AdvanceTime(time.Second)
		disks := []*vfs.MemFS{stores[0].CopyDisk(), stores[1].CopyDisk()}
		swapDisks := func() {
			for _, store := range stores {
				store.Kill()
			}
			for index, store := range stores {
				store.Disk, disks[index] = disks[index], store.Disk
				store.Start()
			}
		}
		f.SetCell(fixture.LeftRow, "after the copy")
		swapDisks()
		_, err := f.Client.Update(f.NewDeadline(20*time.Second), func(transaction client.ReadWriter) error {
			transaction.Set(client.Key{Table: fixture.TableName, Row: fixture.RightRow, Column: fixture.PlainColumn}, []byte("on the old copies"))
			return nil
		})
		if t.Logf("result of the commit on the old copies: %v", err); err == nil {
			expectedValue = "on the old copies"
		}
		for _, store := range stores {
			_, err := store.Disk.Stat(fixture.LostWritesPath)
			require.NoError(t, err)
		}
		swapDisks()
		f.StoreNodes[2].Start()
		require.NoError(t, f.ReadWithTimeout(fixture.RightRow, time.Minute))
		require.Equal(t, expectedValue, f.GetCell(fixture.RightRow))
		require.Equal(t, "after the copy", f.GetCell(fixture.LeftRow))
	})
}
