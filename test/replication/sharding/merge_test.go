package sharding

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
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func TestMergeCarriesPendingState(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SplitShard(fixture.BoundaryRow)
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		f.TransferLeader(fixture.RightRow, f.StoreNodes[1])
		verifyPendingState := f.CreatePendingState()
		f.MergeShards(fixture.LeftRow, fixture.RightRow)
		verifyPendingState()
	})
}

// Failure: the merged shard takes the left side's lower conflict mark or garbage
// collection fence, and admits a transaction that the right side would refuse.
func TestMergeKeepsHigherConflictMarkAndFence(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SplitShard(fixture.BoundaryRow)
		fencedTimestamp, fence, conflictingTimestamp := f.AllocateTimestamp(), f.AllocateTimestamp(), f.AllocateTimestamp()
		f.SetCell(fixture.RightRow, "committed")
		require.NoError(t, f.CallRow(fixture.RightRow, &pb.Request{Body: &pb.Request_SafePoint{SafePoint: &pb.SafePointCommand{Fence: fence, SafePoint: fence}}}))
		f.MergeShards(fixture.LeftRow, fixture.RightRow)

		fixture.RequireFailure(t, pb.Failure_CONFLICT, f.CallRow(fixture.RightRow, fixture.NewPrewrite(fixture.RightRow, fixture.RightRow, conflictingTimestamp)))
		fixture.RequireFailure(t, pb.Failure_TOO_OLD, f.CallRow(fixture.BoundaryRow, fixture.NewPrewrite(fixture.BoundaryRow, fixture.BoundaryRow, fencedTimestamp)))
		fixture.RequireFailure(t, pb.Failure_TOO_OLD, f.CallRow(fixture.RightRow, fixture.NewRead(fixture.RightRow, fencedTimestamp)))
	})
}

// Failure: a store applies a merge while its copy of the right shard lags, and
// later leads the merged shard without the right shard's last commits.
func TestMergeAbortsWhileRightReplicaLags(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		lagging := f.StoreNodes[2]
		right := f.SplitShard(fixture.BoundaryRow)
		f.TransferLeader(fixture.RightRow, f.StoreNodes[0])
		reconnect := f.IsolateReplica(right.Id, lagging.Name)
		verifyPendingState := f.CreatePendingState()

		require.ErrorContains(t, f.RequestMerge(fixture.LeftRow, right), "was not frozen")
		f.SetCell(fixture.BoundaryRow, "after the abort")
		require.Equal(t, right.Id, f.GetShard(fixture.RightRow).Id)

		reconnect()
		f.MergeShards(fixture.LeftRow, fixture.RightRow)
		f.TransferLeader(fixture.RightRow, lagging)
		require.Equal(t, "after the abort", f.GetCell(fixture.BoundaryRow))
		verifyPendingState()
	})
}

// Failure: a merge commits while a store's freeze is only in memory, so after a
// power loss the store replays the merge against a right replica that lags.
func TestMergeAbortsWhileFreezeIsNotDurable(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		disk := f.AttachDiskFault(f.StoreNodes[2])
		right := f.SplitShard(fixture.BoundaryRow)
		f.Workload.VerifyReplicas()

		blockedCount, unblock := disk.BlockOperations(fixture.IsCatalogSync)
		f.WaitUntil("a merge has reached the flush", func() bool {
			require.Error(t, f.RequestMerge(fixture.LeftRow, f.GetShard(fixture.RightRow)))
			return blockedCount.Load() > 0
		})
		require.Equal(t, right.Id, f.GetShard(fixture.RightRow).Id)
		unblock()
		f.MergeShards(fixture.LeftRow, fixture.RightRow)
		f.Workload.VerifyReplicas()
	})
}

// Failure: a store whose left replica lags deletes the frozen right replica, which
// the coordinator reports as merged away, before the left one has absorbed it.
func TestFrozenReplicaIsKeptUntilLaggingLeftReplicaAbsorbsIt(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		lagging := f.StoreNodes[2]
		right := f.SplitShard(fixture.BoundaryRow)
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		f.TransferLeader(fixture.RightRow, f.StoreNodes[0])
		f.Workload.VerifyReplicas()
		reconnect := f.IsolateReplica(fixture.FirstShardID, lagging.Name)
		f.MergeShards(fixture.LeftRow, fixture.RightRow)

		// A store names a replica in its heartbeats after four of them without a leader.
		f.WaitForMessages("the store has sent its heartbeats", 10, func(m fixture.Message) bool {
			return m.From == lagging.Name && m.To == f.CoordinatorNodes[0].Name
		})
		require.Equal(t, right.Id, f.GetLocalShard(lagging, fixture.RightRow).GetId())
		reconnect()
		f.Workload.VerifyReplicas()
	})
}

// Failure: a freeze that arrives after its merge was aborted stops the right shard
// for good, because no left shard will merge or unfreeze it.
func TestFreezeThatArrivesAfterAbortIsRefused(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		right := f.SplitShard(fixture.BoundaryRow)
		var delayed atomic.Pointer[pb.Request]
		removeFilter := f.AddFilter(func(m fixture.Message) bool {
			isFreeze := m.Request.GetFreeze().GetStep() == pb.MergeCommand_FREEZE
			if isFreeze {
				delayed.Store(m.Request.CloneVT())
			}
			return isFreeze
		})
		require.ErrorContains(t, f.RequestMerge(fixture.LeftRow, right), "was not frozen")
		removeFilter()

		// The left shard's epoch changes when the abort has finished.
		f.WaitUntil("the abort has finished", func() bool { return f.GetShard(fixture.LeftRow).Epoch > delayed.Load().GetFreeze().Intent.Left.Epoch })
		fixture.RequireFailure(t, pb.Failure_INVALID, f.CallRow(fixture.BoundaryRow, delayed.Load()))
		f.Workload.VerifyReplicas()
	})
}

func TestMergeRefusesShardsOnDifferentStoresAndPinnedBoundary(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		require.NoError(t, f.Client.Split(f.Ctx, fixture.TableName, fixture.RightRow))
		f.SplitShard(fixture.BoundaryRow)
		require.ErrorContains(t, f.RequestMerge(fixture.BoundaryRow, f.GetShard(fixture.RightRow)), "step BEGIN")
		f.MoveReplica(fixture.BoundaryRow, f.StoreNodes[0], f.AddStore())
		require.ErrorContains(t, f.RequestMerge(fixture.LeftRow, f.GetShard(fixture.BoundaryRow)), "step BEGIN")
		f.Workload.VerifyReplicas()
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
					f := fixture.Start(t, clustertest.Options{})
					f.SplitShard(fixture.BoundaryRow)
					// A replica that has not recovered cannot do so once its leader is isolated. One
					// that has led has recovered.
					for _, store := range f.StoreNodes {
						f.TransferLeader(fixture.LeftRow, store)
						f.TransferLeader(fixture.RightRow, store)
					}
					f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
					f.TransferLeader(fixture.RightRow, f.StoreNodes[1])
					verifyPendingState := f.CreatePendingState()

					allowMerge := f.AddFilter(func(m fixture.Message) bool {
						return slices.Contains(abortSteps, step) && m.Request.GetAwaitFreeze() != nil
					})
					getProposal, reconnect := isolateProposer(f, step, isReplicated)
					right := f.GetShard(fixture.RightRow)
					// The merge may commit or abort, depending on the step.
					merge := fixture.StartCall(func() error { return f.RequestMerge(fixture.LeftRow, right) })
					f.WaitUntil("the step is proposed", func() bool { return getProposal() != nil })
					proposal := getProposal()
					f.WaitForMessages("the group has a new leader", 1, func(m fixture.Message) bool {
						return m.IsInGroup(proposal.GroupId) && m.HasType(raftpb.MsgHeartbeat) && m.Raft.Term > proposal.Term
					})
					reconnect()
					t.Logf("the interrupted merge returned: %v", <-merge)
					allowMerge()

					f.SetCell(fixture.BoundaryRow, "after the leader change")
					f.MergeShards(fixture.LeftRow, fixture.RightRow)
					require.Equal(t, "after the leader change", f.GetCell(fixture.BoundaryRow))
					verifyPendingState()
				})
			})
		}
	}
}

// isolateProposer isolates the first replica that sends a merge step. With
// isReplicated, the followers still receive the entry, but not its commit index.
func isolateProposer(f *fixture.Fixture, step pb.MergeCommand_Step, isReplicated bool) (getProposal func() *pb.RaftMessage, reconnect func()) {
	var mutex sync.Mutex
	var proposal *pb.RaftMessage
	var proposerName string
	reconnect = f.AddFilter(func(m fixture.Message) bool {
		mutex.Lock()
		defer mutex.Unlock()
		hasStep := m.HasMergeStep(step)
		if proposal == nil && hasStep {
			proposal, proposerName = m.Raft.CloneVT(), m.From
		}
		return proposal != nil && m.IsInGroup(proposal.GroupId) && m.InvolvesNode(proposerName) && (!isReplicated || !hasStep)
	})
	return func() *pb.RaftMessage {
		mutex.Lock()
		defer mutex.Unlock()
		return proposal
	}, reconnect
}

func TestRepeatedSplitsAndMergesUnderLoad(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		stopLoad := f.Workload.StartLoad()
		for round := range 9 {
			f.SplitShard(fixture.BoundaryRow)
			f.TransferLeader(fixture.RightRow, f.StoreNodes[round%3])
			f.Workload.CommitTransactions(5)
			f.MergeShards(fixture.LeftRow, fixture.RightRow)
			f.Workload.CommitTransactions(5)
		}
		stopLoad()
		f.Workload.VerifyReplicas()
	})
}

func TestBalancerColocatesAndMergesIdleShards(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{MergeDelay: time.Millisecond})
		for _, row := range []string{"3", fixture.BoundaryRow, "7"} {
			f.SplitShard(row)
		}
		f.MoveReplica(fixture.RightRow, f.StoreNodes[0], f.AddStore())
		verifyPendingState := f.CreatePendingState()
		f.EnableBalancer()
		f.WaitUntil("one shard remains", func() bool { return f.GetShard(fixture.LeftRow).ContainsRow(fixture.EncodeRow(fixture.RightRow)) })
		verifyPendingState()
	})
}
