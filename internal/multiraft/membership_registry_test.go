package multiraft

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: a follower acknowledges an entry that commits under a new membership, and knows only
// the previous one. It reports that to a peer that recovers.
func TestEntryAfterMembershipChangeCarriesItsCommitIndex(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		leader, results := c.groups[1], make(chan error, 2)
		changeIndex := leader.GetLastPosition().Index + 1
		// The change commits only once the filter is removed.
		c.setFilter(func(e envelope) bool { return e.Type == int32(raftpb.MsgAppResp) })
		go func() {
			_, err := leader.AdvanceMove(c.term, Move{FromNodeID: 3})
			results <- err
		}()
		advanceClock(0)
		go func() { results <- leader.Propose(c.term, []byte("command"), nil) }()
		advanceClock(0)
		c.setFilter(nil)
		require.NoError(t, <-results)
		require.NoError(t, <-results)
		appends := slices.DeleteFunc(c.takeDelivered(), func(e envelope) bool {
			return !slices.ContainsFunc(e.Entries, func(entry *pb.RaftEntry) bool { return entry.Index > changeIndex })
		})
		require.NotEmpty(t, appends)
		for _, e := range appends {
			require.GreaterOrEqual(t, e.Commit, changeIndex)
		}
		membership, err := c.groups[2].ReadCommittedMembership()
		require.NoError(t, err)
		require.Nil(t, membership.FindNode(3))
	})
}
