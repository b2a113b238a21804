package rollback

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/recovery/salvage"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

const shardRecoveryTimeout = time.Minute

func startWithTwoShards(t *testing.T) *fixture.Fixture {
	f := fixture.Start(t, clustertest.Options{})
	f.WaitForVoters(f.StoreNodes...)
	f.SetCell(fixture.LeftRow, "copied")
	f.SetCell(fixture.RightRow, "copied")
	f.SplitShard(fixture.BoundaryRow)
	return f
}

func moveAndDestroyReplica(f *fixture.Fixture, row string, source, target *clustertest.Node) {
	f.MoveReplica(row, source, target)
	f.WaitUntil("the moved replica is destroyed", func() bool { return f.GetLocalShard(source, row) == nil })
}

// rebuildWithCopies starts a rebuild that cannot end without a recovery of shards. The stores of disks run on those copies.
func rebuildWithCopies(f *fixture.Fixture, disks map[*clustertest.Node]*vfs.MemFS, lostStores ...*clustertest.Node) {
	stopAndRebuild(f, len(f.StoreNodes)-len(lostStores))
	for _, store := range f.StoreNodes {
		if disk := disks[store]; disk != nil {
			fixture.RestartWithDisk(store, disk)
		} else if !slices.Contains(lostStores, store) {
			store.Start()
		}
	}
	for _, store := range lostStores {
		f.DeclareLost(store)
	}
	f.AdvanceTime(10 * time.Second)
	f.ConnectClients()
	f.RequireRebuildWait("the leader of a shard")
}

func requireRecoveryOfCopiedRows(f *fixture.Fixture) {
	_, err := salvage.Run(f.NewDeadline(shardRecoveryTimeout), f.Router)
	require.NoError(f.T, err)
	commitInNewHistory(f)
	require.Equal(f.T, "copied", f.GetCell(fixture.RightRow))
}

// Failure: the left shard counts the voter that has been removed since the copy, so the plan omits it.
// The new right shard then gets no term, and the recovery times out.
func TestShardRecoveryInRebuildDoesNotCountRemovedVoter(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startWithTwoShards(t)
		copied, removed, lost, later := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2], f.AddStore()
		moveAndDestroyReplica(f, fixture.RightRow, copied, later)
		disk := f.CopyCurrentDisk(copied)
		moveAndDestroyReplica(f, fixture.LeftRow, removed, later)
		rebuildWithCopies(f, map[*clustertest.Node]*vfs.MemFS{copied: disk}, lost, later)
		requireRecoveryOfCopiedRows(f)
	})
}

// Failure: the copies adopt a membership without a quorum from the removed voter, and the plan is empty.
func TestShardRecoveryInRebuildReplacesCopiesOfRemovedVoters(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startWithTwoShards(t)
		lostStores := []*clustertest.Node{f.AddStore(), f.AddStore()}
		disks := map[*clustertest.Node]*vfs.MemFS{}
		for _, store := range f.StoreNodes[:2] {
			disks[store] = f.CopyCurrentDisk(store)
		}
		for index, store := range f.StoreNodes[1:3] {
			moveAndDestroyReplica(f, fixture.LeftRow, store, lostStores[index])
		}
		rebuildWithCopies(f, disks, lostStores...)
		requireRecoveryOfCopiedRows(f)
	})
}

// The removed voter's successor is a copy without the replica, which the plan counts until its loss is accepted.
// Failure: the timeout names no remedy, or the remedy does not end the rebuild.
func TestShardRecoveryThatTimesOutInRebuildNamesRemedy(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startWithTwoShards(t)
		copied, removed, lost, successor, later := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2], f.AddStore(), f.AddStore()
		moveAndDestroyReplica(f, fixture.RightRow, copied, later)
		disks := map[*clustertest.Node]*vfs.MemFS{copied: f.CopyCurrentDisk(copied), successor: f.CopyCurrentDisk(successor)}
		moveAndDestroyReplica(f, fixture.LeftRow, removed, successor)
		rebuildWithCopies(f, disks, lost, later)
		_, err := salvage.Run(f.NewDeadline(shardRecoveryTimeout), f.Router)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.ErrorContains(t, err, "LOST_WRITES.accepted")
		copies := []*clustertest.Node{copied, successor}
		fixture.StopNodes(copies)
		restartWithAcceptedLoss(f, copies, []*vfs.MemFS{copied.CopyDisk(), successor.CopyDisk()})
		f.AdvanceTime(10 * time.Second)
		f.ConnectClients()
		requireRecoveryOfCopiedRows(f)
	})
}
