package rollback

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/recovery/salvage"
	"github.com/cutwater/cutwater/test/knownbug"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: after the rebuild has ended, the plan counts a voter whose store has only a tombstone for its replica ID.
func TestShardRecoveryAfterRebuildDoesNotCountVoterWithoutReplica(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		copied, removed := f.StoreNodes[:2], f.StoreNodes[2]
		disks := commitAfterCopies(f, copied)
		lost := f.AddStore()
		moveAndDestroyReplica(f, fixture.LeftRow, removed, lost)
		f.AdvanceTime(2 * time.Second)
		stopAndRebuild(f, len(copied)+1)
		for index, disk := range disks {
			fixture.RestartWithDisk(copied[index], disk)
		}
		removed.Start()
		f.DeclareLost(lost)
		commitInNewHistory(f)

		copied[1].Stop()
		f.DeclareLost(copied[1])
		f.AdvanceTime(10 * time.Second)
		f.RequireOutage()
		_, err := salvage.Run(f.NewDeadline(shardRecoveryTimeout), f.Router)
		require.NoError(t, err)
		require.Equal(t, "confirmed", f.GetCell(fixture.LeftRow))
	})
}

// Failure: as above, but the membership in the tombstone has a quorum of running stores, so the plan takes it for current.
func TestShardRecoveryDoesNotCountVoterWhoseRemovalHasQuorum(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.WaitForVoters(f.StoreNodes...)
		removed, lost := f.StoreNodes[2], f.StoreNodes[1]
		target := f.AddStore()
		f.SetCell(fixture.LeftRow, "copied")
		f.AdvanceTime(2 * time.Second)
		disks := map[*clustertest.Node]*vfs.MemFS{}
		for _, store := range fixture.ExcludeNode(f.StoreNodes, removed) {
			disks[store] = f.CopyCurrentDisk(store)
		}
		moveAndDestroyReplica(f, fixture.LeftRow, removed, target)
		f.AdvanceTime(2 * time.Second)
		stopAndRebuild(f, len(f.StoreNodes))
		for store, disk := range disks {
			fixture.RestartWithDisk(store, disk)
		}
		removed.Start()
		commitInNewHistory(f)

		lost.Stop()
		f.DeclareLost(lost)
		f.AdvanceTime(10 * time.Second)
		f.RequireOutage()
		_, recoveryError := salvage.Run(f.NewDeadline(shardRecoveryTimeout), f.Router)
		if recoveryError != nil {
			// The action in the README.
			require.ErrorIs(t, recoveryError, salvage.ErrQuorumIntact)
			removed.Stop()
			f.DeclareLost(removed)
			_, err := salvage.Run(f.NewDeadline(shardRecoveryTimeout), f.Router)
			require.NoError(t, err)
		}
		require.Equal(t, "confirmed", f.GetCell(fixture.LeftRow))
		knownbug.ExpectFailure(t, "recover-shards-counts-voter-without-replica", func(t require.TestingT) { require.NoError(t, recoveryError) })
	})
}
