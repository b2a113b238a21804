package multiraft

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/recovery"
	"github.com/cutwater/cutwater/internal/multiraft/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

// runWithThirdNodeDown calls test once leader and follower commit without down.
func runWithThirdNodeDown(t *testing.T, test func(s *simulation, leader, follower, down *simulatedNode), options ...func(*simulation)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 0, 3, options...)
		advanceClock(10 * time.Second)
		leaderIndex := slices.IndexFunc(s.nodes, func(n *simulatedNode) bool { return n.replica.Load().leaderTerm.Load() != 0 })
		down := s.nodes[(leaderIndex+2)%3]
		down.cutPower(0)
		s.requireProgress()
		test(s, s.nodes[leaderIndex], s.nodes[(leaderIndex+1)%3], down)
	})
}

func (s *simulation) requireProgress() {
	s.t.Helper()
	acknowledgedIndex := s.getAcknowledgedIndex()
	advanceClock(15 * time.Second)
	require.Greater(s.t, s.getAcknowledgedIndex(), acknowledgedIndex)
}

// requireWait checks that waiting takes no part until missing has returned.
func (s *simulation) requireWait(waiting, missing *simulatedNode) {
	s.t.Helper()
	acknowledgedIndex := s.getAcknowledgedIndex()
	advanceClock(15 * time.Second)
	require.Equal(s.t, acknowledgedIndex, s.getAcknowledgedIndex())
	require.Equal(s.t, map[uint64]int{missing.id: 1}, waiting.host.Load().CountWaitingReplicas())
	missing.start()
	s.requireProgress()
	require.Empty(s.t, waiting.host.Load().CountWaitingReplicas())
}

func TestKilledReplicasServeWhileThirdIsDown(t *testing.T) {
	runWithThirdNodeDown(t, func(s *simulation, leader, follower, _ *simulatedNode) {
		for _, killed := range [][]*simulatedNode{{leader}, {follower}, {leader, follower}} {
			for _, n := range killed {
				n.kill()
			}
			for _, n := range killed {
				n.start()
			}
			s.requireProgress()
		}
	}, omitRegistry)
}

func TestRebootedReplicasRecoverFromRegistryWhileThirdIsDown(t *testing.T) {
	runWithThirdNodeDown(t, func(s *simulation, leader, follower, _ *simulatedNode) {
		leader.cutPower(0)
		follower.cutPower(0)
		leader.start()
		follower.start()
		s.requireProgress()
	})
}

func TestRebootedReplicaWithIncompleteRecordWaitsForThird(t *testing.T) {
	runWithThirdNodeDown(t, func(s *simulation, leader, _, down *simulatedNode) {
		leader.cutPower(0)
		leader.start()
		s.requireWait(leader, down)
	}, func(s *simulation) { s.registry.staysIncomplete = true })
}

func TestReplicaWithoutProofWaitsForThird(t *testing.T) {
	t.Parallel()
	for name, restartNode := range map[string]func(*simulation, *simulatedNode){
		"power loss": func(_ *simulation, n *simulatedNode) {
			n.cutPower(100)
			n.start()
		},
		"old disk under the same boot": func(s *simulation, n *simulatedNode) {
			n.saveOldDisk()
			s.requireProgress()
			n.kill()
			n.restartWithOldDisk()
		},
		"crash before recovery": func(_ *simulation, n *simulatedNode) {
			n.cutPower(100)
			n.start()
			advanceClock(time.Second)
			n.kill()
			n.start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithThirdNodeDown(t, func(s *simulation, leader, _, down *simulatedNode) {
				restartNode(s, leader)
				s.requireWait(leader, down)
			}, omitRegistry)
		})
	}
}

// Failure: a replica that has skipped recovery, and waits for entries or a snapshot, takes
// the commit index of a heartbeat for its leader's. Its node reports that it is ready.
func TestReplicaWithProofIsNotUpToDateWhileItLacksEntries(t *testing.T) {
	runWithThirdNodeDown(t, func(s *simulation, _, follower, third *simulatedNode) {
		third.start()
		s.requireProgress()
		follower.kill()
		s.requireProgress()
		s.setFilter(func(e envelope) bool {
			return (e.toNodeID == follower.id && e.Type == int32(raftpb.MsgApp)) || (e.fromNodeID == follower.id && e.Type == int32(raftpb.MsgHeartbeatResp)) || s.interceptMessage(e)
		})
		follower.start()
		advanceClock(5 * time.Second)
		group := follower.replica.Load().group
		require.NotZero(s.t, group.GetLeaderNodeID())
		require.False(s.t, group.IsUpToDate())
		s.setFilter(s.interceptMessage)
		s.requireProgress()
		require.True(s.t, follower.replica.Load().group.IsUpToDate())
	})
}

// Failure: a replica is killed between its recovery and the sync of the term that it
// learned, and its successor follows a deposed leader.
func TestInheritedBoundsRaiseTerm(t *testing.T) {
	t.Parallel()
	host := startHost(t)
	require.NoError(t, host.config.RestartRecord.PutBounds(raftlog.ID{Group: 1, Replica: 1}, recovery.Bounds{Term: 5}))
	group, _ := newTestGroup(t, host, testNodeID, 2, 3)
	require.EqualValues(t, 5, group.replica.Ready().Writes[0].Update.HardState.Term)
}

func TestRecoveryRaisesTermAndRecordsBounds(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		c.groups[2].Stop()
		c.setFilter(func(e envelope) bool { return e.RecoveryQuery == nil && e.RecoveryReply == nil })
		raiseTerm(c.groups[3])
		require.NoError(t, c.hosts[2].config.RestartRecord.DeleteBounds(c.groups[2].id))
		c.startReplica(2)
		advanceClock(0)
		last := c.groups[1].GetLastPosition()
		require.Equal(t, c.term+1, c.groups[2].GetStoredTerm())
		require.Equal(t, &recovery.Bounds{Term: c.term + 1, Position: last, LastIndex: last.Index}, c.hosts[2].config.RestartRecord.GetBounds(c.groups[2].id))
	})
}

// isRecovering reports whether group, which has not been started, queries its peers at its first tick.
func isRecovering(group *Group) (hasQuery bool) {
	group.host.runOnEventLoop(func() {
		group.replica.Tick(0)
		hasQuery = slices.ContainsFunc(group.replica.Ready().Messages, func(message replica.Message) bool { return message.Body.RecoveryQuery != nil })
		group.replica.Advance()
	})
	return hasQuery
}

// Failure: a replica keeps its bounds although its log has dropped acknowledged entries.
func TestReplicaThatLosesItsLogRecoversAgain(t *testing.T) {
	t.Parallel()
	id := raftlog.ID{Group: 1, Replica: 1}
	for name, changeLog := range map[string]func(*Host) error{
		"log is removed": func(host *Host) error { return host.RemoveLog(id) },
		"state machine is older than the log": func(host *Host) error {
			return host.writeAndWait(&raftlog.Update{ID: id, Reset: &raftlog.Position{Term: 2, Index: 10}})
		},
	} {
		host := startHost(t)
		require.NoError(t, host.DeclareNewGroup(id.Group, pb.NewMembership([]uint64{testNodeID, 2, 3})))
		group, _ := newTestGroup(t, host, testNodeID, 2, 3)
		require.False(t, isRecovering(group), name)
		require.NoError(t, changeLog(host))
		group, _ = newTestGroup(t, host, testNodeID, 2, 3)
		require.True(t, isRecovering(group), name)
	}
}
