package rollback

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: four of five voters commit without a registration, and the fifth is elected by two of
// them that were rolled back.
func TestRestoredMinorityOfFiveReplicasElectsNoLeaderThatLacksCommits(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 5, ReplicaCount: 5})
		intact, restored := f.StoreNodes[:2], f.StoreNodes[2:4]
		f.TransferLeader(fixture.LeftRow, intact[0])
		f.Workload.VerifyReplicas()
		reconnect := f.IsolateReplica(fixture.FirstShardID, f.StoreNodes[4].Name)
		f.SetCell(fixture.LeftRow, "copied")
		f.AdvanceTime(time.Second)
		synctest.Wait()
		var disks, memories []*vfs.MemFS
		for _, store := range restored {
			disks, memories = append(disks, store.CopyDisk()), append(memories, f.CopyMemory(store))
		}
		f.SetCell(fixture.LeftRow, "committed")
		for _, store := range f.StoreNodes[:4] {
			store.Kill()
		}
		reconnect()
		for index, store := range restored {
			store.Disk, store.Memory = disks[index], memories[index]
			store.Start()
		}
		f.RequireOutage()
		for _, store := range intact {
			store.Start()
		}
		require.Equal(t, "committed", f.GetCell(fixture.LeftRow))
	})
}

// Failure: the store runs without the replica and without LOST_WRITES, so no loss can be accepted.
func TestRebootedCopyThatPredatesItsReplicaIsRefused(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		drained, other := f.StoreNodes[0], f.AddStore()
		f.GetStoreID(other)
		f.SetCell(fixture.LeftRow, "kept")
		f.AdvanceTime(time.Second)
		drainedDisk, otherDisk := drained.CopyDisk(), other.CopyDisk()
		f.MoveReplica(fixture.LeftRow, drained, other)
		f.SetCell(fixture.LeftRow, "lost")
		f.AdvanceTime(time.Second)
		other.Kill()
		fixture.RestartWithDisk(drained, drainedDisk)
		fixture.RestartWithDisk(other, otherDisk)
		f.AdvanceTime(5 * time.Second)
		require.True(t, other.HasExited())
		require.ErrorContains(t, other.WaitForExit(), "lacks writes")
		f.Recover(f.StoreNodes...)
		require.Equal(t, "kept", f.GetCell(fixture.LeftRow))
	})
}

// registerFailedCandidacy raises the granted term of a shard by termIncrement, as candidates do
// that then get no votes.
func registerFailedCandidacy(f *fixture.Fixture, shardID, termIncrement uint64) {
	f.T.Helper()
	stored := registerCommit(f, &pb.CommitRegistration{ShardId: shardID, Nonce: 1})
	term := stored.GrantedTerm + termIncrement
	require.Equal(f.T, term, registerCommit(f, &pb.CommitRegistration{ShardId: shardID, Nonce: 1, Term: term, PreviousTerm: stored.Term, PreviousIndex: stored.Index}).GrantedTerm)
}

func registerCommit(f *fixture.Fixture, registration *pb.CommitRegistration) *pb.ShardCommit {
	f.T.Helper()
	request := &pb.RegisterCommitsRequest{Registrations: []*pb.CommitRegistration{registration}}
	response, err := routing.CallCoordinator(f.Ctx, f.Router, pb.CoordinatorClient.RegisterCommits, request)
	require.NoError(f.T, err)
	return response.Commits[0]
}

// Failure: a sole voter wins terms without a registered candidacy. After a refusal, the empty entry
// of its previous term takes its log past the registered position, and it leads a second history.
func TestRestoredFormerSoleVoterLeadsNoSecondHistory(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1}, fixture.SkipStoreRecovery())
		restored := f.StoreNodes[0]
		f.SetCell(fixture.LeftRow, "copied")
		synctest.Wait()
		disk, memory := restored.CopyDisk(), f.CopyMemory(restored)
		f.AddVoter(f.AddStore())
		f.AddVoter(f.AddStore())
		f.SetCell(fixture.LeftRow, "committed")
		for _, store := range f.StoreNodes {
			store.Kill()
		}
		registerFailedCandidacy(f, fixture.FirstShardID, 5)
		restored.Disk, restored.Memory = disk, memory
		restored.Start()
		f.RequireOutage()
		require.ErrorContains(t, f.WaitForExit(restored), "log rollback detected")
		for _, store := range f.StoreNodes[1:] {
			store.Start()
		}
		require.Equal(t, "committed", f.GetCell(fixture.LeftRow))
	})
}

// Failure: the merge deletes the record of the right shard, so its former voter commits again.
func TestRestoredSoleVoterOfMergedShardCommitsNothing(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		other, restored := f.StoreNodes[0], f.AddStore()
		f.SplitShard(fixture.RightRow)
		f.MoveReplica(fixture.RightRow, other, restored)
		f.SetCell(fixture.RightRow, "copied")
		f.AdvanceTime(time.Second)
		restoredID := f.GetStoreID(restored)
		disk, memory := restored.CopyDisk(), f.CopyMemory(restored)
		f.MoveReplica(fixture.RightRow, restored, other)
		f.MergeShards(fixture.LeftRow, fixture.RightRow)
		f.AdvanceTime(time.Second)
		restored.Kill()
		restored.Disk, restored.Memory = disk, memory
		request := fixture.NewPrewrite(fixture.RightRow, fixture.RightRow, f.AllocateTimestamp())
		// The store keeps its stale replica for as long as it cannot reach the merged shard.
		defer f.AddFilter(func(m fixture.Message) bool { return m.From == restored.Name && m.To == other.Name })()
		restored.Start()
		for range 500 {
			ctx, cancel := context.WithTimeout(f.Ctx, 100*time.Millisecond)
			_, err := f.Router.CallStore(ctx, restoredID, request)
			cancel()
			require.Error(t, err)
			time.Sleep(10 * time.Millisecond)
		}
		// A store that deletes its stale replica before that is elected does not exit.
		if restored.HasExited() {
			require.ErrorContains(t, restored.WaitForExit(), "log rollback detected")
		}
	})
}

// The copy has the tombstone of an earlier replica of the shard, as after a deletion for a rebuild.
func TestRebootedCopyThatPredatesReturnOfItsReplicaIsRefused(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		restored, other := f.StoreNodes[0], f.AddStore()
		f.MoveReplica(fixture.LeftRow, restored, other)
		f.AdvanceTime(5 * time.Second)
		require.Nil(t, f.GetLocalShard(restored, fixture.LeftRow))
		disk := restored.CopyDisk()
		f.MoveReplica(fixture.LeftRow, other, restored)
		f.SetCell(fixture.LeftRow, "lost")
		fixture.RestartWithDisk(restored, disk)
		require.ErrorContains(t, f.WaitForExit(restored), "lacks writes")
	})
}

// Failure: an entry that all voters hold is not registered, so their copies serve without it.
func TestStoresThatAllRebootOnSnapshotsServeNoOldValue(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SetCell(fixture.LeftRow, "copied")
		f.Workload.VerifyReplicas()
		f.AdvanceTime(time.Second)
		var disks []*vfs.MemFS
		for _, store := range f.StoreNodes {
			disks = append(disks, store.CopyDisk())
		}
		f.SetCell(fixture.LeftRow, "committed")
		for _, store := range f.StoreNodes {
			store.Kill()
		}
		for index, store := range f.StoreNodes {
			fixture.RestartWithDisk(store, disks[index])
		}
		f.RequireOutage()
		requireSomeStoreRefused(f)
	})
}
