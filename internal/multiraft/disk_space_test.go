package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/knownbug"
)

// isolateHealthyFollower commits 3 MiB that node 2 refuses with availableBytes free. It then
// disconnects node 3, and returns whether a further command is applied.
func (c *testCluster) isolateHealthyFollower(availableBytes uint64) (isApplied bool) {
	const commandCount = 6
	c.setAvailableBytes(2, availableBytes)
	for range commandCount {
		require.NoError(c.t, c.groups[1].Propose(c.term, make([]byte, 512<<10), nil))
	}
	advanceClock(5 * time.Second)
	require.Empty(c.t, c.listAppliedCommands(2), "the emergency space is not for a follower that no quorum needs")
	c.setFilter(func(e envelope) bool { return e.involvesNode(3) })
	c.startProposal("later")
	advanceClock(30 * time.Second)
	return len(c.listAppliedCommands(1)) > commandCount
}

// Failure: no append reaches the uncommitted entry, so the follower refuses each of them.
func TestFullFollowerTakesCommittedEntriesThatPrecedeStalledEntry(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		require.True(t, c.isolateHealthyFollower(24<<20))
	})
}

// Failure: the only quorum includes a follower that cannot store the committed entries.
func TestGroupCommitsIfLagOfFullFollowerExceedsEmergencySpace(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		isApplied := c.isolateHealthyFollower(16 << 20)
		knownbug.ExpectFailure(t, "full-follower-stalls-shard-while-other-is-down", func(t require.TestingT) {
			require.True(t, isApplied)
		})
	})
}
