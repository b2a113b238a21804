package multiraft

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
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

// Failure: a quorum of a membership that the source lacks commits an entry, and a replica
// that forgets it recovers under the previous one.
func TestLeaderCommitsNothingUnderUnregisteredMembership(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		log, err := raftlog.Open(vfs.NewMem(), "log")
		require.NoError(t, err)
		permits := make(chan struct{}, 1)
		host := NewHost(Config{
			NodeID: testNodeID, Log: log, LogRetentionBytes: 1 << 30, Owner: isolatedOwner{t: t}, Logger: slog.New(slog.DiscardHandler),
			CommitRegistry: new(memoryRegistry).registerCommits,
			MembershipSource: func([]uint64) (map[uint64]*pb.Membership, error) {
				<-permits
				return map[uint64]*pb.Membership{}, nil
			},
		})
		group, recorder := newTestGroup(t, host, testNodeID)
		group.Start()
		defer func() {
			group.Stop()
			host.Close()
			require.NoError(t, log.Close())
		}()
		advanceClock(time.Minute)
		require.Empty(t, recorder.leaderTerms, "the sole voter has recovered without the source")
		permits <- struct{}{}
		term := <-recorder.leaderTerms
		_, err = group.AdvanceMove(term, Move{ToNodeID: 2})
		require.NoError(t, err)

		result := make(chan error, 1)
		go func() { result <- group.Propose(term, []byte("command"), nil) }()
		advanceClock(time.Minute)
		require.Empty(t, result)
		close(permits)
		require.NoError(t, <-result)
	})
}
