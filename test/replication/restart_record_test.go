package replication

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
)

// replicaGroup is the coordinators or the first shard, so that one test covers both roles.
type replicaGroup struct {
	*fixture
	id    uint64
	nodes []*clustertest.Node
	// commit fails if the group has lost an earlier commit.
	commit func()
	// getRemedy returns the end of the text that reports a wait for missing.
	getRemedy func(missing *clustertest.Node) string
}

// runForEachRole calls test once all three replicas of the group take part.
func runForEachRole(t *testing.T, test func(replicaGroup)) {
	t.Parallel()
	t.Run("coordinator", func(t *testing.T) {
		clustertest.RunInVirtualTime(t, func(t *testing.T) {
			f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
			f.waitForCoordinatorRecovery()
			lastShardID := uint64(0)
			test(replicaGroup{f, coordinatorGroupID, f.CoordinatorNodes, func() {
				shardID := f.allocateShardID()
				require.Greater(t, shardID, lastShardID)
				lastShardID = shardID
			}, func(missing *clustertest.Node) string { return "--declare-lost " + missing.Address }})
		})
	})
	t.Run("store", func(t *testing.T) {
		clustertest.RunInVirtualTime(t, func(t *testing.T) {
			f := startFixture(t, clustertest.Options{})
			f.workload.verifyReplicas()
			test(replicaGroup{f, firstShardID, f.StoreNodes, func() {
				f.workload.commitTransactions(2)
				f.workload.verifyData()
			}, func(missing *clustertest.Node) string { return "cutwater declare-lost " + missing.Name }})
		})
	})
}

func (g replicaGroup) findRoles() (leader, follower, third *clustertest.Node) {
	leader = g.findLeader(g.id, g.nodes)
	return leader, excludeNode(g.nodes, leader)[0], excludeNode(g.nodes, leader)[1]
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
				g.markCrashed(leader.Name)
				raftCount := g.countMessages(func(m message) bool { return m.from == leader.Name && m.isInGroup(g.id) && !m.isRecovery() })
				// The second start has a record of the first, in which the replica did not recover.
				for range 2 {
					leader.Kill()
					leader.Start()
					g.waitForMessages("the replica has asked for a while", 100, func(m message) bool { return m.from == leader.Name && m.isInGroup(g.id) })
					require.Zero(g.t, raftCount.Load(), "%s took part in Raft", leader.Name)
					waits := g.client.ListRecoveryWaits(g.ctx)
					require.Len(g.t, waits, 1)
					require.Equal(g.t, leader.Name, waits[0].WaitingNode)
					require.Contains(g.t, waits[0].Description, g.getRemedy(down))
				}
				down.Start()
				g.commit()
				g.waitUntil("no wait is reported", func() bool { return len(g.client.ListRecoveryWaits(g.ctx)) == 0 })
			})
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
			g.waitForMessages(node.Name+" takes part", 5, func(m message) bool { return m.from == node.Name && m.isInGroup(g.id) && !m.isRecovery() })
		}
		waitForReplica(moved)
		// A witness must remember the copy's run across a restart of its own.
		lagging.Kill()
		lagging.Start()
		waitForReplica(lagging)
		g.requireNoElectionAfterRollback(rollback{groupID: g.id, leader: leader, lagging: lagging, rolledBack: moved, disk: disk, commit: func() {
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
		"before the catalog write": func(operation errorfs.Op) bool { return isWrite(operation) && isCatalogFile(operation.Path) },
		"after the catalog write":  isCatalogSync,
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				interrupted := f.StoreNodes[1]
				disk := f.attachDiskFault(interrupted)
				f.workload.verifyReplicas()
				f.transferLeader(leftRow, f.StoreNodes[0])
				f.StoreNodes[2].Kill()
				disk.failOperations(matches, syscall.EIO)
				require.NoError(t, f.callRow(boundaryRow, newSplit(boundaryRow)))
				require.ErrorIs(t, f.waitForExit(interrupted), syscall.EIO)
				disk.removeInjector()
				interrupted.Start()
				f.setCell(rightRow, "committed")
				f.workload.verifyData()
			})
		})
	}
}
