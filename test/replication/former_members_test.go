package replication

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: all voters have each entry with which two members leave the shard, so the registered
// position is still that of their copies. They elect a leader under their former membership.
func TestRestoredFormerMembersElectNoLeader(t *testing.T) {
	t.Parallel()
	for name, prepareMove := range map[string]func(*fixture){
		"moved shard":            func(*fixture) {},
		"merged and moved shard": func(f *fixture) { f.mergeShards(leftRow, rightRow) },
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{}, skipHeldCommitCheck())
				f.splitShard(boundaryRow)
				former, leader := f.StoreNodes[:2], f.StoreNodes[2]
				for _, row := range []string{leftRow, rightRow} {
					f.transferLeader(row, leader)
					f.setCell(row, "old")
				}
				f.advanceTime(time.Second)
				synctest.Wait()
				var disks, memories []*vfs.MemFS
				for _, store := range former {
					disks, memories = append(disks, store.CopyDisk()), append(memories, f.copyMemory(store))
				}
				shardID := f.getShard(rightRow).Id
				prepareMove(f)
				for _, store := range former {
					f.moveReplica(rightRow, store, f.AddStore())
				}
				f.setCell(rightRow, "new")
				for _, store := range former {
					store.Kill()
					f.markCrashed(store.Name)
				}
				voteCount := f.countMessages(func(m message) bool {
					return m.isInGroup(shardID) && m.hasType(raftpb.MsgVote) && (m.from == former[0].Name || m.from == former[1].Name)
				})
				// No present member tells the copies that they are stale.
				reconnect := f.addFilter(func(m message) bool { return m.raft != nil && m.involvesNode(leader.Name) })
				for index, store := range former {
					store.Disk, store.Memory = disks[index], memories[index]
					store.Start()
				}
				f.advanceTime(electionDuration)
				require.Zero(t, voteCount.Load())
				for _, store := range former {
					// One that acknowledged its own removal is registered to hold that.
					if store.HasExited() {
						require.ErrorContains(t, store.WaitForExit(), "has forgotten the commit")
					}
					store.Stop()
				}
				reconnect()
				require.Equal(t, "new", f.getCell(rightRow))
			})
		})
	}
}

// skipHeldCommitCheck keeps a store from asking the coordinators what it has acknowledged, which a
// resumed process does not do.
func skipHeldCommitCheck() grpc.DialOption {
	return grpc.WithChainUnaryInterceptor(func(
		ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if commits, _ := request.(*pb.RegisterCommitsRequest); commits.GetHolderNodeId() != 0 {
			return nil
		}
		return invoke(ctx, method, request, response, connection, options...)
	})
}
