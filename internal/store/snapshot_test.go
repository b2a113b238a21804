package store

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/proto/pb"
)

// gRPC reports io.EOF to the sender of a stream that its receiver has ended.
func TestBrokenSnapshotStreamLeavesSenderRunning(t *testing.T) {
	f := startFixture(t)
	f.setCells(strings.Repeat("x", multiraft.SnapshotChunkBytes), "a")
	snapshot, err := f.getReplica("a").OpenSnapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	require.ErrorIs(t, snapshot.WriteChunks(func([]byte) error { return io.EOF }), io.EOF)
	require.NoError(t, f.ctx.Err())
}

func TestInterruptedSnapshotLeavesNoFile(t *testing.T) {
	f := startFixture(t)
	f.setCells(newIncompressibleValue(300<<10), "a", "b")
	snapshot, err := f.getReplica("a").OpenSnapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	sink, err := f.ReceiveSnapshot(&pb.SnapshotHeader{GroupId: 1, ToReplicaId: 1, State: snapshot.State})
	require.NoError(t, err)
	require.NoError(t, snapshot.WriteChunks(sink.WriteChunk))
	f.waitForFileCount(1)
	sink.Close()
	f.waitForFileCount(0)
}

func TestInstalledSnapshotIsDurableAndReplacesTheFiles(t *testing.T) {
	f := startFixture(t)
	f.setCells("old", "a")
	require.NoError(t, f.getReplica("a").writeCheckpoint())
	f.setCells("new", "a", "b")
	f.advanceSafePoint("a")
	f.createPendingState("c")
	snapshot, err := f.getReplica("a").OpenSnapshot()
	require.NoError(t, err)
	sink, err := f.ReceiveSnapshot(&pb.SnapshotHeader{GroupId: 1, ToReplicaId: 1, State: snapshot.State})
	require.NoError(t, err)
	require.NoError(t, snapshot.WriteChunks(sink.WriteChunk))
	snapshot.Close()
	require.NoError(t, sink.Install())
	sink.Close()
	f.waitForFileCount(1)
	require.Zero(t, f.directory.GetMemtableBytes())
	f.cyclePower()
	require.Equal(t, []string{"a=new", "b=new", "c=notified"}, f.listVersions("a"))
	f.requirePendingState("c")
}

// The log caught up during the transfer. The snapshot would take the replica back to
// before entries that the log may no longer have.
func TestSnapshotThatTheLogHasPassedIsNotInstalled(t *testing.T) {
	f := startFixture(t)
	sink, err := f.ReceiveSnapshot(&pb.SnapshotHeader{GroupId: 1, ToReplicaId: 1, State: pb.MustMarshal(f.getReplica("a").state.Load())})
	require.NoError(t, err)
	defer sink.Close()
	f.setCells("x", "a")
	require.NoError(t, f.getReplica("a").writeCheckpoint())
	require.NoError(t, sink.Install())
	require.Equal(t, []string{"a=x"}, f.listVersions("a"))
}
