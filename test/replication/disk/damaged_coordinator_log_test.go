package disk

import (
	"bytes"
	"fmt"
	"io/fs"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/base/nonce"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

const markerEventKind = "marker"

func commitEvent(f *fixture.Fixture, kind, message string) {
	f.T.Helper()
	event := &pb.Event{Id: nonce.New(), TimeMs: time.Now().UnixMilli(), Kind: kind, Message: message}
	_, err := routing.CallCoordinator(f.NewDeadline(time.Minute), f.Router, pb.CoordinatorClient.RecordEvent, event)
	require.NoError(f.T, err)
}

// startWithMarkerEvent returns once the log of each coordinator has an entry with markerValue, and a later one.
func startWithMarkerEvent(t *testing.T, coordinatorCount int) *fixture.Fixture {
	f := fixture.Start(t, clustertest.Options{CoordinatorCount: coordinatorCount, StoreCount: 1})
	if coordinatorCount > 1 {
		f.WaitForCoordinatorRecovery()
	}
	f.Workload.CommitTransactions(5)
	commitEvent(f, markerEventKind, markerValue)
	commitEvent(f, "later", "")
	time.Sleep(5 * time.Second)
	return f
}

// requireRecoveredCoordinator requires that the group commits and has the marker event while every
// quorum includes recovered.
func requireRecoveredCoordinator(f *fixture.Fixture, recovered *clustertest.Node) {
	f.T.Helper()
	time.Sleep(30 * time.Second)
	require.False(f.T, recovered.HasExited())
	for _, path := range []string{"/data/VERIFY_LOG", fixture.LostWritesPath} {
		_, err := recovered.Disk.Stat(path)
		require.ErrorIs(f.T, err, fs.ErrNotExist, path)
	}
	f.CoordinatorNodes[(slices.Index(f.CoordinatorNodes, recovered)+1)%len(f.CoordinatorNodes)].Stop()
	commitEvent(f, "later", "")
	log, err := routing.CallCoordinator(f.NewDeadline(time.Minute), f.Router, pb.CoordinatorClient.ListEvents, &pb.ListEventsRequest{Kind: markerEventKind})
	require.NoError(f.T, err)
	require.Len(f.T, log.Events, 1)
	require.Equal(f.T, markerValue, log.Events[0].Message)
	f.Workload.CommitTransactions(5)
	f.Workload.VerifyData()
}

func TestCoordinatorStartsWithDamagedLog(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3})
		coordinator := f.CoordinatorNodes[2]
		f.Workload.CommitTransactions(5)
		coordinator.Stop()
		path := slices.Max(fixture.ListFiles(t, coordinator.Disk, fixture.LogDirectory, ".log"))
		fixture.OverwriteFile(t, coordinator.Disk, path, len(bytes.TrimRight(fixture.ReadFile(t, coordinator.Disk, path), "\x00"))/2, []byte("damage"))
		coordinator.Start()
		time.Sleep(30 * time.Second)
		f.Workload.VerifyData()
		require.False(t, coordinator.HasExited())
	})
}

// One of the indexes is that of the leader.
func TestCoordinatorWithDamagedLogRejoinsQuorum(t *testing.T) {
	for _, test := range []struct{ coordinatorCount, index int }{{3, 0}, {3, 1}, {3, 2}, {4, 0}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startWithMarkerEvent(t, test.coordinatorCount)
				coordinator := f.CoordinatorNodes[test.index]
				coordinator.Kill()
				damageLogEntry(t, coordinator)
				coordinator.Start()
				requireRecoveredCoordinator(f, coordinator)
			})
		})
	}
}

func TestDamagedCoordinatorLogIsKeptWhilePeerIsDown(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startWithMarkerEvent(t, 3)
		peer, coordinator := f.CoordinatorNodes[1], f.CoordinatorNodes[2]
		fixture.StopNodes([]*clustertest.Node{peer, coordinator})
		damageLogEntry(t, coordinator)
		requireExitWithUnchangedLog(f, coordinator)
		fixture.StartNodes([]*clustertest.Node{peer, coordinator})
		requireRecoveredCoordinator(f, coordinator)
	})
}

func TestDamagedCoordinatorLogsOfMajorityAreKept(t *testing.T) {
	for _, coordinatorCount := range []int{1, 3} {
		t.Run(fmt.Sprint("coordinatorCount=", coordinatorCount), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startWithMarkerEvent(t, coordinatorCount)
				majority := f.CoordinatorNodes[coordinatorCount/2:]
				fixture.StopNodes(majority)
				for _, coordinator := range majority {
					damageLogEntry(t, coordinator)
				}
				requireExitWithUnchangedLog(f, majority...)
			})
		})
	}
}

// The damaged log has the last copy of the marker event, and a majority runs.
func TestDamagedCoordinatorLogIsKeptIfPeersAreOnOldDisks(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.WaitForCoordinatorRecovery()
		peers, coordinator := f.CoordinatorNodes[:2], f.CoordinatorNodes[2]
		oldDisks := []*vfs.MemFS{peers[0].CopyDisk(), peers[1].CopyDisk()}
		commitEvent(f, markerEventKind, markerValue)
		time.Sleep(5 * time.Second)
		fixture.StopNodes(f.CoordinatorNodes)
		for index, peer := range peers {
			peer.Disk, peer.Memory = oldDisks[index], vfs.NewMem()
			peer.Start()
		}
		damageLogEntry(t, coordinator)
		requireExitWithUnchangedLog(f, coordinator)
	})
}

// An empty coordinator that is started without its list commits, but not in this group.
func TestDamagedCoordinatorLogIsKeptIfOnlyAnotherClusterCommits(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startWithMarkerEvent(t, 3)
		nodes := f.CoordinatorNodes
		fixture.StopNodes(slices.Concat(nodes, f.StoreNodes))
		f.CoordinatorNodes = nodes[:1]
		nodes[0].Disk, nodes[0].Memory = vfs.NewCrashableMem(), vfs.NewMem()
		nodes[0].Start()
		time.Sleep(10 * time.Second)
		// The node reads the list in its own goroutine.
		synctest.Wait()
		f.CoordinatorNodes = nodes
		damageLogEntry(t, nodes[2])
		requireExitWithUnchangedLog(f, nodes[2])
	})
}

// The opening of a log reads only its last few segments, so the replica finds the damage.
func TestCoordinatorLogWithDamageInOldSegmentIsReplacedAtNextStart(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startWithMarkerEvent(t, 3)
		for range 800 {
			commitEvent(f, "later", fixture.NewIncompressibleValue(15<<10))
		}
		coordinator := f.CoordinatorNodes[2]
		coordinator.Kill()
		damageLogEntry(t, coordinator)
		coordinator.Start()
		time.Sleep(30 * time.Second)
		err := f.WaitForExit(coordinator)
		require.ErrorIs(t, err, raftlog.ErrCorrupted)
		require.NotContains(t, err.Error(), "open the Raft log")
		coordinator.Start()
		requireRecoveredCoordinator(f, coordinator)
	})
}

// Rebooted peers commit nothing without the damaged coordinators, as in TestDamagedCoordinatorLogIsKeptIfPeersAreOnOldDisks.
func TestDamagedCoordinatorNamesWorkingRemedyAfterRebootOfGroup(t *testing.T) {
	for _, coordinatorCount := range []int{3, 5} {
		t.Run(fmt.Sprint("coordinatorCount=", coordinatorCount), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startWithMarkerEvent(t, coordinatorCount)
				minority, majority := f.CoordinatorNodes[:coordinatorCount/2], f.CoordinatorNodes[coordinatorCount/2:]
				fixture.StopNodes(f.CoordinatorNodes)
				for _, coordinator := range f.CoordinatorNodes {
					coordinator.Memory = vfs.NewMem()
				}
				for _, coordinator := range minority {
					damageLogEntry(t, coordinator)
				}
				fixture.StartNodes(slices.Concat(majority, minority))
				time.Sleep(30 * time.Second)
				for _, coordinator := range minority {
					require.ErrorContains(t, f.WaitForExit(coordinator), "move this data directory aside and start with an empty one")
					coordinator.Disk = vfs.NewCrashableMem()
					coordinator.Start()
				}
				requireRecoveredCoordinator(f, minority[len(minority)-1])
			})
		})
	}
}
