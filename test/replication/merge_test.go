package replication

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

func (m message) hasMergeStep(step pb.MergeCommand_Step) bool {
	return m.hasCommand(func(command *pb.Command) bool { return command.GetMerge() != nil && command.GetMerge().Step == step })
}

func TestMergeCarriesPendingState(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitShard(boundaryRow)
		f.transferLeader(leftRow, f.StoreNodes[0])
		f.transferLeader(rightRow, f.StoreNodes[1])
		verifyPendingState := f.createPendingState()
		f.mergeShards(leftRow, rightRow)
		verifyPendingState()
	})
}

// Failure: the merged shard takes the left side's lower conflict mark or garbage
// collection fence, and admits a transaction that the right side would refuse.
func TestMergeKeepsHigherConflictMarkAndFence(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitShard(boundaryRow)
		fencedTimestamp, fence, conflictingTimestamp := f.allocateTimestamp(), f.allocateTimestamp(), f.allocateTimestamp()
		f.setCell(rightRow, "committed")
		require.NoError(t, f.callRow(rightRow, &pb.Request{Body: &pb.Request_SafePoint{SafePoint: &pb.SafePointCommand{Fence: fence, SafePoint: fence}}}))
		f.mergeShards(leftRow, rightRow)

		requireFailure(t, pb.Failure_CONFLICT, f.callRow(rightRow, newPrewrite(rightRow, rightRow, conflictingTimestamp)))
		requireFailure(t, pb.Failure_TOO_OLD, f.callRow(boundaryRow, newPrewrite(boundaryRow, boundaryRow, fencedTimestamp)))
		requireFailure(t, pb.Failure_TOO_OLD, f.callRow(rightRow, newRead(rightRow, fencedTimestamp)))
	})
}

// Failure: a store applies a merge while its copy of the right shard lags, and
// later leads the merged shard without the right shard's last commits.
func TestMergeAbortsWhileRightReplicaLags(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		lagging := f.StoreNodes[2]
		right := f.splitShard(boundaryRow)
		f.transferLeader(rightRow, f.StoreNodes[0])
		reconnect := f.isolateReplica(right.Id, lagging.Name)
		verifyPendingState := f.createPendingState()

		require.ErrorContains(t, f.requestMerge(leftRow, right), "was not frozen")
		f.setCell(boundaryRow, "after the abort")
		require.Equal(t, right.Id, f.getShard(rightRow).Id)

		reconnect()
		f.mergeShards(leftRow, rightRow)
		f.transferLeader(rightRow, lagging)
		require.Equal(t, "after the abort", f.getCell(boundaryRow))
		verifyPendingState()
	})
}

// Failure: a merge commits while a store's freeze is only in memory, so after a
// power loss the store replays the merge against a right replica that lags.
func TestMergeAbortsWhileFreezeIsNotDurable(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		disk := f.attachDiskFault(f.StoreNodes[2])
		right := f.splitShard(boundaryRow)
		f.workload.verifyReplicas()

		blockedCount, unblock := disk.blockOperations(isCatalogSync)
		f.waitUntil("a merge has reached the flush", func() bool {
			require.Error(t, f.requestMerge(leftRow, f.getShard(rightRow)))
			return blockedCount.Load() > 0
		})
		require.Equal(t, right.Id, f.getShard(rightRow).Id)
		unblock()
		f.mergeShards(leftRow, rightRow)
		f.workload.verifyReplicas()
	})
}

// Failure: a store whose left replica lags deletes the frozen right replica, which
// the coordinator reports as merged away, before the left one has absorbed it.
func TestFrozenReplicaIsKeptUntilLaggingLeftReplicaAbsorbsIt(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		lagging := f.StoreNodes[2]
		right := f.splitShard(boundaryRow)
		f.transferLeader(leftRow, f.StoreNodes[0])
		f.transferLeader(rightRow, f.StoreNodes[0])
		f.workload.verifyReplicas()
		reconnect := f.isolateReplica(firstShardID, lagging.Name)
		f.mergeShards(leftRow, rightRow)

		// A store names a replica in its heartbeats after four of them without a leader.
		f.waitForMessages("the store has sent its heartbeats", 10, func(m message) bool {
			return m.from == lagging.Name && m.to == f.CoordinatorNodes[0].Name
		})
		require.Equal(t, right.Id, f.getLocalShard(lagging, rightRow).GetId())
		reconnect()
		f.workload.verifyReplicas()
	})
}

// Failure: a freeze that arrives after its merge was aborted stops the right shard
// for good, because no left shard will merge or unfreeze it.
func TestFreezeThatArrivesAfterAbortIsRefused(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		right := f.splitShard(boundaryRow)
		var delayed atomic.Pointer[pb.Request]
		removeFilter := f.addFilter(func(m message) bool {
			isFreeze := m.request.GetFreeze().GetStep() == pb.MergeCommand_FREEZE
			if isFreeze {
				delayed.Store(m.request.CloneVT())
			}
			return isFreeze
		})
		require.ErrorContains(t, f.requestMerge(leftRow, right), "was not frozen")
		removeFilter()

		// The left shard's epoch changes when the abort has finished.
		f.waitUntil("the abort has finished", func() bool { return f.getShard(leftRow).Epoch > delayed.Load().GetFreeze().Intent.Left.Epoch })
		requireFailure(t, pb.Failure_INVALID, f.callRow(boundaryRow, delayed.Load()))
		f.workload.verifyReplicas()
	})
}

func TestMergeRefusesShardsOnDifferentStoresAndPinnedBoundary(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		require.NoError(t, f.client.Split(f.ctx, tableName, rightRow))
		f.splitShard(boundaryRow)
		require.ErrorContains(t, f.requestMerge(boundaryRow, f.getShard(rightRow)), "step BEGIN")
		f.moveReplica(boundaryRow, f.StoreNodes[0], f.AddStore())
		require.ErrorContains(t, f.requestMerge(leftRow, f.getShard(boundaryRow)), "step BEGIN")
		f.workload.verifyReplicas()
	})
}

// The leader that proposes a step is isolated at that moment, either before or
// after the followers have received the entry.
func TestMergeSurvivesLeaderChangeAtEachStep(t *testing.T) {
	t.Parallel()
	abortSteps := []pb.MergeCommand_Step{pb.MergeCommand_ABORT, pb.MergeCommand_UNFREEZE, pb.MergeCommand_FINISH_ABORT}
	for _, step := range append([]pb.MergeCommand_Step{pb.MergeCommand_BEGIN, pb.MergeCommand_FREEZE, pb.MergeCommand_COMMIT}, abortSteps...) {
		for _, isReplicated := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/replicated=%t", step, isReplicated), func(t *testing.T) {
				clustertest.RunInVirtualTime(t, func(t *testing.T) {
					f := startFixture(t, clustertest.Options{})
					f.splitShard(boundaryRow)
					// A replica that has not recovered cannot do so once its leader is isolated. One
					// that has led has recovered.
					for _, store := range f.StoreNodes {
						f.transferLeader(leftRow, store)
						f.transferLeader(rightRow, store)
					}
					f.transferLeader(leftRow, f.StoreNodes[0])
					f.transferLeader(rightRow, f.StoreNodes[1])
					verifyPendingState := f.createPendingState()

					allowMerge := f.addFilter(func(m message) bool { return slices.Contains(abortSteps, step) && m.request.GetAwaitFreeze() != nil })
					getProposal, reconnect := f.isolateProposer(step, isReplicated)
					right := f.getShard(rightRow)
					// The merge may commit or abort, depending on the step.
					merge := startCall(func() error { return f.requestMerge(leftRow, right) })
					f.waitUntil("the step is proposed", func() bool { return getProposal() != nil })
					proposal := getProposal()
					f.waitForMessages("the group has a new leader", 1, func(m message) bool {
						return m.isInGroup(proposal.GroupId) && m.hasType(raftpb.MsgHeartbeat) && m.raft.Term > proposal.Term
					})
					reconnect()
					t.Logf("the interrupted merge returned: %v", <-merge)
					allowMerge()

					f.setCell(boundaryRow, "after the leader change")
					f.mergeShards(leftRow, rightRow)
					require.Equal(t, "after the leader change", f.getCell(boundaryRow))
					verifyPendingState()
				})
			})
		}
	}
}

// isolateProposer isolates the first replica that sends a merge step. With
// isReplicated, the followers still receive the entry, but not its commit index.
func (f *fixture) isolateProposer(step pb.MergeCommand_Step, isReplicated bool) (getProposal func() *pb.RaftMessage, reconnect func()) {
	var mutex sync.Mutex
	var proposal *pb.RaftMessage
	var proposerName string
	reconnect = f.addFilter(func(m message) bool {
		mutex.Lock()
		defer mutex.Unlock()
		hasStep := m.hasMergeStep(step)
		if proposal == nil && hasStep {
			proposal, proposerName = m.raft.CloneVT(), m.from
		}
		return proposal != nil && m.isInGroup(proposal.GroupId) && m.involvesNode(proposerName) && (!isReplicated || !hasStep)
	})
	return func() *pb.RaftMessage {
		mutex.Lock()
		defer mutex.Unlock()
		return proposal
	}, reconnect
}

func TestRepeatedSplitsAndMergesUnderLoad(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		stopLoad := f.workload.startLoad()
		for round := range 9 {
			f.splitShard(boundaryRow)
			f.transferLeader(rightRow, f.StoreNodes[round%3])
			f.workload.commitTransactions(5)
			f.mergeShards(leftRow, rightRow)
			f.workload.commitTransactions(5)
		}
		stopLoad()
		f.workload.verifyReplicas()
	})
}

func TestBalancerColocatesAndMergesIdleShards(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{MergeDelay: time.Millisecond})
		for _, row := range []string{"3", boundaryRow, "7"} {
			f.splitShard(row)
		}
		f.moveReplica(rightRow, f.StoreNodes[0], f.AddStore())
		verifyPendingState := f.createPendingState()
		f.enableBalancer()
		f.waitUntil("one shard remains", func() bool { return f.getShard(leftRow).ContainsRow(encodeRow(rightRow)) })
		verifyPendingState()
	})
}
