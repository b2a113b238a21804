package rollback

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// No test can resume a process from a snapshot. These give the other nodes the state that the
// forgotten part of its run would have left, so that the running process is the resumed one.

const conflictMessage = "differs from the leader's"

// registerForgottenCommit registers an entry that no running replica has, termIncrement terms after the last.
func registerForgottenCommit(f *fixture.Fixture, termIncrement uint64) {
	f.T.Helper()
	stored := registerCommit(f, &pb.CommitRegistration{ShardId: fixture.FirstShardID})
	registration := &pb.CommitRegistration{
		ShardId: fixture.FirstShardID, Nonce: 1, Term: stored.GrantedTerm + termIncrement, Index: 1000, PreviousTerm: stored.Term, PreviousIndex: stored.Index,
	}
	require.Equal(f.T, registration.Index, registerCommit(f, registration).Index)
}

// Failure: the resumed replica and one that missed the later commit are a quorum, and confirm a read.
func TestResumedStoreConfirmsNoStaleRead(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		storeCount    int
		termIncrement uint64
	}{"commit of a later term": {3, 1}, "commit of the same term": {3, 0}, "former sole voter": {1, 1}} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{StoreCount: test.storeCount})
				leader := f.StoreNodes[0]
				f.TransferLeader(fixture.LeftRow, leader)
				f.SetCell(fixture.LeftRow, "stale")
				fixture.StopNodes(f.StoreNodes[min(2, test.storeCount):])
				f.AdvanceTime(2 * time.Second)
				registerForgottenCommit(f, test.termIncrement)
				require.Error(t, f.ReadWithTimeout(fixture.LeftRow, time.Second))
				if test.storeCount == 1 || test.termIncrement == 0 {
					require.ErrorContains(t, f.WaitForExit(leader), "log rollback detected")
				}
			})
		})
	}
}

// The shard has since moved to other stores, but all three former voters resume with their leader.
func TestResumedFormerVotersConfirmNoStaleRead(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SetCell(fixture.LeftRow, "stale")
		f.Workload.VerifyReplicas()
		f.AdvanceTime(2 * time.Second)
		registerForgottenCommit(f, 1)
		require.Error(t, f.ReadWithTimeout(fixture.LeftRow, time.Second))
	})
}

// Failure: the resumed voters never call the coordinators, and so serve their state without end.
func TestResumedFormerVotersStopServing(t *testing.T) {
	t.Parallel()
	for name, termIncrement := range map[string]uint64{"commit of a later term": 1, "commit of the same term": 0} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{})
				f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
				f.SetCell(fixture.LeftRow, "stale")
				f.Workload.VerifyReplicas()
				f.AdvanceTime(2 * time.Second)
				registerForgottenCommit(f, termIncrement)
				f.AdvanceTime(3 * time.Second)
				require.Error(t, f.ReadWithTimeout(fixture.LeftRow, fixture.ElectionDuration))
				if termIncrement == 0 {
					require.ErrorContains(t, f.WaitForExit(f.StoreNodes[0]), "log rollback detected")
				}
			})
		})
	}
}

// forkLog has the first store lead and append a prewrite, of which both followers store another
// version. It returns with the leader isolated, before any acknowledgement has reached it.
func forkLog(f *fixture.Fixture) (reconnect func()) {
	f.T.Helper()
	leader := f.StoreNodes[0]
	f.TransferLeader(fixture.LeftRow, leader)
	f.Workload.VerifyReplicas()
	f.AdvanceTime(time.Second)
	var forkCount atomic.Int64
	removeFilter := f.AddFilter(func(m fixture.Message) bool {
		for _, entry := range m.Raft.GetEntries() {
			if m.IsInGroup(fixture.FirstShardID) && bytes.Contains(entry.Data, []byte("prewritten")) {
				forgotten := bytes.ReplaceAll(entry.Data, []byte("prewritten"), []byte("forgotten!"))
				// The checksum is the last field of an entry.
				entry.Data = protowire.AppendFixed64(protowire.AppendTag(forgotten, 2047, protowire.Fixed64Type), 1)
				forkCount.Add(1)
			}
		}
		return m.IsInGroup(fixture.FirstShardID) && m.To == leader.Name && forkCount.Load() > 0
	})
	leaderID, prewrite := f.GetStoreID(leader), fixture.NewPrewrite(fixture.LeftRow, fixture.LeftRow, f.AllocateTimestamp())
	f.StartTask(func(ctx context.Context) { _, _ = f.Router.CallStore(ctx, leaderID, prewrite) })
	f.WaitUntil("both followers have the entry", func() bool { return forkCount.Load() >= 2 })
	reconnect = f.IsolateReplica(fixture.FirstShardID, leader.Name)
	synctest.Wait()
	removeFilter()
	return reconnect
}

// Failure: the replicas take the two entries for equal, since they have one term and index.
func TestResumedLeaderLeavesNoReplicasThatDiffer(t *testing.T) {
	t.Parallel()
	for name, runIsolated := range map[string]func(*fixture.Fixture){
		"same term":  func(*fixture.Fixture) {},
		"later term": func(f *fixture.Fixture) { f.SetCell(fixture.RightRow, "value") },
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{})
				reconnect := forkLog(f)
				runIsolated(f)
				reconnect()
				f.AdvanceTime(fixture.ElectionDuration)
				require.True(t, f.StoreNodes[0].HasExited())
				require.ErrorContains(t, f.StoreNodes[0].WaitForExit(), conflictMessage)
				f.SetCell(fixture.LeftRow, "later")
			})
		})
	}
}

// Failure: the resumed leader is elected again, although the followers' entry may be committed.
func TestReplicasWithDifferentEntriesDoNotElectEachOther(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		reconnect := forkLog(f)
		f.StoreNodes[2].Stop()
		f.AdvanceTime(fixture.ElectionDuration)
		reconnect()
		f.RequireOutage()
		require.False(t, slices.ContainsFunc(f.StoreNodes[:2], (*clustertest.Node).HasExited))
		f.StoreNodes[2].Start()
		require.ErrorContains(t, f.WaitForExit(f.StoreNodes[0]), conflictMessage)
		f.SetCell(fixture.LeftRow, "later")
	})
}

// Failure: the log reaches the registered position, but with an entry that was written after the resumption.
func TestReplicaWithOtherEntryAtRegisteredPositionDoesNotLead(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		store := f.StoreNodes[0]
		f.SetCell(fixture.LeftRow, "value")
		f.AdvanceTime(time.Second)
		store.Stop()
		stored := registerCommit(f, &pb.CommitRegistration{ShardId: fixture.FirstShardID})
		registerCommit(f, &pb.CommitRegistration{
			ShardId: fixture.FirstShardID, Nonce: 1, Term: stored.Term, Index: stored.Index, PreviousTerm: stored.Term, PreviousIndex: stored.Index,
			Holders: stored.Holders, Checksum: stored.Checksum + 1,
		})
		store.Start()
		f.RequireOutage()
		require.ErrorContains(t, f.WaitForExit(store), "log rollback detected")
	})
}

// Failure: the sole voter wins a term before the registry answers, and is killed. The empty entry of
// that term takes its log past the registered position.
func TestResumedSoleVoterThatIsKilledInItsElectionDoesNotLead(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		var isRegistryCut atomic.Bool
		f := fixture.Start(t, clustertest.Options{StoreCount: 1}, grpc.WithChainUnaryInterceptor(func(
			ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
		) error {
			if commits, _ := request.(*pb.RegisterCommitsRequest); len(commits.GetRegistrations()) > 0 && isRegistryCut.Load() {
				return fixture.ErrDropped
			}
			return invoke(ctx, method, request, response, connection, options...)
		}))
		store := f.StoreNodes[0]
		f.SetCell(fixture.LeftRow, "stale")
		store.Kill()
		registerForgottenCommit(f, 0)
		isRegistryCut.Store(true)
		store.Start()
		f.AdvanceTime(fixture.ElectionDuration)
		store.Kill()
		isRegistryCut.Store(false)
		store.Start()
		f.RequireOutage()
		require.ErrorContains(t, f.WaitForExit(store), "log rollback detected")
	})
}
