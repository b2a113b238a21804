package sharding

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// runRandomOperation splits, merges or moves a shard, or transfers its leadership.
func runRandomOperation(f *fixture.Fixture, random *rand.Rand) {
	digit := 1 + random.IntN(4)
	previousRow, row := fmt.Sprint(2*digit-1), fmt.Sprint(2*digit)
	listStores := func(row string) (members, others []*clustertest.Node) {
		membership := f.GetShard(row).Membership
		for _, node := range f.StoreNodes {
			if membership.FindNode(f.GetStoreID(node)) != nil {
				members = append(members, node)
			} else {
				others = append(others, node)
			}
		}
		return members, others
	}
	members, others := listStores(row)
	member := members[random.IntN(len(members))]
	switch random.IntN(6) {
	case 0, 1:
		f.SplitShard(row)
	case 2, 3:
		// With four stores, one move colocates any two shards.
		if _, leftOthers := listStores(previousRow); !slices.Equal(others, leftOthers) {
			f.MoveReplica(row, leftOthers[0], others[0])
		}
		f.MergeShards(previousRow, row)
	case 4:
		f.MoveReplica(row, member, others[0])
	default:
		f.TransferLeader(row, member)
	}
}

// In each round a store returns with a disk that was copied at an earlier moment of
// the run, or loses power. The seed fixes the operations, not their interleaving.
func TestRollbackAcrossRandomShardOperations(t *testing.T) {
	t.Parallel()
	for seed := range *fixture.SeedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{StoreCount: 4, LogRetentionBytes: fixture.SmallLogRetentionBytes << (seed % 2 * 10)})
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				stopLoad := f.Workload.StartLoad()
				oldDisks := map[*clustertest.Node][]*vfs.MemFS{}
				for range 4 {
					node := f.StoreNodes[random.IntN(len(f.StoreNodes))]
					for range 5 {
						oldDisks[node] = append(oldDisks[node], node.CopyDisk())
						runRandomOperation(f, random)
					}
					if random.IntN(4) == 0 {
						f.CyclePower(random, node)
					} else {
						f.MarkCrashed(node.Name)
						fixture.RestartWithDisk(node, oldDisks[node][random.IntN(len(oldDisks[node]))].CrashClone(vfs.CrashCloneCfg{}))
					}
					runRandomOperation(f, random)
					// Every replica catches up, so the next rollback is again of a minority.
					f.Workload.VerifyReplicas()
				}
				stopLoad()
			})
		})
	}
}
