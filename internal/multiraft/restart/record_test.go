package restart

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/recovery"
)

const recordDirectory = "record"

var (
	testID     = raftlog.ID{Group: 0, Replica: 1}
	testBounds = recovery.Bounds{Term: 5, Position: raftlog.Position{Term: 4, Index: 10}, LastIndex: 12}
)

// testNode has each log on a disk of its own, so that they can be rolled back apart.
type testNode struct {
	t         *testing.T
	memory    vfs.FS
	disks     [logKindCount]vfs.FS
	witnessed uint64
	record    *Record
	logs      [logKindCount]*raftlog.Log
}

// newTestNode returns a running node with one replica that has recovered.
func newTestNode(t *testing.T) *testNode {
	n := &testNode{t: t, memory: vfs.NewMem(), disks: [...]vfs.FS{vfs.NewMem(), vfs.NewMem()}}
	n.startProcess()
	require.NoError(t, n.record.PutBounds(testID, testBounds))
	return n
}

func (n *testNode) openFiles() (err error) {
	n.record, err = Open(n.memory, recordDirectory, slog.New(slog.DiscardHandler))
	require.NoError(n.t, err)
	for kind := RaftLog; kind < logKindCount && err == nil; kind++ {
		n.logs[kind], err = raftlog.Open(n.disks[kind], "log", raftlog.WithTailRecorder(n.record.TrackLog(kind)))
	}
	return err
}

func (n *testNode) startProcess() {
	require.NoError(n.t, n.openFiles())
	require.Nil(n.t, n.record.GetBounds(testID), "the claim is not resolved")
	require.NoError(n.t, n.record.ResolveClaim(n.witnessed))
	require.NoError(n.t, n.record.Register(func(incarnation uint64) (uint64, error) {
		n.witnessed = max(n.witnessed, incarnation)
		return n.witnessed, nil
	}))
}

// stopProcess ignores the errors of a disk that is failing.
func (n *testNode) stopProcess() {
	for kind, log := range n.logs {
		if n.logs[kind] = nil; log != nil {
			_ = log.Close()
		}
	}
	require.NoError(n.t, n.record.Close())
}

func (n *testNode) writeVote(kind LogKind, vote uint64) error {
	return n.logs[kind].Write([]raftlog.Update{{ID: testID, HardState: &raftlog.HardState{Term: 6, Vote: vote}}}, true)
}

func (n *testNode) copyDisks() (disks [logKindCount]vfs.FS) {
	for kind := range disks {
		disks[kind] = vfs.NewMem()
		_, err := vfs.Clone(n.disks[kind], disks[kind], "log", "log")
		require.NoError(n.t, err)
	}
	return disks
}

// runOnOtherMachine votes in a process that has no access to the record.
func (n *testNode) runOnOtherMachine(vote uint64) {
	memory := n.memory
	n.memory = vfs.NewMem()
	n.startProcess()
	require.NoError(n.t, n.writeVote(RaftLog, vote))
	n.stopProcess()
	n.memory = memory
}

func TestBoundsAreInheritedThroughRestarts(t *testing.T) {
	t.Parallel()
	n := newTestNode(t)
	removedID, newID := raftlog.ID{Group: 1, Replica: 1}, raftlog.ID{Group: 2, Replica: 1}
	for range 3 {
		require.NoError(t, errors.Join(n.record.PutBounds(removedID, testBounds), n.record.PutBounds(newID, recovery.Bounds{}), n.record.DeleteBounds(removedID)))
		require.NoError(t, errors.Join(n.writeVote(RaftLog, 2), n.writeVote(Catalog, 2)))
		n.stopProcess()
		n.startProcess()
		require.NoError(t, n.record.CheckProof())
		require.Equal(t, &testBounds, n.record.GetBounds(testID))
		require.Equal(t, &recovery.Bounds{}, n.record.GetBounds(newID))
		require.Nil(t, n.record.GetBounds(removedID))
	}
	info, err := n.memory.Stat(recordDirectory + "/" + recordFileName)
	require.NoError(t, err)
	require.EqualValues(t, (firstReplicaSlot+3)*slotBytes, info.Size(), "free slots are reused")
}

func TestProofFails(t *testing.T) {
	t.Parallel()
	rollBackLog := func(kind LogKind) func(*testNode) {
		return func(n *testNode) {
			disks := n.copyDisks()
			require.NoError(n.t, n.writeVote(kind, 2))
			n.stopProcess()
			n.disks[kind] = disks[kind]
		}
	}
	for name, test := range map[string]struct {
		// stopNode leaves the node as the next process finds it.
		stopNode      func(*testNode)
		expectedCause string
	}{
		"log lacks a vote": {rollBackLog(RaftLog), "the Raft log is not"},
		"catalog is old":   {rollBackLog(Catalog), "the catalog is not"},
		"log is deleted": {func(n *testNode) {
			n.stopProcess()
			n.disks[RaftLog] = vfs.NewMem()
		}, "the Raft log is not"},
		"machine has rebooted": {func(n *testNode) {
			n.stopProcess()
			n.memory = vfs.NewMem()
		}, "no record"},
		"copy has diverged at the same position": {func(n *testNode) {
			n.stopProcess()
			original, diverged := n.copyDisks(), n.disks
			n.runOnOtherMachine(2)
			n.disks = original
			n.startProcess()
			require.NoError(n.t, errors.Join(n.record.PutBounds(testID, testBounds), n.writeVote(RaftLog, 3)))
			n.stopProcess()
			n.disks = diverged
		}, "the Raft log is not"},
		"directory has run on another machine": {func(n *testNode) {
			n.stopProcess()
			n.runOnOtherMachine(2)
		}, "the Raft log is not"},
		"copy has run on another machine": {func(n *testNode) {
			n.stopProcess()
			original := n.copyDisks()
			n.runOnOtherMachine(2)
			n.disks = original
		}, "but the coordinators know incarnation"},
		"record is damaged": {func(n *testNode) {
			n.stopProcess()
			file, err := n.memory.OpenReadWrite(recordDirectory+"/"+recordFileName, vfs.WriteCategoryUnspecified)
			require.NoError(n.t, err)
			_, err = file.WriteAt([]byte{0}, int64(firstReplicaSlot*slotBytes+16))
			require.NoError(n.t, errors.Join(err, file.Close()))
		}, "no record"},
		"record could not be written": {func(n *testNode) {
			n.stopProcess()
			isFull := false
			n.memory = errorfs.Wrap(n.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFull && operation.Kind == errorfs.OpFileWriteAt {
					return syscall.ENOSPC
				}
				return nil
			}))
			n.startProcess()
			isFull = true
			rollBackLog(RaftLog)(n)
			isFull = false
		}, "no record"},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNode(t)
			test.stopNode(n)
			formerIncarnation := n.witnessed
			n.startProcess()
			require.ErrorContains(t, n.record.CheckProof(), test.expectedCause)
			require.Nil(t, n.record.GetBounds(testID))
			require.Greater(t, n.witnessed, formerIncarnation)

			// The directory is now the recorded one, but the replica has still not recovered.
			n.stopProcess()
			n.startProcess()
			require.NoError(t, n.record.CheckProof())
			require.Nil(t, n.record.GetBounds(testID))
		})
	}
}

// A process that is killed performs no further operation on its disk.
func TestProofSurvivesKillAtEachDiskOperation(t *testing.T) {
	t.Parallel()
	for operationCount, err := 0, error(syscall.EIO); err != nil; operationCount++ {
		n := newTestNode(t)
		n.stopProcess()
		disks, remainingCount := n.disks, operationCount
		for kind, disk := range disks {
			n.disks[kind] = errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
				if remainingCount--; remainingCount < 0 {
					return syscall.EIO
				}
				return nil
			}))
		}
		if err = n.openFiles(); err == nil {
			err = n.writeVote(RaftLog, 2)
		}
		n.stopProcess()
		n.disks = disks
		n.startProcess()
		require.Equal(t, &testBounds, n.record.GetBounds(testID), "killed after %d operations", operationCount)
	}
}

func TestSecondProcessOfNodeGetsNoRecord(t *testing.T) {
	t.Parallel()
	_, err := Open(newTestNode(t).memory, recordDirectory, slog.New(slog.DiscardHandler))
	require.ErrorIs(t, err, syscall.EAGAIN)
}
