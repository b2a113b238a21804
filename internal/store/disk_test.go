package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/proto/pb"
)

// setAvailableBytes takes values under 384 MiB, for which the reserve is 128 MiB.
func (f *fixture) setAvailableBytes(byteCount int64) {
	f.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: uint64(byteCount), TotalBytes: 1 << 40})
	f.waitUntil("the budget has the free space", func() bool {
		return f.node.Disk.GetAvailableBytes() == byteCount && f.node.Disk.GetNominalReserveBytes() == 128<<20
	})
}

func TestCompactionWithoutSpaceIsDiscardedAndDoesNotStopTheStore(t *testing.T) {
	f := startFixture(t)
	f.setCells("old", "a")
	f.setCells("new", "a")
	f.advanceSafePoint("a")
	f.setAvailableBytes(20 << 20)
	require.ErrorIs(t, f.engine.CheckError(collectGarbage(f.getReplica("a"))), diskspace.ErrNoSpace)
	require.NoError(t, f.ctx.Err())
	f.waitForFileCount(1)

	f.setAvailableBytes(70 << 20)
	require.NoError(t, collectGarbage(f.getReplica("a")))
	require.Equal(t, []string{"a=new"}, f.listVersions("a"))
}

func TestCompactionOfSharedFilesLeavesSpaceForAcceptedWork(t *testing.T) {
	f := startFixture(t)
	f.setCells("x", "a", "n")
	f.splitShard("m", 2)
	f.advanceSafePoint("a")
	f.setAvailableBytes(60 << 20)
	require.ErrorIs(t, collectGarbage(f.getReplica("a")), diskspace.ErrNoSpace)
	f.setAvailableBytes(70 << 20)
	require.NoError(t, collectGarbage(f.getReplica("a")))
}

// Deleting replicas is how a full store gains space.
func TestFlushThatWaitsForSpaceDoesNotBlockDestruction(t *testing.T) {
	f := startFixture(t)
	f.setCells("x", "a")
	f.setAvailableBytes(6 << 20)
	r, result := f.getReplica("a"), make(chan error, 1)
	go func() { result <- r.WriteCheckpoint() }()
	f.waitUntil("the flush has begun", func() bool { return r.Storage.Tree.GetStatus().ActiveBytes == 0 })
	f.replicas.DestroyReplica(r, r.ID.Replica, nil, nil)
	require.Error(t, f.engine.CheckError(<-result))
	require.NoError(t, f.ctx.Err())
	require.Nil(t, f.getReplica("a"))
}

func TestExhaustedStoreLeadsOnlyIfAQuorumIsExhausted(t *testing.T) {
	f := startFixture(t)
	f.setAvailableBytes(40 << 20)
	require.ErrorContains(t, f.checkLeadershipOffer([]byte("a"), 0), "disk is full")
	f.admission.SetDiskQuota(&pb.DiskQuota{LimitingDisk: f.admission.GetDiskStatus()})
	require.NotContains(t, fmt.Sprint(f.checkLeadershipOffer([]byte("a"), 0)), "disk is full")
	f.setAvailableBytes(20 << 20)
	require.ErrorContains(t, f.checkLeadershipOffer([]byte("a"), 0), "disk is full")
}
