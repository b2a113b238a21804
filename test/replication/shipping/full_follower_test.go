package shipping

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// runFullFollowerTest imports files of which the second store gets only the entries, and the third everything.
// The third then stops, and misses more than the log retains.
func runFullFollowerTest(t *testing.T, test func(t *testing.T, f *importFixture, resumeFiles func())) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := &importFixture{Fixture: fixture.Start(t, clustertest.Options{LogRetentionBytes: fixture.SmallLogRetentionBytes})}
		f.admin = admin.New(f.Client)
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		require.NoError(t, f.admin.BeginRestore(f.Ctx, admin.RestoreOptions{BackupID: importID, MetadataTable: "metadata"}))
		resumeFiles := withholdFiles(f.Fixture, f.StoreNodes[1])
		require.NoError(t, f.importBatches(1))
		require.NoError(t, f.admin.FinishRestore(f.Ctx, importID, nil))
		f.StopWithOutdatedFiles(f.StoreNodes[2])
		test(t, f, resumeFiles)
	})
}

// Failure: the full follower deletes its replica for a snapshot, so only the leader has the imported files.
func TestFullFollowerKeepsImportedFilesThatOtherFollowerLacks(t *testing.T) {
	for _, isOtherStopped := range []bool{false, true} {
		t.Run(fmt.Sprint("isOtherStopped=", isOtherStopped), func(t *testing.T) {
			runFullFollowerTest(t, func(t *testing.T, f *importFixture, resumeFiles func()) {
				leader, other, full := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
				if isOtherStopped {
					other.Stop()
				}
				resumeSnapshot := withholdFiles(f.Fixture, full)
				f.StartWithSpaceForOneCopy(full)
				leader.Kill()
				resumeSnapshot()
				if isOtherStopped {
					other.Start()
				}
				fixture.AddDiskSpace(full)
				resumeFiles()
				require.NoError(t, f.ReadWithTimeout(fixture.LeftRow, time.Minute), "replica of the full store: %v", f.GetLocalShard(full, fixture.LeftRow))
				f.finishAndReadRows()
			})
		})
	}
}

func TestFullFollowerDeletesReplicaOnceOtherFollowerHasImportedFiles(t *testing.T) {
	runFullFollowerTest(t, func(t *testing.T, f *importFixture, resumeFiles func()) {
		full := f.StoreNodes[2]
		f.StartWithSpaceForOneCopy(full)
		require.NotNil(t, f.GetLocalShard(full, fixture.LeftRow))
		resumeFiles()
		f.WaitUntil("the full store deletes its replica", func() bool { return f.GetLocalShard(full, fixture.LeftRow) == nil })
		fixture.AddDiskSpace(full)
		f.finishAndVerify()
	})
}

// Failure: the full follower counts the silent store as a copy, so only the leader has the rows.
func TestFullFollowerKeepsReplicaWhileOtherFollowerIsSilent(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{LogRetentionBytes: fixture.SmallLogRetentionBytes})
		silent, full := f.StoreNodes[1], f.StoreNodes[2]
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		f.StopWithOutdatedFiles(full)
		silent.Stop()
		silent.Disk = vfs.NewCrashableMem()
		f.StartWithSpaceForOneCopy(full)
		require.NotNil(t, f.GetLocalShard(full, fixture.LeftRow))
		fixture.AddDiskSpace(full)
		f.RequireLastMissedRow()
	})
}

// Failure: the full follower deletes the second copy of the writes that it has acknowledged.
func TestFullFollowerKeepsReplicaIfOtherFollowerHasLostWrites(t *testing.T) {
	for _, isDiskEmpty := range []bool{false, true} {
		t.Run(fmt.Sprint("isDiskEmpty=", isDiskEmpty), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{LogRetentionBytes: fixture.SmallLogRetentionBytes})
				other, full := f.StoreNodes[1], f.StoreNodes[2]
				f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
				disk := f.CopyCurrentDisk(other)
				if isDiskEmpty {
					disk = vfs.NewCrashableMem()
				}
				f.StopWithOutdatedFiles(full)
				resumeEntries := f.WithholdEntries(fixture.FirstShardID, other)
				fixture.RestartWithDisk(other, disk)
				time.Sleep(time.Second)
				f.StartWithSpaceForOneCopy(full)
				require.NotNil(t, f.GetLocalShard(full, fixture.LeftRow))
				fixture.AddDiskSpace(full)
				resumeEntries()
				f.RequireLastMissedRow()
			})
		})
	}
}
