package rollback

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// registrationDelay holds the first shard's registrations of commits while isActive is set.
type registrationDelay struct{ isActive, hasHeldCall, hasRejectedCandidate atomic.Bool }

func (d *registrationDelay) interceptCall(
	ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	commits, _ := request.(*pb.RegisterCommitsRequest)
	index := slices.IndexFunc(commits.GetRegistrations(), func(registration *pb.CommitRegistration) bool {
		return registration.ShardId == fixture.FirstShardID && registration.IsWrite()
	})
	if index < 0 {
		return invoke(ctx, method, request, response, connection, options...)
	}
	registration := commits.Registrations[index]
	if registration.Index != 0 && d.isActive.Load() {
		d.hasHeldCall.Store(true)
		return fixture.ErrDropped
	}
	err := invoke(ctx, method, request, response, connection, options...)
	if err == nil && registration.Index == 0 && response.(*pb.RegisterCommitsResponse).Commits[index].Index > registration.PreviousIndex {
		d.hasRejectedCandidate.Store(true)
	}
	return err
}

// The leader registers an acknowledgement only after its sender has restarted on an old disk, and has read its
// bounds. Failure: that store exits when the registry rejects its candidacy.
func TestStoreOnOldDiskCatchesUpWithEntryThatIsRegisteredAfterItsStart(t *testing.T) {
	t.Parallel()
	for _, isEntryLost := range []bool{false, true} {
		t.Run(fmt.Sprint("isEntryLost=", isEntryLost), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				delay := &registrationDelay{}
				f := fixture.Start(t, clustertest.Options{}, grpc.WithChainUnaryInterceptor(delay.interceptCall))
				leader, restored, lagging := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2]
				f.TransferLeader(fixture.LeftRow, leader)
				f.Workload.VerifyReplicas()
				// The copy must have the longer log of the two followers, so that it is the candidate.
				reconnectLagging := f.IsolateReplica(fixture.FirstShardID, lagging.Name)
				f.SetCell(fixture.LeftRow, "committed")
				time.Sleep(time.Second)
				// No entry commits between the copy and the start on it.
				delay.isActive.Store(true)
				synctest.Wait()
				disk := restored.CopyDisk()
				f.StartTask(func(ctx context.Context) { _, _ = f.FetchShard(ctx, fixture.LeftRow) })
				f.WaitUntil("the leader registers an acknowledgement", delay.hasHeldCall.Load)
				reconnectLeader := f.IsolateReplica(fixture.FirstShardID, leader.Name)
				fixture.RestartWithDisk(restored, disk)
				f.WaitForMessages("the store has recovered", 1, func(m fixture.Message) bool {
					return m.From == restored.Name && m.IsInGroup(fixture.FirstShardID) && m.HasType(raftpb.MsgPreVote)
				})
				delay.isActive.Store(false)
				time.Sleep(5 * time.Second)
				reconnectLagging()
				f.WaitUntil("the registry rejects the candidate", delay.hasRejectedCandidate.Load)
				f.RequireOutage()
				require.False(t, restored.HasExited())

				if isEntryLost {
					leader.Kill()
					f.DeclareLost(leader)
					require.ErrorContains(t, f.WaitForExit(restored), "lacks writes")
					return
				}
				// The leader and the restored store are the only quorum.
				lagging.Stop()
				reconnectLeader()
				require.Equal(t, "committed", f.GetCell(fixture.LeftRow))
				f.SetCell(fixture.LeftRow, "later")
				f.TransferLeader(fixture.LeftRow, restored)
				require.Equal(t, "later", f.GetCell(fixture.LeftRow))
			})
		})
	}
}
