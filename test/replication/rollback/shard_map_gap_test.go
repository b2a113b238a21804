package rollback

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/knownbug"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: a stale replica is dropped only after a commit in the gap of the shard map, whose quorum needs its replacement.
func TestTwoCopiesCatchUpAfterUnreportedSplit(t *testing.T) {
	for _, isReported := range []bool{true, false} {
		t.Run(fmt.Sprint("isReported=", isReported), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{LogRetentionBytes: fixture.SmallLogRetentionBytes})
				f.WaitForVoters(f.StoreNodes...)
				f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
				rolledBack := f.StoreNodes[1:]
				disks := []*vfs.MemFS{f.CopyCurrentDisk(rolledBack[0]), f.CopyCurrentDisk(rolledBack[1])}
				f.SetCell(fixture.RightRow, "committed")
				// The log is truncated, so the copies need snapshots.
				for range 20 {
					f.SetCell(fixture.LeftRow, string(make([]byte, 2<<10)))
					f.AdvanceTime(100 * time.Millisecond)
				}
				// Without a leader, the right shard is not reported.
				removeFilter := f.AddFilter(func(m fixture.Message) bool { return !isReported && m.IsInGroup(fixture.FirstShardID+1) })
				require.NoError(t, f.CallRow(fixture.BoundaryRow, fixture.NewSplit(fixture.BoundaryRow)))
				f.AdvanceTime(3 * time.Second)
				fixture.StopNodes(rolledBack)
				f.AdvanceTime(fixture.ElectionDuration)
				removeFilter()
				// Both get the evidence of their lost writes, which otherwise only the registered holders of a commit have.
				for index, store := range rolledBack {
					file, err := disks[index].Create(fixture.LostWritesPath, vfs.WriteCategoryUnspecified)
					require.NoError(t, err)
					_, err = file.Write([]byte(`{"path":"/data/log"}`))
					require.NoError(t, errors.Join(err, file.Close()))
					fixture.RestartWithDisk(store, disks[index])
				}
				f.ConnectClients()
				err := f.ReadWithTimeout(fixture.RightRow, time.Minute)
				if isReported {
					require.NoError(t, err)
					return
				}
				for _, store := range f.StoreNodes {
					require.False(t, store.HasExited(), store.Name)
				}
				knownbug.ExpectFailure(t, "rolled-back-stores-deadlock-on-unreported-split", func(t require.TestingT) { require.NoError(t, err) })
			})
		})
	}
}
