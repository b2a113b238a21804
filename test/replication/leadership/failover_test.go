package leadership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func listNames(nodes []*clustertest.Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

// Failure: the followers wait for the leader timeout, which begins at most a heartbeat before the kill.
func TestKilledLeadersAreReplacedBeforeLeaderTimeout(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, Network: new(memnet.Network)})
		f.WaitForCoordinatorRecovery()
		f.SetCell("a", "before")
		leaders := []*clustertest.Node{f.FindLeader(fixture.FirstShardID, f.StoreNodes), f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)}
		startTime := time.Now()
		for _, leader := range leaders {
			leader.Kill()
		}
		f.SetCell("a", "after")
		require.Less(t, time.Since(startTime), timing.LeaderTimeout-timing.RaftHeartbeatInterval)
	})
}

// Failure: a registration waits for the call timeout at both silent coordinators in turn.
func TestCommitsResumeSoonAfterTwoAdjacentCoordinatorsAreCutOff(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		network := new(memnet.Network)
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 6, StoreCount: 1, Network: network})
		f.WaitForCoordinatorRecovery()
		f.SetCell("a", "before")
		leaderIndex := slices.Index(f.CoordinatorNodes, f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes))
		silent := listNames([]*clustertest.Node{f.CoordinatorNodes[leaderIndex], f.CoordinatorNodes[(leaderIndex+1)%len(f.CoordinatorNodes)]})
		all := append(listNames(slices.Concat(f.CoordinatorNodes, f.StoreNodes)), "client")
		require.NoError(t, f.CallRow("c", fixture.NewPrewrite("c", "c", f.AllocateTimestamp())))
		prewrite := fixture.NewPrewrite("b", "b", f.AllocateTimestamp())
		defer network.Block(silent, all)()
		defer network.Block(all, silent)()
		startTime := time.Now()
		require.NoError(t, f.CallRow("b", prewrite))
		require.Less(t, time.Since(startTime), 2*timing.CoordinatorCallTimeout)
	})
}

// Failure: a pending request leaves the silent leader only at the client's next check of its stream.
func TestPendingRequestFollowsAnnouncementAtOnce(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		network := new(memnet.Network)
		f := fixture.Start(t, clustertest.Options{Network: network})
		f.SetCell("a", "before")
		f.Router.StartWarmUp()
		require.NoError(t, f.CallRow("a", fixture.NewRead("a", 0)))
		leader := f.FindLeader(fixture.FirstShardID, f.StoreNodes)
		silent, silentID := []string{leader.Name}, f.GetStoreID(leader)
		all := append(listNames(slices.Concat(f.CoordinatorNodes, f.StoreNodes)), "client")
		announcementTimes := make(chan time.Time, 1)
		defer f.Router.WatchAnnouncements(func(announcement *pb.LeaderAnnouncement) {
			if announcement.NodeId != silentID {
				select {
				case announcementTimes <- time.Now():
				default:
				}
			}
		})()
		defer network.Block(silent, all)()
		defer network.Block(all, silent)()
		require.NoError(t, f.CallRow("a", fixture.NewRead("a", 0)))
		require.Less(t, time.Since(<-announcementTimes), 20*time.Millisecond)
	})
}
