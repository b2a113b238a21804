package store

import (
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

func (f *fixture) openSnapshot() *multiraft.Snapshot {
	snapshot, err := f.getReplica("a").OpenSnapshot()
	require.NoError(f.t, err)
	return snapshot
}

func (f *fixture) offerSnapshot(snapshot *multiraft.Snapshot) (multiraft.SnapshotSink, error) {
	return f.ReceiveSnapshot(&pb.SnapshotHeader{GroupId: 1, ToReplicaId: 1, State: snapshot.State})
}

// transferSnapshot sends the first shard to its own store, which has all its files. It calls
// intercept before each chunk.
func (f *fixture) transferSnapshot(intercept func(chunk []byte) error) error {
	snapshot := f.openSnapshot()
	defer snapshot.Close()
	sink, err := f.offerSnapshot(snapshot)
	require.NoError(f.t, err)
	defer sink.Close()
	send := func(chunk []byte) error {
		if err := intercept(chunk); err != nil {
			return err
		}
		return sink.WriteChunk(chunk)
	}
	if _, err = snapshot.AwaitBulk(skipBulk); err == nil {
		err = snapshot.WriteChunks(send)
	}
	if err != nil {
		return err
	}
	return sink.Install()
}

func skipBulk() error { return nil }

func passChunk([]byte) error { return nil }

// failAfterChunks reports io.EOF, as gRPC does to the sender of a stream that its receiver has ended.
func failAfterChunks(chunkCount int) func([]byte) error {
	return func([]byte) error {
		if chunkCount--; chunkCount < 0 {
			return io.EOF
		}
		return nil
	}
}

// writeFiles flushes a file with one value of byteCount for each row.
func (f *fixture) writeFiles(byteCount int, rows ...string) {
	for _, row := range rows {
		f.setCells(newIncompressibleValue(byteCount), row)
		require.NoError(f.t, f.getReplica(row).WriteCheckpoint())
	}
}

func TestBrokenSnapshotStreamLeavesSenderRunning(t *testing.T) {
	f := startFixture(t)
	f.writeFiles(10_000, "a", "b", "c")
	f.setCells("x", "d")
	expected := f.listVersions("a")
	require.ErrorIs(t, f.transferSnapshot(failAfterChunks(2)), io.EOF)
	require.NoError(t, f.ctx.Err())
	require.NoError(t, f.transferSnapshot(passChunk))
	f.waitForFileCount(4)
	require.Equal(t, expected, f.listVersions("a"))
}

func TestInterruptedSnapshotLeavesNoFileOnceItExpires(t *testing.T) {
	f := startFixture(t)
	f.writeFiles(100, "a")
	f.setCells(newIncompressibleValue(multiraft.SnapshotChunkBytes/2), "b", "c", "d")
	chunkCount := 0
	for ; f.transferSnapshot(failAfterChunks(chunkCount)) != nil; chunkCount++ {
		require.NoError(t, f.ctx.Err())
		f.snapshots.DiscardIdleTransfers(0)
		f.waitForFileCount(1)
	}
	require.Greater(t, chunkCount, 3)
}

func TestPowerLossAtEachStepOfTransferLeavesOldOrNewReplica(t *testing.T) {
	f := startFixture(t)
	f.writeFiles(10, "a", "b")
	oldVersions := f.listVersions("a")
	f.createPendingState("c")
	newVersions := f.listVersions("a")
	var mutex sync.Mutex
	var disks []*vfs.MemFS
	f.injector.Store(new(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			disks = append(disks, f.disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))
	require.NoError(t, f.transferSnapshot(passChunk))
	f.stopStore()
	f.injector.Store(nil)
	newCount := 0
	for _, f.disk = range disks {
		f.startStore()
		versions := f.listVersions("a")
		if len(versions) == len(newVersions) {
			require.Equal(t, newVersions, versions)
			f.requirePendingState("c")
			newCount++
		} else {
			require.Equal(t, oldVersions, versions)
			require.Zero(t, newCount)
		}
		f.snapshots.DiscardIdleTransfers(0)
		f.waitForFileCount(len(versions))
		f.stopStore()
	}
	require.True(t, newCount > 0 && newCount < len(disks), "%d of %d disks have the snapshot", newCount, len(disks))
}

// The bulk has a cell and a delta of which the source later keeps no trace: neither the
// tombstone, nor a rollup of the zero sum.
func TestCollectionBetweenAttemptsOfTransferRevivesNothing(t *testing.T) {
	f := startFixture(t)
	addToCounter := func(delta int64) {
		f.applyCommand("b", f.newCommit("b", rowcodec.OperationAdd, string(rowcodec.Vector{delta}.AppendEncoded(nil))))
	}
	addToCounter(5)
	f.writeFiles(10, "a")
	require.ErrorIs(t, f.transferSnapshot(failAfterChunks(2)), io.EOF)
	addToCounter(-5)
	f.applyCommand("a", f.newCommit("a", rowcodec.OperationDelete, ""))
	f.setCells("collected", "c")
	f.advanceSafePoint("a")
	lateCommit := f.newCommit("d", rowcodec.OperationSet, "late")
	f.setCells("flushed", "e")
	require.NoError(t, collectGarbage(f.getReplica("a")))
	f.applyCommand("d", lateCommit)
	require.NoError(t, f.transferSnapshot(passChunk))
	f.cyclePower()
	require.Equal(t, []string{"c=collected", "d=late", "e=flushed"}, f.listVersions("a"))
}

// receiveLargeRunList receives a snapshot that has state and a third voter, and needs an unknown file of 1 MiB.
func (f *fixture) receiveLargeRunList(state *pb.ShardState) error {
	state = state.CloneVT()
	state.Shard.Membership.Members = append(state.Shard.Membership.Members, &pb.Member{NodeId: f.node.GetID() + 2, ReplicaId: 3})
	// Both peers have the snapshot's entries.
	f.replicas.DescribePeers = func(shard *pb.ShardDescriptor) map[uint64][]*pb.ReplicaDescription {
		replicasByNodeID := map[uint64][]*pb.ReplicaDescription{}
		for _, member := range shard.Membership.Members {
			if member.NodeId != f.node.GetID() {
				replicasByNodeID[member.NodeId] = []*pb.ReplicaDescription{{State: state, LastTerm: math.MaxUint64}}
			}
		}
		return replicasByNodeID
	}
	sink, err := f.offerSnapshot(&multiraft.Snapshot{State: pb.MustMarshal(state)})
	require.NoError(f.t, err)
	defer sink.Close()
	list := pb.MustMarshal(&pb.RunList{Files: []*pb.RunFile{{Id: []byte("unknown"), DiskBytes: 1 << 20}}})
	require.NoError(f.t, sink.WriteChunk(pb.MustMarshal(&pb.ShardChunk{Content: &pb.ShardChunk_RunList{RunList: list}})))
	return sink.WriteChunk(pb.MustMarshal(&pb.ShardChunk{Content: &pb.ShardChunk_Checkpoint{Checkpoint: &pb.TransferCheckpoint{State: state}}}))
}

func TestLaggingCopyIsDestroyedOnlyIfThatMakesRoomForItsSnapshot(t *testing.T) {
	f := startFixture(t)
	loggedState := f.getReplica("a").GetState()
	f.writeFiles(1<<20, "a")
	// A voter's snapshot leaves 8 MiB.
	f.setAvailableBytes(8<<20 + 1000)
	require.ErrorIs(t, f.receiveLargeRunList(loggedState), diskspace.ErrNoSpace)
	for _, availableBytes := range []int64{7 << 20, 8<<20 + 1000} {
		require.NotNil(t, f.getReplica("a"))
		f.setAvailableBytes(availableBytes)
		require.ErrorIs(t, f.receiveLargeRunList(f.getReplica("a").GetState()), diskspace.ErrNoSpace)
	}
	require.Nil(t, f.getReplica("a"))
	require.False(t, f.IsRemoved(raftlog.ID{Group: 1, Replica: 1}))
}

func TestInstalledSnapshotIsDurableAndReplacesTheFiles(t *testing.T) {
	f := startFixture(t)
	f.setCells("old", "a")
	require.NoError(t, f.getReplica("a").WriteCheckpoint())
	f.setCells("new", "a", "b")
	f.createPendingState("c")
	require.NoError(t, f.transferSnapshot(passChunk))
	f.waitForFileCount(2)
	require.Zero(t, f.engine.Directory.GetMemtableBytes())
	f.cyclePower()
	require.Equal(t, []string{"a=new", "a=old", "b=new", "c=notified"}, f.listVersions("a"))
	f.requirePendingState("c")
}

// The log caught up during the transfer. The snapshot would take the replica back to
// before entries that the log may no longer have.
func TestSnapshotThatTheLogHasPassedIsNotInstalled(t *testing.T) {
	f := startFixture(t)
	snapshot := f.openSnapshot()
	defer snapshot.Close()
	sink, err := f.offerSnapshot(snapshot)
	require.NoError(t, err)
	defer sink.Close()
	_, err = snapshot.AwaitBulk(skipBulk)
	require.NoError(t, err)
	require.NoError(t, snapshot.WriteChunks(sink.WriteChunk))
	f.setCells("x", "a")
	require.NoError(t, f.getReplica("a").WriteCheckpoint())
	require.NoError(t, sink.Install())
	require.Equal(t, []string{"a=x"}, f.listVersions("a"))
}

// Failure: the list of runs is one chunk, which exceeds a message if the keys are long.
func TestRunListOfLongKeysIsSentInParts(t *testing.T) {
	const rowCount = 400
	f := startFixture(t)
	f.splitBytes = 16 << 10
	f.cyclePower()
	rows := make([]string, rowCount)
	for index := range rows {
		rows[index] = fmt.Sprintf("a%015000d", index)
	}
	for batch := range slices.Chunk(rows, 20) {
		f.setCells(newIncompressibleValue(16<<10), batch...)
		require.NoError(t, f.getReplica("a").WriteCheckpoint())
	}
	require.NoError(t, collectGarbage(f.getReplica("a")))
	require.Greater(t, storage.EncodeRuns(f.engine.Catalog.GetRuns(1).BuildManifest()).SizeVT(), 2*multiraft.SnapshotChunkBytes)

	require.NoError(t, f.transferSnapshot(func(data []byte) error {
		require.Less(t, len(data), 2*multiraft.SnapshotChunkBytes)
		return nil
	}))
	require.Len(t, f.listVersions("a"), rowCount)
}
