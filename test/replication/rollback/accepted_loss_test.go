package rollback

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Only the former coordinators knew of the commit, so the recovery drops it.
func TestRecoveryFromCopyOfOnlyHolderStartsNewHistory(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		store := f.StoreNodes[0]
		f.SetCell(fixture.LeftRow, "copied")
		restoreRunningStore(f, store, vfs.NewMem())
		lostTimestamp := f.AllocateTimestamp()
		f.Recover(store)
		require.Equal(t, "copied", f.GetCell(fixture.LeftRow))
		require.Greater(t, f.GetHistoryStart(), lostTimestamp)
	})
}

// Failure: the list without the leader's address excuses the only holder of a commit.
func TestShortenedAddressListExcusesNoVoterWithoutAcceptedLoss(t *testing.T) {
	runForGroupSizes(t, []int{3}, func(g coordinatorGroup) {
		g.leader.Kill()
		remaining := fixture.ExcludeNode(g.CoordinatorNodes, g.leader)
		fixture.StopNodes(remaining)
		g.CoordinatorNodes = remaining
		require.Zero(g.T, g.CountVotesAfterRestart(remaining, []*vfs.MemFS{remaining[0].Disk, remaining[1].Disk}, func() {}))
		require.Contains(g.T, fmt.Sprint(admin.New(g.Client).ListRecoveryWaits(g.Ctx)), "with: --accept-data-loss")
	})
}

// A copy of the directory runs on another machine while the lagging members are down. Failure: only
// those run when the original returns, and confirm its restart record.
func TestOriginalOfCoordinatorCopyAllocatesNoShardIDTwice(t *testing.T) {
	runForGroupSizes(t, []int{3, 4, 6}, func(g coordinatorGroup) {
		// A store that has heard of the commit would stop the coordinators.
		g.StoreNodes[0].Stop()
		moved := g.holders[0]
		killNodes(g.lagging...)
		moved.Stop()
		originalDisk, originalMemory := moved.Disk, moved.Memory
		fixture.RestartWithDisk(moved, moved.CopyDisk())
		first, err := routing.CallCoordinator(g.NewDeadline(fixture.ElectionDuration), g.Router, pb.CoordinatorClient.AllocateShardID, &pb.Empty{})
		require.Equal(g.T, len(g.CoordinatorNodes) == 3, err != nil, "only in a group of three does the copy lack a blocking set")
		g.leader.Kill()
		killNodes(g.holders...)

		moved.Disk, moved.Memory = originalDisk, originalMemory
		moved.Start()
		fixture.StartNodes(g.lagging)
		second, err := routing.CallCoordinator(g.NewDeadline(2*fixture.ElectionDuration), g.Router, pb.CoordinatorClient.AllocateShardID, &pb.Empty{})
		require.True(g.T, err != nil || second.ShardId > first.GetShardId(), "shard ID %d was allocated twice", first.GetShardId())
		g.leader.Start()
		require.Greater(g.T, g.AllocateShardID(), first.GetShardId())
	})
}

// fetchTimelineID returns the ID of the current timeline, from whichever of nodes leads.
func fetchTimelineID(f *fixture.Fixture, nodes ...*clustertest.Node) (timelineID []byte) {
	var clients []pb.CoordinatorClient
	for _, node := range nodes {
		clients = append(clients, pb.NewCoordinatorClient(f.DialNode(node)))
	}
	f.WaitUntil("a coordinator allocates a timestamp", func() bool {
		for _, client := range clients {
			stream, err := client.AllocateTimestamps(f.Ctx)
			if err != nil || stream.Send(&pb.TimestampRequest{Count: 1}) != nil {
				continue
			}
			if response, err := stream.Recv(); err == nil {
				timelineID = response.Timelines[len(response.Timelines)-1].Id
			}
		}
		return timelineID != nil
	})
	return timelineID
}

func TestRebootOfSoleCoordinatorStartsNewTimeline(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		node := f.CoordinatorNodes[0]
		disk, timelineID := node.CopyDisk(), fetchTimelineID(f, node)
		f.StoreNodes[0].Stop()
		f.AllocateShardID()
		fixture.RestartWithDisk(node, disk)
		f.StoreNodes[0].Start()
		require.NotEqual(t, timelineID, fetchTimelineID(f, node))
	})
}

// Failure: the peer that has kept running is elected, and continues the timeline.
func TestDeclareLostStartsNewTimelineUnderAnyLeader(t *testing.T) {
	runForGroupSizes(t, []int{3}, func(g coordinatorGroup) {
		rebooted, running, timelineID := g.holders[0], g.lagging[0], fetchTimelineID(g.Fixture, g.leader)
		synctest.Wait()
		killNodes(g.leader, rebooted)
		g.AddFilter(func(m fixture.Message) bool { return m.From == rebooted.Name && m.HasType(raftpb.MsgPreVote) })
		g.LostCoordinators = []string{g.leader.Address}
		fixture.RestartWithDisk(rebooted, rebooted.Disk)
		require.NotEqual(g.T, timelineID, fetchTimelineID(g.Fixture, running))
	})
}

// Failure: the rebooted member is elected, and ends the timeline although its peers have proven continuity.
func TestRecoveryFromCurrentPeersKeepsTimeline(t *testing.T) {
	runForGroupSizes(t, []int{6}, func(g coordinatorGroup) {
		timelineID := fetchTimelineID(g.Fixture, g.leader)
		killNodes(g.lagging...)
		g.AddFilter(func(m fixture.Message) bool { return containsNode(g.holders, m.From) && m.HasType(raftpb.MsgPreVote) })
		fixture.RestartWithDisk(g.leader, g.leader.Disk)
		require.Equal(g.T, timelineID, fetchTimelineID(g.Fixture, g.leader))
	})
}
