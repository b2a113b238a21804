package rollback

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	storednode "github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// rollBackCoordinatorWithMemory returns a shard ID whose allocation only the leader, which it
// kills, still has. beforeKill runs after that allocation.
func rollBackCoordinatorWithMemory(f *fixture.Fixture, beforeKill func()) (shardID uint64) {
	f.WaitForCoordinatorRecovery()
	leader := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
	followers := fixture.ExcludeNode(f.CoordinatorNodes, leader)
	restored, reconnect := followers[0], f.IsolateReplica(fixture.CoordinatorGroupID, followers[1].Name)
	synctest.Wait()
	disk, memory := restored.CopyDisk(), f.CopyMemory(restored)
	shardID = f.AllocateShardID()
	beforeKill()
	leader.Kill()
	restored.Kill()
	reconnect()
	restored.Disk, restored.Memory = disk, memory
	restored.Start()
	return shardID
}

// rollBackCoordinatorWithStoreDown restarts the sole coordinator on a copy that lacks a commit, and
// then the sole store, which has run for runDuration after that commit.
func rollBackCoordinatorWithStoreDown(f *fixture.Fixture, runDuration time.Duration, stopStore func(*clustertest.Node)) {
	disk := f.CoordinatorNodes[0].CopyDisk()
	f.AllocateShardID()
	f.AdvanceTime(runDuration)
	stopStore(f.StoreNodes[0])
	fixture.RestartWithDisk(f.CoordinatorNodes[0], disk)
	f.StoreNodes[0].Start()
}

// regrowCoordinatorLog restarts the sole coordinator on a copy, and starts the store that knows
// the forgotten commits only after the log has grown past them, with the same term number.
func regrowCoordinatorLog(f *fixture.Fixture) {
	coordinator, store := f.CoordinatorNodes[0], f.StoreNodes[0]
	coordinator.Kill()
	disk := coordinator.CopyDisk()
	coordinator.Start()
	f.AllocateShardID()
	f.AdvanceTime(2 * time.Second)
	store.Shutdown()
	fixture.RestartWithDisk(coordinator, disk)
	f.AddStore()
	for range 200 {
		f.AllocateShardID()
	}
	require.False(f.T, coordinator.HasExited())
	store.Start()
}

// Failure: the group goes on without commits of which a store has heard.
func TestCoordinatorsExitIfStoreKnowsForgottenCommit(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		coordinatorCount int
		rollBack         func(*fixture.Fixture)
	}{
		"snapshot with memory": {3, func(f *fixture.Fixture) { rollBackCoordinatorWithMemory(f, func() { f.AdvanceTime(2 * time.Second) }) }},
		"sole coordinator after a reboot": {1, func(f *fixture.Fixture) {
			disk := f.CoordinatorNodes[0].CopyDisk()
			f.AllocateShardID()
			f.AdvanceTime(2 * time.Second)
			fixture.RestartWithDisk(f.CoordinatorNodes[0], disk)
		}},
		// The store writes its barriers with each step of the timestamp limit.
		"store that was killed": {1, func(f *fixture.Fixture) { rollBackCoordinatorWithStoreDown(f, 8*time.Second, (*clustertest.Node).Kill) }},
		"store that was shut down": {1, func(f *fixture.Fixture) {
			rollBackCoordinatorWithStoreDown(f, time.Second, (*clustertest.Node).Shutdown)
		}},
		"log that has grown back": {1, regrowCoordinatorLog},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{CoordinatorCount: test.coordinatorCount, StoreCount: 1})
				f.SetCell(fixture.LeftRow, "value")
				test.rollBack(f)
				f.AdvanceTime(fixture.ElectionDuration)
				index := slices.IndexFunc(f.CoordinatorNodes, (*clustertest.Node).HasExited)
				require.GreaterOrEqual(t, index, 0)
				exitError := f.CoordinatorNodes[index].WaitForExit()
				require.ErrorContains(t, exitError, pb.RecoveryAdvice)
				require.ErrorContains(t, exitError, storednode.LostWritesMessage)
				f.Recover(f.StoreNodes...)
				require.Equal(t, "value", f.GetCell(fixture.LeftRow))
			})
		})
	}
}

// The store reports the position that the forgotten part of a resumed leader's run would have sent:
// the leader's term ID, an index that the log has reached again, and another checksum.
func TestResumedCoordinatorExitsIfItsLogHasGrownBack(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		var lastSent, forgotten atomic.Pointer[pb.CoordinatorPosition]
		f := fixture.Start(t, clustertest.Options{StoreCount: 1}, grpc.WithChainUnaryInterceptor(func(
			ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
		) error {
			if heartbeat, isHeartbeat := request.(*pb.HeartbeatRequest); isHeartbeat {
				heartbeat.CoordinatorPosition = cmp.Or(forgotten.Load(), heartbeat.CoordinatorPosition)
				lastSent.Store(heartbeat.CoordinatorPosition)
			}
			return invoke(ctx, method, request, response, connection, options...)
		}))
		f.SetCell(fixture.LeftRow, "value")
		f.AdvanceTime(2 * time.Second)
		position := lastSent.Load().CloneVT()
		require.NotZero(t, position.GetChecksum())
		position.Checksum++
		f.AllocateShardID()
		forgotten.Store(position)
		f.AdvanceTime(fixture.ElectionDuration)
		require.True(t, f.CoordinatorNodes[0].HasExited())
		require.ErrorContains(t, f.CoordinatorNodes[0].WaitForExit(), pb.RecoveryAdvice)
	})
}
