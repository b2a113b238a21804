package rollback

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// replicaGroup is the coordinators or the first shard, so that one test covers both roles.
type replicaGroup struct {
	*fixture.Fixture
	id    uint64
	nodes []*clustertest.Node
	// commit fails if the group has lost an earlier commit.
	commit func()
	// getRemedy returns the end of the text that reports a wait for missing.
	getRemedy func(missing *clustertest.Node) string
}

// runForEachRole calls test once all three replicas of the group take part.
func runForEachRole(t *testing.T, test func(replicaGroup), storeDialOptions ...grpc.DialOption) {
	t.Parallel()
	t.Run("coordinator", func(t *testing.T) {
		clustertest.RunInVirtualTime(t, func(t *testing.T) {
			f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
			f.WaitForCoordinatorRecovery()
			lastShardID := uint64(0)
			test(replicaGroup{f, fixture.CoordinatorGroupID, f.CoordinatorNodes, func() {
				shardID := f.AllocateShardID()
				require.Greater(t, shardID, lastShardID)
				lastShardID = shardID
			}, func(missing *clustertest.Node) string { return "--declare-lost " + missing.Address }})
		})
	})
	t.Run("store", func(t *testing.T) {
		clustertest.RunInVirtualTime(t, func(t *testing.T) {
			f := fixture.Start(t, clustertest.Options{}, storeDialOptions...)
			f.Workload.VerifyReplicas()
			test(replicaGroup{f, fixture.FirstShardID, f.StoreNodes, func() {
				f.Workload.CommitTransactions(2)
				f.Workload.VerifyData()
			}, func(missing *clustertest.Node) string { return "cutwater declare-lost " + missing.Name }})
		})
	})
}

func (g replicaGroup) findRoles() (leader, follower, third *clustertest.Node) {
	leader = g.FindLeader(g.id, g.nodes)
	return leader, fixture.ExcludeNode(g.nodes, leader)[0], fixture.ExcludeNode(g.nodes, leader)[1]
}

func TestNodeWithProofServesWhileAnotherIsDown(t *testing.T) {
	runForEachRole(t, func(g replicaGroup) {
		leader, follower, down := g.findRoles()
		down.Kill()
		g.commit()
		for _, stopNode := range []func(*clustertest.Node){(*clustertest.Node).Kill, (*clustertest.Node).Shutdown} {
			for _, restarted := range [][]*clustertest.Node{{leader}, {follower}, {leader, follower}} {
				for _, node := range restarted {
					stopNode(node)
				}
				for _, node := range restarted {
					node.Start()
				}
				g.commit()
			}
		}
	})
}

func TestNodeWithoutProofWaitsForMissingNode(t *testing.T) {
	t.Parallel()
	for name, stopNode := range map[string]func(replicaGroup, *clustertest.Node){
		"power loss": func(_ replicaGroup, node *clustertest.Node) { node.CutPower(rand.New(rand.NewPCG(1, 0))) },
		"old disk under the same boot": func(g replicaGroup, node *clustertest.Node) {
			disk := node.CopyDisk()
			g.commit()
			node.Kill()
			node.Disk = disk
		},
	} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(g replicaGroup) {
				leader, _, down := g.findRoles()
				down.Kill()
				stopNode(g, leader)
				g.MarkCrashed(leader.Name)
				raftCount := g.CountMessages(func(m fixture.Message) bool { return m.From == leader.Name && m.IsInGroup(g.id) && !m.IsRecovery() })
				// The second start has a record of the first, in which the replica did not recover.
				for range 2 {
					leader.Kill()
					leader.Start()
					g.WaitForMessages("the replica has asked for a while", 100, func(m fixture.Message) bool { return m.From == leader.Name && m.IsInGroup(g.id) })
					require.Zero(g.T, raftCount.Load(), "%s took part in Raft", leader.Name)
					waits := admin.New(g.Client).ListRecoveryWaits(g.Ctx)
					require.Len(g.T, waits, 1)
					require.Equal(g.T, leader.Name, waits[0].WaitingNode)
					require.Contains(g.T, waits[0].Description, g.getRemedy(down))
				}
				down.Start()
				g.commit()
				g.WaitUntil("no wait is reported", func() bool { return len(admin.New(g.Client).ListRecoveryWaits(g.Ctx)) == 0 })
			}, fixture.ReportIncompleteRecords())
		})
	}
}

// Failure: the original directory still matches the record on its machine, although a copy
// has since acknowledged commits on another.
func TestOriginalOfCopyThatRanElsewhereElectsNoLeader(t *testing.T) {
	runForEachRole(t, func(g replicaGroup) {
		leader, moved, lagging := g.findRoles()
		moved.Stop()
		disk, memory := moved.CopyDisk(), moved.Memory
		moved.Memory = vfs.NewMem()
		moved.Start()
		waitForReplica := func(node *clustertest.Node) {
			g.WaitForMessages(node.Name+" takes part", 5, func(m fixture.Message) bool { return m.From == node.Name && m.IsInGroup(g.id) && !m.IsRecovery() })
		}
		waitForReplica(moved)
		// A witness must remember the copy's run across a restart of its own.
		lagging.Kill()
		lagging.Start()
		waitForReplica(lagging)
		requireNoElectionAfterRollback(g.Fixture, rollback{groupID: g.id, leader: leader, lagging: lagging, rolledBack: moved, disk: disk, commit: func() {
			g.commit()
			moved.Memory = memory
		}})
		g.commit()
	})
}

// Failure: the new shard's replica is not known to be new, and waits for the third store.
func TestSplitThatIsInterruptedWhileStoreIsDownLeavesBothShardsServing(t *testing.T) {
	t.Parallel()
	for name, matches := range map[string]func(errorfs.Op) bool{
		"before the catalog write": func(operation errorfs.Op) bool {
			return fixture.IsWrite(operation) && fixture.IsCatalogFile(operation.Path)
		},
		"after the catalog write": fixture.IsCatalogSync,
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{})
				interrupted := f.StoreNodes[1]
				disk := f.AttachDiskFault(interrupted)
				f.Workload.VerifyReplicas()
				f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
				f.StoreNodes[2].Kill()
				disk.FailOperations(matches, syscall.EIO)
				require.NoError(t, f.CallRow(fixture.BoundaryRow, fixture.NewSplit(fixture.BoundaryRow)))
				require.ErrorIs(t, f.WaitForExit(interrupted), syscall.EIO)
				disk.RemoveInjector()
				interrupted.Start()
				f.SetCell(fixture.RightRow, "committed")
				f.Workload.VerifyData()
			})
		})
	}
}
