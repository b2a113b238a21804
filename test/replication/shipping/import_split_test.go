package shipping

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// The leader and a follower without the imported files commit a write and a split. Failure: that
// follower restarts from the left shard's checkpoint and truncates its log, so only the leader has the write.
func TestReplicaWithoutImportedFilesKeepsEntriesOfPendingSplit(t *testing.T) {
	// With sendsSnapshot, the follower that has the files instead skips the split by a snapshot.
	for _, c := range []struct{ lacksFiles, sendsSnapshot bool }{{false, false}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := &importFixture{Fixture: fixture.Start(t, clustertest.Options{Retention: time.Second, LogRetentionBytes: 256 << 10})}
				f.admin = admin.New(f.Client)
				leader, lagging, follower := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
				f.TransferLeader(fixture.LeftRow, leader)
				require.NoError(t, f.admin.BeginRestore(f.Ctx, admin.RestoreOptions{BackupID: importID, MetadataTable: "metadata"}))
				resumeFiles := f.importWithoutNode(follower)
				if !c.lacksFiles {
					resumeFiles()
				}
				require.NoError(t, f.admin.FinishRestore(f.Ctx, importID, nil))
				time.Sleep(settleDuration)

				resumeEntries := f.WithholdEntries(fixture.FirstShardID, lagging)
				f.SetCell("right", "committed")
				resumeRightShard := f.AddFilter(func(m fixture.Message) bool {
					return m.Raft != nil && !m.IsInGroup(fixture.FirstShardID) && !m.IsInGroup(fixture.CoordinatorGroupID)
				})
				require.NoError(t, f.CallRow("r", fixture.NewSplit("r")))
				if !c.sendsSnapshot {
					resumeFiles()
				}
				for range 40 {
					f.SetCell(fixture.LeftRow, fixture.NewIncompressibleValue(64<<10))
					time.Sleep(200 * time.Millisecond)
				}
				if c.sendsSnapshot {
					f.ResumeBySnapshot(resumeEntries, fixture.LeftRow, lagging)
					time.Sleep(settleDuration)
				}
				leader.Kill()
				resumeFiles()
				resumeEntries()
				resumeRightShard()
				err := f.ReadWithTimeout("right", time.Minute)
				require.NoError(t, err, "replicas of the row: %v and %v", f.GetLocalShard(lagging, "right"), f.GetLocalShard(follower, "right"))
				require.Equal(t, "committed", f.GetCell("right"))
			})
		})
	}
}
