package rollback

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/knownbug"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the rebuild defers the stores that remember the drain, so it has no minimum limit when the original
// reports. The replica is isolated, since the damage depends on the elections.
func TestOriginalDirectoryIsRefusedByRebuildWithDrainedStore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		disks, store := commitAfterCopies(f, f.StoreNodes), f.StoreNodes[2]
		original := f.CopyCurrentDisk(store)
		restartWithAcceptedLoss(f, f.StoreNodes, disks)
		commitInNewHistory(f)
		drained := f.AddStore()
		f.GetStoreID(drained)
		require.NoError(t, admin.New(f.Client).Drain(f.Ctx, drained.Name))
		f.AdvanceTime(10 * time.Second)
		stopAndRebuild(f, len(f.StoreNodes))
		f.IsolateReplica(fixture.FirstShardID, store.Name)
		fixture.StartNodes(fixture.ExcludeNode(f.StoreNodes, store))
		f.AdvanceTime(10 * time.Second)
		fixture.RestartWithDisk(store, original)
		f.AdvanceTime(10 * time.Second)
		hasExited := store.HasExited()
		if hasExited {
			require.ErrorContains(t, store.WaitForExit(), "precedes an accepted loss")
		}
		knownbug.ExpectFailure(t, "original-directory-returns-after-copy-has-run", func(t require.TestingT) {
			require.True(t, hasExited, "the store runs with commits whose loss was accepted")
		})
	})
}

// Failure: one store's report of lost writes gives every store a minimum limit, although no loss is accepted.
func TestOldDiskCatchesUpAfterRebuildWithLostWrites(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		first, second := f.StoreNodes[0], f.StoreNodes[1]
		disks := commitAfterCopies(f, f.StoreNodes[:2])
		f.AdvanceTime(2 * timestampLimitStep)
		// The first store is a holder of the last commit.
		second.Stop()
		f.SetCell(fixture.LeftRow, "confirmed")

		// Without its peers, the first store keeps LOST_WRITES until the rebuild.
		fixture.StopNodes(f.StoreNodes)
		fixture.RestartWithDisk(first, disks[0])
		f.WaitUntil("the first store has LOST_WRITES", func() bool {
			_, err := first.Disk.Stat(fixture.LostWritesPath)
			return err == nil
		})
		stopAndRebuild(f, len(f.StoreNodes))
		first.Start()
		f.AdvanceTime(10 * time.Second)
		fixture.StartNodes(f.StoreNodes[1:])
		requireCurrentHistory(f, f.StoreNodes, nil)

		fixture.RestartWithDisk(second, disks[1])
		f.AdvanceTime(10 * time.Second)
		var exitError error
		if second.HasExited() {
			exitError = second.WaitForExit()
			require.ErrorContains(t, exitError, "precedes an accepted loss")
		}
		knownbug.ExpectFailure(t, "rebuild-refuses-old-disk-without-accepted-loss", func(t require.TestingT) {
			require.NoError(t, exitError)
		})
	})
}

// Failure: RegisterShards checks only the sender's node ID, which a paused original shares with its copy.
func TestCoordinatorsRefuseShardRegistrationOfPausedOriginal(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		var senderNodeID atomic.Uint64
		var delayed atomic.Pointer[pb.RegisteredShards]
		f := fixture.Start(t, clustertest.Options{}, grpc.WithChainUnaryInterceptor(func(
			ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
		) error {
			if shards, _ := request.(*pb.RegisteredShards); shards != nil && shards.SenderNodeId == senderNodeID.Load() {
				delayed.Store(shards.CloneVT())
			}
			return invoke(ctx, method, request, response, connection, options...)
		}))
		disks, omitted := addLaterStores(f)
		sender := f.StoreNodes[2]
		senderNodeID.Store(f.GetStoreID(sender))
		delayed.Store(nil)
		// After a reboot, the store registers its shards, but may not have replayed the moves yet.
		fixture.RestartWithDisk(sender, sender.Disk)
		f.WaitUntil("the store registers its shard", func() bool { return delayed.Load() != nil })
		discarded := delayed.Load()
		discarded.Shards = []*pb.ShardDescriptor{f.GetShard(fixture.LeftRow)}
		fixture.StopNodes(omitted)
		rebuildFromCopies(f, disks)

		expected := f.GetShard(fixture.LeftRow)
		require.Greater(t, discarded.Shards[0].Membership.Version, expected.Membership.Version)
		getRegisteredVersion := func() uint64 {
			registered, err := routing.CallCoordinator(f.NewDeadline(time.Minute), f.Router, pb.CoordinatorClient.RegisterShards, &pb.RegisteredShards{Shards: []*pb.ShardDescriptor{expected}})
			require.NoError(t, err)
			return registered.Shards[0].Membership.Version
		}
		require.Equal(t, expected.Membership.Version, getRegisteredVersion())
		_, err := routing.CallCoordinator(f.NewDeadline(10*time.Second), f.Router, pb.CoordinatorClient.RegisterShards, discarded)
		registeredVersion := getRegisteredVersion()
		knownbug.ExpectFailure(t, "rebuild-original-registers-discarded-membership", func(t require.TestingT) {
			require.Equal(t, expected.Membership.Version, registeredVersion, "the registry has the membership of the discarded history; the call returned %v", err)
		})
	})
}

// Failure: Raft batches have no generation, so the copies follow an original that cannot reach the rebuilt coordinators.
func TestRebuildFromCopiesIgnoresRunningOriginal(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		disks, original := commitAfterCopies(f, f.StoreNodes), f.StoreNodes[2]
		f.AddFilter(func(m fixture.Message) bool {
			return m.InvolvesNode(original.Name) && (strings.HasPrefix(m.From, "coordinator") || strings.HasPrefix(m.To, "coordinator"))
		})
		fixture.StopNodes(f.CoordinatorNodes)
		fixture.StopNodes(f.StoreNodes[:2])
		// The copy of the original has another name and address.
		copied := f.AddStore()
		copied.Stop()
		f.RebuildStoreCount = len(disks)
		f.RebuildCoordinators()
		// The original wins the first election, and the other stores open their streams to its address.
		allowElections := f.AddFilter(func(m fixture.Message) bool {
			return m.IsInGroup(fixture.FirstShardID) && m.From != original.Name && m.HasType(raftpb.MsgPreVote, raftpb.MsgVote)
		})
		for index, store := range f.StoreNodes[:2] {
			fixture.RestartWithDisk(store, disks[index])
		}
		f.AdvanceTime(10 * time.Second)
		allowElections()
		fixture.RestartWithDisk(copied, disks[2])
		f.AdvanceTime(30 * time.Second)
		f.ConnectClients()
		err := f.ReadWithTimeout(fixture.LeftRow, 10*time.Second)
		knownbug.ExpectFailure(t, "running-original-stalls-rebuild", func(t require.TestingT) {
			require.NoError(t, err)
		})
	})
}
