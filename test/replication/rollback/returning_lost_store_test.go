package rollback

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// commitAfterCopies returns copies of the disks of rolledBack. They precede a commit and several Raft terms.
func commitAfterCopies(f *fixture.Fixture, rolledBack []*clustertest.Node) (disks []*vfs.MemFS) {
	f.WaitForVoters(f.StoreNodes...)
	f.SetCell(fixture.LeftRow, "copied")
	for _, store := range rolledBack {
		disks = append(disks, f.CopyCurrentDisk(store))
	}
	for _, store := range slices.Repeat(f.StoreNodes, 3) {
		f.TransferLeader(fixture.LeftRow, store)
		f.SetCell(fixture.LeftRow, "lost")
	}
	f.Workload.VerifyReplicas()
	return disks
}

// acceptLossOfCopies restarts stores on disks, and continues without lost.
func acceptLossOfCopies(f *fixture.Fixture, stores []*clustertest.Node, disks []*vfs.MemFS, lost *clustertest.Node) {
	restartWithAcceptedLoss(f, stores, disks)
	f.DeclareLost(lost)
}

func restartWithAcceptedLoss(f *fixture.Fixture, stores []*clustertest.Node, disks []*vfs.MemFS) {
	fixture.StopNodes(stores)
	for index, store := range stores {
		file, err := disks[index].Create(fixture.LostWritesPath+".accepted", vfs.WriteCategoryUnspecified)
		require.NoError(f.T, err)
		require.NoError(f.T, file.Close())
		fixture.RestartWithDisk(store, disks[index])
	}
}

func commitInNewHistory(f *fixture.Fixture) {
	f.AdvanceTime(10 * time.Second)
	f.ConnectClients()
	require.Equal(f.T, "copied", f.GetCell(fixture.LeftRow))
	f.SetCell(fixture.LeftRow, "confirmed")
}

func requireFencedStore(f *fixture.Fixture, store *clustertest.Node) {
	f.T.Helper()
	f.AdvanceTime(10 * time.Second)
	require.True(f.T, store.HasExited())
	require.ErrorContains(f.T, store.WaitForExit(), "start it with an empty data directory")
	require.Equal(f.T, "confirmed", f.GetCell(fixture.LeftRow))
	fixture.RestartWithDisk(store, vfs.NewMem())
	f.AddVoter(store)
	f.TransferLeader(fixture.LeftRow, store)
	require.Equal(f.T, "confirmed", f.GetCell(fixture.LeftRow))
}

// Failure: the returning store is a voter whose committed entries differ from those of the new history.
func TestLostStoreIsFencedByAcceptedLoss(t *testing.T) {
	t.Parallel()
	for name, rebuildsCoordinators := range map[string]bool{"same_coordinators": false, "rebuilt_coordinators": true} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{})
				rolledBack, lost := f.StoreNodes[:2], f.StoreNodes[2]
				disks := commitAfterCopies(f, rolledBack)
				fixture.StopNodes(f.StoreNodes)
				if rebuildsCoordinators {
					f.RebuildStoreCount = len(rolledBack)
					f.RebuildCoordinators()
				}
				acceptLossOfCopies(f, rolledBack, disks, lost)
				commitInNewHistory(f)
				lost.Start()
				requireFencedStore(f, lost)
			})
		})
	}
}

// Failure: as above. No node can tell that the two stores are old copies, so no loss is accepted.
func TestLostStoreIsFencedByRebuild(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		rolledBack, lost := f.StoreNodes[:2], f.StoreNodes[2]
		disks := commitAfterCopies(f, rolledBack)
		fixture.StopNodes(f.StoreNodes)
		f.RebuildStoreCount = len(rolledBack)
		f.RebuildCoordinators()
		for index, store := range rolledBack {
			fixture.RestartWithDisk(store, disks[index])
		}
		f.DeclareLost(lost)
		commitInNewHistory(f)
		lost.Start()
		requireFencedStore(f, lost)
	})
}

// Failure: the store, which has not learned of its fence, wins an election with its later term.
func TestFencedStoreThatReachesOnlyItsPeersJoinsNoShard(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		rolledBack, lost := f.StoreNodes[:2], f.StoreNodes[2]
		disks := commitAfterCopies(f, rolledBack)
		resumeRaft := f.AddFilter(func(m fixture.Message) bool { return m.InvolvesNode(lost.Name) })
		resumeCalls := f.AddFilter(func(m fixture.Message) bool { return m.InvolvesNode(lost.Name) && m.Raft == nil })
		acceptLossOfCopies(f, rolledBack, disks, lost)
		commitInNewHistory(f)
		resumeRaft()
		f.AdvanceTime(10 * time.Second)
		require.False(t, lost.HasExited())
		require.NoError(t, f.ReadWithTimeout(fixture.LeftRow, 10*time.Second))
		require.Equal(t, "confirmed", f.GetCell(fixture.LeftRow))
		resumeCalls()
		requireFencedStore(f, lost)
	})
}

// addLaterStores returns copies of the three stores' disks, and two stores that have since replaced the first two voters.
func addLaterStores(f *fixture.Fixture) (disks []*vfs.MemFS, laterStores []*clustertest.Node) {
	disks = commitAfterCopies(f, f.StoreNodes)
	for _, replaced := range f.StoreNodes[:2] {
		store := f.AddStore()
		f.MoveReplica(fixture.LeftRow, replaced, store)
		f.TransferLeader(fixture.LeftRow, store)
		f.SetCell(fixture.LeftRow, "lost")
		laterStores = append(laterStores, store)
	}
	f.AdvanceTime(2 * time.Second)
	return disks, laterStores
}

// rebuildFromCopies restarts the first stores on disks, rebuilds the coordinators from them alone, and commits.
func rebuildFromCopies(f *fixture.Fixture, disks []*vfs.MemFS) {
	fixture.StopNodes(f.StoreNodes[:len(disks)])
	f.RebuildStoreCount = len(disks)
	f.RebuildCoordinators()
	for index, disk := range disks {
		fixture.RestartWithDisk(f.StoreNodes[index], disk)
	}
	commitInNewHistory(f)
}

// Failure: no copy names the later stores, so the rebuild fences none, and they return with the former history.
func TestUnnamedStoresAreFencedAfterRebuild(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		disks, laterStores := addLaterStores(f)
		fixture.StopNodes(laterStores)
		rebuildFromCopies(f, disks)
		for _, store := range laterStores {
			store.Start()
			requireFencedStore(f, store)
		}
	})
}

// Failure: the second rebuild admits the store, whose shard descriptor has the greater membership version.
func TestFenceOfUnnamedStoreOutlastsCoordinators(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		disks, laterStores := addLaterStores(f)
		fixture.StopNodes(laterStores)
		rebuildFromCopies(f, disks)
		fixture.StartNodes(laterStores)
		f.AdvanceTime(10 * time.Second)
		for _, store := range laterStores {
			require.True(t, store.HasExited())
			require.Error(t, store.WaitForExit())
		}
		fixture.StopNodes(f.StoreNodes)
		f.RebuildStoreCount = len(disks)
		f.RebuildCoordinators()
		fixture.StartNodes(f.StoreNodes[:len(disks)])
		f.AllocateTimestamp()
		laterStores[0].Start()
		f.ConnectClients()
		requireFencedStore(f, laterStores[0])
	})
}

// Failure: the later stores are a quorum of the former membership, and their leader replicates to the third voter.
func TestUnnamedStoresThatReachOnlyTheirPeersJoinNoShard(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		disks, laterStores := addLaterStores(f)
		isLater := func(name string) bool { return name == laterStores[0].Name || name == laterStores[1].Name }
		resumeRaft := f.AddFilter(func(m fixture.Message) bool { return isLater(m.From) != isLater(m.To) })
		resumeCalls := f.AddFilter(func(m fixture.Message) bool { return isLater(m.From) != isLater(m.To) && m.Raft == nil })
		rebuildFromCopies(f, disks)
		voteCount := f.CountMessages(func(m fixture.Message) bool { return !isLater(m.From) && m.HasType(raftpb.MsgPreVote, raftpb.MsgVote) })
		resumeRaft()
		f.AdvanceTime(10 * time.Second)
		require.Zero(t, voteCount.Load())
		require.False(t, f.StoreNodes[2].HasExited())
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[2])
		require.Equal(t, "confirmed", f.GetCell(fixture.LeftRow))
		resumeCalls()
		for _, store := range laterStores {
			require.ErrorContains(t, f.WaitForExit(store), "start it with an empty data directory")
		}
	})
}

// Failure: the returning store reports the fences of the former history, which bar the stores of the new one.
func TestUnnamedStoreFencesNoOtherStore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		disks := commitAfterCopies(f, f.StoreNodes)
		store := f.AddStore()
		f.MoveReplica(fixture.LeftRow, f.StoreNodes[0], store)
		f.LoseStores(f.StoreNodes[1:3]...)
		store.Stop()
		rebuildFromCopies(f, disks)
		// The coordinators have a record of the store at its second start.
		store.Start()
		f.AdvanceTime(10 * time.Second)
		require.True(t, store.HasExited())
		require.Error(t, store.WaitForExit())
		store.Start()
		requireFencedStore(f, store)
	})
}
