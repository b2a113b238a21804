package replication

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: four of five voters commit without a registration, and the fifth is elected by two of
// them that were rolled back.
func TestRestoredMinorityOfFiveReplicasElectsNoLeaderThatLacksCommits(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 5, ReplicaCount: 5})
		intact, restored := f.StoreNodes[:2], f.StoreNodes[2:4]
		f.transferLeader(leftRow, intact[0])
		f.workload.verifyReplicas()
		reconnect := f.isolateReplica(firstShardID, f.StoreNodes[4].Name)
		f.setCell(leftRow, "copied")
		f.advanceTime(time.Second)
		synctest.Wait()
		var disks, memories []*vfs.MemFS
		for _, store := range restored {
			disks, memories = append(disks, store.CopyDisk()), append(memories, f.copyMemory(store))
		}
		f.setCell(leftRow, "committed")
		for _, store := range f.StoreNodes[:4] {
			store.Kill()
		}
		reconnect()
		for index, store := range restored {
			store.Disk, store.Memory = disks[index], memories[index]
			store.Start()
		}
		f.requireOutage()
		for _, store := range intact {
			store.Start()
		}
		require.Equal(t, "committed", f.getCell(leftRow))
	})
}

// Failure: the store runs without the replica and without LOST_WRITES, so no loss can be accepted.
func TestRebootedCopyThatPredatesItsReplicaIsRefused(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		drained, other := f.StoreNodes[0], f.AddStore()
		f.getStoreID(other)
		f.setCell(leftRow, "kept")
		f.advanceTime(time.Second)
		drainedDisk, otherDisk := drained.CopyDisk(), other.CopyDisk()
		f.moveReplica(leftRow, drained, other)
		f.setCell(leftRow, "lost")
		f.advanceTime(time.Second)
		other.Kill()
		restartWithDisk(drained, drainedDisk)
		restartWithDisk(other, otherDisk)
		f.advanceTime(5 * time.Second)
		require.True(t, other.HasExited())
		require.ErrorContains(t, other.WaitForExit(), "lacks writes")
		f.acceptLoss(other)
		f.recoverAfterAcceptedLoss()
		require.Equal(t, "kept", f.getCell(leftRow))
	})
}

// registerFailedCandidacy raises the granted term of a shard by termIncrement, as candidates do
// that then get no votes.
func (f *fixture) registerFailedCandidacy(shardID, termIncrement uint64) {
	f.t.Helper()
	stored := f.registerCommit(&pb.CommitRegistration{ShardId: shardID, Nonce: 1})
	term := stored.GrantedTerm + termIncrement
	require.Equal(f.t, term, f.registerCommit(&pb.CommitRegistration{ShardId: shardID, Nonce: 1, Term: term, PreviousTerm: stored.Term, PreviousIndex: stored.Index}).GrantedTerm)
}

func (f *fixture) registerCommit(registration *pb.CommitRegistration) *pb.ShardCommit {
	f.t.Helper()
	request := &pb.RegisterCommitsRequest{Registrations: []*pb.CommitRegistration{registration}}
	response, err := routing.CallCoordinator(f.ctx, f.router, pb.CoordinatorClient.RegisterCommits, request)
	require.NoError(f.t, err)
	return response.Commits[0]
}

// Failure: a sole voter wins terms without a registered candidacy. After a refusal, the empty entry
// of its previous term takes its log past the registered position, and it leads a second history.
func TestRestoredFormerSoleVoterLeadsNoSecondHistory(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1}, skipHeldCommitCheck())
		restored := f.StoreNodes[0]
		f.setCell(leftRow, "copied")
		synctest.Wait()
		disk, memory := restored.CopyDisk(), f.copyMemory(restored)
		f.addVoter(f.AddStore())
		f.addVoter(f.AddStore())
		f.setCell(leftRow, "committed")
		for _, store := range f.StoreNodes {
			store.Kill()
		}
		f.registerFailedCandidacy(firstShardID, 5)
		restored.Disk, restored.Memory = disk, memory
		restored.Start()
		f.requireOutage()
		require.ErrorContains(t, f.waitForExit(restored), "has forgotten the commit")
		for _, store := range f.StoreNodes[1:] {
			store.Start()
		}
		require.Equal(t, "committed", f.getCell(leftRow))
	})
}

// Failure: the merge deletes the record of the right shard, so its former voter commits again.
func TestRestoredSoleVoterOfMergedShardCommitsNothing(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		other, restored := f.StoreNodes[0], f.AddStore()
		f.splitShard(rightRow)
		f.moveReplica(rightRow, other, restored)
		f.setCell(rightRow, "copied")
		f.advanceTime(time.Second)
		restoredID := f.getStoreID(restored)
		disk, memory := restored.CopyDisk(), f.copyMemory(restored)
		f.moveReplica(rightRow, restored, other)
		f.mergeShards(leftRow, rightRow)
		f.advanceTime(time.Second)
		restored.Kill()
		restored.Disk, restored.Memory = disk, memory
		request := newPrewrite(rightRow, rightRow, f.allocateTimestamp())
		// The store keeps its stale replica for as long as it cannot reach the merged shard.
		defer f.addFilter(func(m message) bool { return m.from == restored.Name && m.to == other.Name })()
		restored.Start()
		for range 500 {
			ctx, cancel := context.WithTimeout(f.ctx, 100*time.Millisecond)
			_, err := f.router.CallStore(ctx, restoredID, request)
			cancel()
			require.Error(t, err)
			time.Sleep(10 * time.Millisecond)
		}
		// A store that deletes its stale replica before that is elected does not exit.
		if restored.HasExited() {
			require.ErrorContains(t, restored.WaitForExit(), "has forgotten the commit")
		}
	})
}

// The copy has the tombstone of an earlier replica of the shard, as after a deletion for a rebuild.
func TestRebootedCopyThatPredatesReturnOfItsReplicaIsRefused(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		restored, other := f.StoreNodes[0], f.AddStore()
		f.moveReplica(leftRow, restored, other)
		f.advanceTime(5 * time.Second)
		require.Nil(t, f.getLocalShard(restored, leftRow))
		disk := restored.CopyDisk()
		f.moveReplica(leftRow, other, restored)
		f.setCell(leftRow, "lost")
		restartWithDisk(restored, disk)
		require.ErrorContains(t, f.waitForExit(restored), "lacks writes")
	})
}
