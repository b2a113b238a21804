package rollback

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: all voters have each entry with which two members leave the shard, so the registered
// position is still that of their copies. They elect a leader under their former membership.
func TestRestoredFormerMembersElectNoLeader(t *testing.T) {
	t.Parallel()
	for name, prepareMove := range map[string]func(*fixture.Fixture){
		"moved shard":            func(*fixture.Fixture) {},
		"merged and moved shard": func(f *fixture.Fixture) { f.MergeShards(fixture.LeftRow, fixture.RightRow) },
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{}, fixture.SkipStoreRecovery())
				f.SplitShard(fixture.BoundaryRow)
				former, leader := f.StoreNodes[:2], f.StoreNodes[2]
				for _, row := range []string{fixture.LeftRow, fixture.RightRow} {
					f.TransferLeader(row, leader)
					f.SetCell(row, "old")
				}
				f.AdvanceTime(time.Second)
				synctest.Wait()
				var disks, memories []*vfs.MemFS
				for _, store := range former {
					disks, memories = append(disks, store.CopyDisk()), append(memories, f.CopyMemory(store))
				}
				shardID := f.GetShard(fixture.RightRow).Id
				prepareMove(f)
				for _, store := range former {
					f.MoveReplica(fixture.RightRow, store, f.AddStore())
				}
				f.SetCell(fixture.RightRow, "new")
				for _, store := range former {
					store.Kill()
					f.MarkCrashed(store.Name)
				}
				voteCount := f.CountMessages(func(m fixture.Message) bool {
					return m.IsInGroup(shardID) && m.HasType(raftpb.MsgVote) && (m.From == former[0].Name || m.From == former[1].Name)
				})
				// No present member tells the copies that they are stale.
				reconnect := f.AddFilter(func(m fixture.Message) bool { return m.Raft != nil && m.InvolvesNode(leader.Name) })
				for index, store := range former {
					store.Disk, store.Memory = disks[index], memories[index]
					store.Start()
				}
				f.AdvanceTime(fixture.ElectionDuration)
				require.Zero(t, voteCount.Load())
				for _, store := range former {
					// One that acknowledged its own removal is registered to hold that.
					if store.HasExited() {
						require.ErrorContains(t, store.WaitForExit(), "log rollback detected")
					}
					store.Stop()
				}
				reconnect()
				require.Equal(t, "new", f.GetCell(fixture.RightRow))
			})
		})
	}
}
