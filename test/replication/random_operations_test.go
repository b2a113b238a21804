package replication

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/clustertest"
)

var seedCount = flag.Int("seeds", 2, "number of seeds for each randomized test")

// runRandomOperation splits, merges or moves a shard, or transfers its leadership.
func (f *fixture) runRandomOperation(random *rand.Rand) {
	digit := 1 + random.IntN(4)
	previousRow, row := fmt.Sprint(2*digit-1), fmt.Sprint(2*digit)
	listStores := func(row string) (members, others []*clustertest.Node) {
		membership := f.getShard(row).Membership
		for _, node := range f.StoreNodes {
			if membership.FindNode(f.getStoreID(node)) != nil {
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
		f.splitShard(row)
	case 2, 3:
		// With four stores, one move colocates any two shards.
		if _, leftOthers := listStores(previousRow); !slices.Equal(others, leftOthers) {
			f.moveReplica(row, leftOthers[0], others[0])
		}
		f.mergeShards(previousRow, row)
	case 4:
		f.moveReplica(row, member, others[0])
	default:
		f.transferLeader(row, member)
	}
}

// In each round a store returns with a disk that was copied at an earlier moment of
// the run, or loses power. The seed fixes the operations, not their interleaving.
func TestRollbackAcrossRandomShardOperations(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{StoreCount: 4, LogRetentionBytes: smallLogRetentionBytes << (seed % 2 * 10)})
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				stopLoad := f.workload.startLoad()
				oldDisks := map[*clustertest.Node][]*vfs.MemFS{}
				for range 4 {
					node := f.StoreNodes[random.IntN(len(f.StoreNodes))]
					for range 5 {
						oldDisks[node] = append(oldDisks[node], node.CopyDisk())
						f.runRandomOperation(random)
					}
					if random.IntN(4) == 0 {
						f.cyclePower(random, node)
					} else {
						f.markCrashed(node.Name)
						restartWithDisk(node, oldDisks[node][random.IntN(len(oldDisks[node]))].CrashClone(vfs.CrashCloneCfg{}))
					}
					f.runRandomOperation(random)
					// Every replica catches up, so the next rollback is again of a minority.
					f.workload.verifyReplicas()
				}
				stopLoad()
			})
		})
	}
}
