package rollback

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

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
	fixture.StopNodes(stores)
	for index, store := range stores {
		file, err := disks[index].Create(fixture.LostWritesPath+".accepted", vfs.WriteCategoryUnspecified)
		require.NoError(f.T, err)
		require.NoError(f.T, file.Close())
		fixture.RestartWithDisk(store, disks[index])
	}
	f.DeclareLost(lost)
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
