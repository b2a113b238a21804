package rollback

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the announcement of the change clears the marks of the reboot, and the next leader keeps the timeline.
func TestRebootOfAllNodesStartsTimelineDespitePendingMemberChange(t *testing.T) {
	runForGroupSizes(t, []int{3, 6}, func(g coordinatorGroup) {
		timelineID, rebooted := fetchTimelineID(g.Fixture, g.CoordinatorNodes...), g.CoordinatorNodes
		killNodes(g.StoreNodes...)
		killNodes(rebooted...)
		g.AddCoordinator()
		for _, node := range rebooted {
			fixture.RestartWithDisk(node, node.Disk)
		}
		g.FindLeader(fixture.CoordinatorGroupID, g.CoordinatorNodes)
		g.AdvanceTime(2 * time.Second)
		leader := g.FindLeader(fixture.CoordinatorGroupID, g.CoordinatorNodes)
		leader.Kill()
		leader.Start()
		g.AdvanceTime(fixture.ElectionDuration)
		fixture.StartNodes(g.StoreNodes)
		require.NotEqual(g.T, timelineID, fetchTimelineID(g.Fixture, g.CoordinatorNodes...))
	})
}

// Failure: the rebooted leader takes a response from before a peer's start for the lack of a proof.
func TestTimelineContinuesIfOneCoordinatorHasRebooted(t *testing.T) {
	t.Parallel()
	for rebootedIndex := range 3 {
		t.Run(fmt.Sprint("rebootedIndex=", rebootedIndex), func(t *testing.T) {
			runForGroupSizes(t, []int{3}, func(g coordinatorGroup) {
				timelineID := fetchTimelineID(g.Fixture, g.CoordinatorNodes...)
				killNodes(g.CoordinatorNodes...)
				rebooted, early, late := g.CoordinatorNodes[rebootedIndex], g.CoordinatorNodes[(rebootedIndex+1)%3], g.CoordinatorNodes[(rebootedIndex+2)%3]
				early.Start()
				g.AdvanceTime(500 * time.Millisecond)
				rebooted.Memory = vfs.NewMem()
				fixture.StartNodes([]*clustertest.Node{rebooted, late})
				require.Equal(g.T, timelineID, fetchTimelineID(g.Fixture, g.CoordinatorNodes...))
			})
		})
	}
}

// While the timestamps are ahead of the clock, the oracle rarely commits a ceiling.
// Failure: the last one is truncated, so no rebooted follower regains its proof.
func TestTimelineContinuesAcrossRollingRebootWithStoppedClock(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1, Clock: new(fixture.ManualClock).GetTime, LogRetentionBytes: fixture.SmallLogRetentionBytes})
		timelineID := fetchTimelineID(f, f.CoordinatorNodes...)
		for range 500 {
			f.AllocateShardID()
		}
		f.AdvanceTime(fixture.ElectionDuration)
		leader := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
		for _, node := range append(fixture.ExcludeNode(f.CoordinatorNodes, leader), leader) {
			node.Shutdown()
			fixture.RestartWithDisk(node, node.Disk)
			f.AdvanceTime(fixture.ElectionDuration)
		}
		require.Equal(t, timelineID, fetchTimelineID(f, f.CoordinatorNodes...))
	})
}
