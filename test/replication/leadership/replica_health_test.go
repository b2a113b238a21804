package leadership

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func readStatus(f *fixture.Fixture) *admin.Status {
	cluster, err := admin.New(f.Client).GetStatus(f.Ctx)
	require.NoError(f.T, err)
	return cluster
}

func listStalledStores(cluster *admin.Status) (names []string) {
	for _, store := range cluster.Stores {
		if store.StallCause != "" {
			names = append(names, store.Name)
		}
	}
	return names
}

func requestMaintenance(f *fixture.Fixture, failureDomain string) error {
	_, err := routing.CallCoordinator(f.Ctx, f.Router, pb.CoordinatorClient.SetMaintenance, &pb.MaintenanceRequest{FailureDomain: failureDomain, DurationMs: time.Hour.Milliseconds()})
	return err
}

func hasEvent(f *fixture.Fixture, text string) bool {
	log, err := routing.CallCoordinator(f.Ctx, f.Router, pb.CoordinatorClient.ListEvents, &pb.ListEventsRequest{})
	require.NoError(f.T, err)
	return slices.ContainsFunc(log.Events, func(event *pb.Event) bool { return strings.Contains(event.Message, text) })
}

func TestStatusNamesStoresWhoseHungDisksStopCommits(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		faults := f.AttachDiskFaults(f.StoreNodes)
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[2])
		_, unblockFirst := faults[f.StoreNodes[0]].BlockOperations(fixture.IsSync)
		_, unblockSecond := faults[f.StoreNodes[1]].BlockOperations(fixture.IsSync)
		time.Sleep(time.Minute)
		cluster := readStatus(f)
		require.Equal(t, []string{f.StoreNodes[0].Name, f.StoreNodes[1].Name}, listStalledStores(cluster))
		require.False(t, cluster.Shards[0].Available)
		require.Greater(t, cluster.TimestampDelay, 40*time.Second)
		require.True(t, hasEvent(f, f.StoreNodes[1].Name+" is stalled: a write of"))

		unblockFirst()
		unblockSecond()
		time.Sleep(10 * time.Second)
		cluster = readStatus(f)
		require.Empty(t, listStalledStores(cluster))
		require.True(t, cluster.Shards[0].Available)
		require.Zero(t, cluster.TimestampDelay)
	})
}

func TestMaintenanceCountsOnlyReplicasThatCanCommit(t *testing.T) {
	for name, startFault := range map[string]func(*fixture.Fixture, *clustertest.Node) (endFault func()){
		"lag": func(f *fixture.Fixture, node *clustertest.Node) func() {
			return f.WithholdEntries(fixture.FirstShardID, node)
		},
		"hung disk": func(f *fixture.Fixture, node *clustertest.Node) func() {
			fault := f.AttachDiskFault(node)
			time.Sleep(5 * time.Second)
			_, unblock := fault.BlockOperations(fixture.IsSync)
			return unblock
		},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{})
				leader, impaired := f.StoreNodes[0], f.StoreNodes[2]
				f.TransferLeader(fixture.LeftRow, leader)
				endFault := startFault(f, impaired)
				f.Workload.CommitTransactions(3)
				time.Sleep(10 * time.Second)
				require.ErrorContains(t, requestMaintenance(f, leader.Name), "has no quorum")
				require.Equal(t, []string{impaired.Name}, listStalledStores(readStatus(f)))
				require.True(t, readStatus(f).Shards[0].Available)
				endFault()
				time.Sleep(5 * time.Second)
				require.NoError(t, requestMaintenance(f, leader.Name))
			})
		})
	}
}

// Failure: the window is approved, and ingest is refused once its store stops.
func TestMaintenanceKeepsQuorumWithDiskSpace(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		fillDisk := func(node *clustertest.Node) {
			node.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 100 << 20, TotalBytes: 1 << 40})
			time.Sleep(10 * time.Second)
		}
		fillDisk(f.StoreNodes[0])
		require.ErrorContains(t, requestMaintenance(f, f.StoreNodes[1].Name), "no quorum with disk space")
		require.NoError(t, requestMaintenance(f, f.StoreNodes[0].Name), "the full store may stop")
		_, err := routing.CallCoordinator(f.Ctx, f.Router, pb.CoordinatorClient.SetMaintenance, &pb.MaintenanceRequest{FailureDomain: f.StoreNodes[0].Name})
		require.NoError(t, err)

		fillDisk(f.StoreNodes[1])
		require.NoError(t, requestMaintenance(f, f.StoreNodes[1].Name), "writes are refused already, and enlarging the disk may need the window")
	})
}

func TestDrainDoesNotCountStoreWithStalledDisk(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 4})
		var voters []*clustertest.Node
		for _, node := range f.StoreNodes {
			if f.GetShard(fixture.LeftRow).Membership.FindNode(f.GetStoreID(node)) != nil {
				voters = append(voters, node)
			}
		}
		requestDrain := func() error {
			_, err := routing.CallCoordinator(f.Ctx, f.Router, pb.CoordinatorClient.RetireStore, &pb.RetireStoreRequest{Name: voters[0].Name})
			return err
		}
		fault := f.AttachDiskFault(voters[1])
		time.Sleep(5 * time.Second)
		_, unblock := fault.BlockOperations(fixture.IsSync)
		f.Workload.CommitTransactions(3)
		time.Sleep(time.Minute)
		err := requestDrain()
		unblock()
		require.ErrorContains(t, err, "would leave 2 live stores")
		time.Sleep(5 * time.Second)
		require.NoError(t, requestDrain())
	})
}

func TestRepeatedMaintenanceChecksTheQuorum(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		stopping, failing := f.StoreNodes[0], f.StoreNodes[1]
		require.NoError(t, requestMaintenance(f, stopping.Name))
		failing.Stop()
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, requestMaintenance(f, stopping.Name), "has no quorum")
		stopping.Stop()
		time.Sleep(5 * time.Second)
		require.NoError(t, requestMaintenance(f, stopping.Name), "the window of a stopped domain can be extended")
	})
}

func TestMaintenanceDoesNotCountLaggingCoordinator(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, FailureDomains: map[string]string{"coordinator-1": "coordinator-1", "coordinator-2": "coordinator-2", "coordinator-3": "coordinator-3"}})
		leader := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
		resumeEntries := f.WithholdEntries(fixture.CoordinatorGroupID, fixture.ExcludeNode(f.CoordinatorNodes, leader)[0])
		f.Workload.CommitTransactions(3)
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, requestMaintenance(f, leader.Name), "the coordinators have no quorum")
		resumeEntries()
		time.Sleep(5 * time.Second)
		require.NoError(t, requestMaintenance(f, leader.Name))
	})
}

func TestStatusNamesCoordinatorWithFullDisk(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		require.Empty(t, readStatus(f).Coordinators[0].DiskWarning)
		f.CoordinatorNodes[0].Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 20 << 20, TotalBytes: 1 << 40})
		time.Sleep(5 * time.Second)
		require.Contains(t, readStatus(f).Coordinators[0].DiskWarning, "the disk is full")
		require.True(t, hasEvent(f, "is disk_full"))
	})
}

func TestLeaderWithoutCoordinatorsIsReplaced(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		var cutNodeID atomic.Uint64
		// Only the heartbeats identify their sender, and they alone tell the coordinators of a cut.
		f := fixture.Start(t, clustertest.Options{}, grpc.WithChainUnaryInterceptor(
			func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
				if heartbeat, isHeartbeat := request.(*pb.HeartbeatRequest); isHeartbeat && heartbeat.Store.NodeId == cutNodeID.Load() {
					return status.Error(codes.Unavailable, "the coordinators are unreachable")
				}
				return invoke(ctx, method, request, reply, connection, options...)
			}))
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		cutNodeID.Store(f.GetStoreID(f.StoreNodes[0]))
		time.Sleep(10 * time.Second)
		require.NotEqual(t, f.StoreNodes[0].Name, f.FindLeader(fixture.FirstShardID, f.StoreNodes).Name)
		f.Workload.CommitTransactions(3)
	})
}

// Failure: the window is approved, although the stalled store is needed for the admission of writes.
func TestMaintenanceOfStalledZoneKeepsQuorumWithDiskSpace(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		full, lagging := f.StoreNodes[0], f.StoreNodes[1]
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[2])
		defer f.WithholdEntries(fixture.FirstShardID, lagging)()
		f.Workload.CommitTransactions(3)
		full.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 100 << 20, TotalBytes: 1 << 40})
		time.Sleep(10 * time.Second)
		require.Equal(t, []string{lagging.Name}, listStalledStores(readStatus(f)))
		require.ErrorContains(t, requestMaintenance(f, lagging.Name), "no quorum with disk space")
	})
}
