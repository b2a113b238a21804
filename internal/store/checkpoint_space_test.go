package store

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/proto/pb"
)

// insufficientCheckpointBytes admits a small flush, but not the checkpoint of startFixtureWithLargeCheckpoint.
const insufficientCheckpointBytes = 10 << 20

// startFixtureWithLargeCheckpoint stores 12 MB of notifications, and leaves one row in the memtable.
func startFixtureWithLargeCheckpoint(t *testing.T) *fixture {
	const rowCount, rowsPerCheckpoint, rowBytes = 6000, 500, 2000
	f := startFixture(t)
	f.applyCommand("a", newObserveCommand("observer"))
	rows := newIncompressibleValue(rowCount * rowBytes / 2)
	for index := range rowCount {
		f.setCells("value", fmt.Sprintf("a%x", rows[index*rowBytes/2:][:rowBytes/2]))
		if (index+1)%rowsPerCheckpoint == 0 { // No scheduler flushes the memtable.
			require.NoError(t, f.getReplica("a").WriteCheckpoint())
		}
	}
	f.setCells("value", "b")
	f.setAvailableBytes(insufficientCheckpointBytes)
	return f
}

// startWaitingCheckpoint returns the result of a StoreCheckpoint that waits for space.
func (f *fixture) startWaitingCheckpoint() <-chan error {
	r := f.getReplica("a")
	spareBytes, checkpoint := f.node.Disk.GetSpareBytes(diskspace.Replication), freezeCheckpoint(r)
	require.Greater(f.t, int64(checkpoint.SizeVT()), spareBytes)
	result := startCall(func() error { return r.Storage.StoreCheckpoint(checkpoint) })
	select {
	case err := <-result:
		f.t.Fatalf("a checkpoint of %d bytes returned %v with %d spare bytes", checkpoint.SizeVT(), err, spareBytes)
	case <-time.After(5 * time.Second):
	}
	return result
}

// Failure: only the run of a flush is compared with the available space. The checkpoint, which has
// every pending notification, then takes the space for votes.
func TestCheckpointLeavesSpaceForVotes(t *testing.T) {
	f := startFixtureWithLargeCheckpoint(t)
	result := f.startWaitingCheckpoint()
	f.setAvailableBytes(70 << 20)
	require.NoError(t, <-result)
	require.Greater(t, f.node.Disk.GetSpareBytes(diskspace.Replication), int64(64<<20), "the reservation is not released")
}

// Deleting replicas is how a full store gains space.
func TestCheckpointThatWaitsForSpaceDoesNotBlockDestruction(t *testing.T) {
	f := startFixtureWithLargeCheckpoint(t)
	r, result := f.getReplica("a"), f.startWaitingCheckpoint()
	f.replicas.DestroyReplica(r, r.ID.Replica, nil, nil)
	require.ErrorIs(t, <-result, context.Canceled)
	require.NoError(t, f.ctx.Err())
	f.waitForFileCount(0)
}

func TestSnapshotWhoseCheckpointTakesSpaceForVotesIsRejected(t *testing.T) {
	f := startFixtureWithLargeCheckpoint(t)
	require.ErrorIs(t, f.transferSnapshot(passChunk), diskspace.ErrNoSpace)
	require.NoError(t, f.ctx.Err())
	f.setAvailableBytes(70 << 20)
	require.NoError(t, f.transferSnapshot(passChunk))
}

// startWaitingRangeChange applies a split or a merge that has space for the checkpoint of the preceding
// entries, but not for that of the new range. In the merge, the right shard has the large checkpoint.
func (f *fixture) startWaitingRangeChange(isMerge bool) <-chan error {
	f.setAvailableBytes(70 << 20)
	f.splitShard("1", 2)
	row, command := "a", &pb.Command{Effect: &pb.Command_Split{Split: &pb.SplitCommand{Row: []byte("a8"), RightShardId: 3}}}
	if isMerge {
		intent := &pb.MergeIntent{Left: f.getReplica("0").GetShard(), Right: f.getReplica("a").GetShard()}
		newStep := func(step pb.MergeCommand_Step) *pb.Command {
			return &pb.Command{Effect: &pb.Command_Merge{Merge: &pb.MergeCommand{Step: step, Intent: intent}}}
		}
		f.applyCommand("0", newStep(pb.MergeCommand_BEGIN))
		f.applyCommand("a", newStep(pb.MergeCommand_FREEZE))
		require.NoError(f.t, f.getReplica("a").WriteCheckpoint())
		row, command = "0", newStep(pb.MergeCommand_COMMIT)
	}
	isDiskFilled := make(chan struct{})
	fillDisk := sync.OnceFunc(func() {
		f.setAvailableBytes(insufficientCheckpointBytes)
		close(isDiskFilled)
	})
	f.injector.Store(new(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, catalogDirectory) {
			fillDisk()
		}
		return nil
	}))
	// After a failure, this lets the store stop.
	f.t.Cleanup(func() { f.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40}) })
	r := f.getReplica(row)
	applied := startCall(func() error { return r.Apply([]multiraft.Entry{newEntry(r, command)}) })
	<-isDiskFilled
	select {
	case err := <-applied:
		f.t.Fatalf("the range change returned %v without space for its checkpoint", err)
	case <-time.After(2 * time.Second):
	}
	ctx, cancel := context.WithTimeout(f.t.Context(), testTimeout)
	defer cancel()
	require.NoError(f.t, f.replicas.WithLifecycle(ctx.Done(), func() error { return nil }), "the range change holds the lifecycle lock")
	return applied
}

// Failure: a split or a merge waits for the space of its own checkpoint with the lifecycle lock.
func TestRangeChangeWaitsForCheckpointSpaceWithoutLifecycleLock(t *testing.T) {
	for row, isMerge := range map[string]bool{"a": false, "0": true} {
		t.Run(fmt.Sprintf("isMerge=%t/destruction", isMerge), func(t *testing.T) {
			f := startFixtureWithLargeCheckpoint(t)
			applied := f.startWaitingRangeChange(isMerge)
			r := f.getReplica(row)
			f.replicas.DestroyReplica(r, r.ID.Replica, nil, nil)
			require.ErrorIs(t, <-applied, multiraft.ErrStopped)
			require.Nil(t, f.getReplica(row))
			require.NoError(t, f.ctx.Err())
		})
		t.Run(fmt.Sprintf("isMerge=%t/completion", isMerge), func(t *testing.T) {
			f := startFixtureWithLargeCheckpoint(t)
			applied := f.startWaitingRangeChange(isMerge)
			// This holds the large checkpoint once.
			f.setAvailableBytes(20 << 20)
			require.NoError(t, <-applied)
			require.Greater(t, f.node.Disk.GetSpareBytes(diskspace.Replication), int64(14<<20), "the reservation is not released")
			f.setAvailableBytes(70 << 20)
			f.cyclePower()
			require.Equal(t, isMerge, f.getReplica("0") == f.getReplica("b"))
			require.Equal(t, isMerge, f.getReplica("a") == f.getReplica("b"))
			versions := f.listVersions("b")
			require.Regexp(t, "^b", versions[len(versions)-1])
		})
	}
}
