package multiraft

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

func (r *commandRecorder) MakeDurable(index uint64) (uint64, error) { return index, nil }

func TestLogShrinksWithoutFurtherWritesOnceAFollowerCatchesUp(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		c.setFilter(func(e envelope) bool { return e.toNodeID == 3 && len(e.Entries) > 0 })
		leader := c.groups[1]
		for range 2 * retainedCheckpointCount {
			require.NoError(t, leader.Propose(c.term, []byte("command"), nil))
			advanceClock(0)
			c.hosts[1].runOnEventLoop(c.hosts[1].takeCheckpoint)
		}
		countEntries := func() int {
			advanceClock(5 * time.Second)
			state := leader.getLogState()
			return int(state.Last.Index - state.Base.Index)
		}
		require.Equal(t, 2*retainedCheckpointCount, countEntries())
		c.setFilter(nil)
		require.Less(t, countEntries(), retainedCheckpointCount)
	})
}

// Failure: each process writes less than the retention, so none ever truncates the log.
func TestLogIsTruncatedAcrossRestarts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const retentionBytes, commandBytes = 64 << 10, 8 << 10
		disk, applied := vfs.NewMem(), InitialPosition
		for range 20 {
			log, err := raftlog.Open(disk, "log")
			require.NoError(t, err)
			host := NewHost(Config{NodeID: testNodeID, Log: log, LogRetentionBytes: retentionBytes, Owner: isolatedOwner{t: t}, Logger: slog.New(slog.DiscardHandler)})
			recorder := &commandRecorder{leaderTerms: make(chan uint64, 1)}
			group, err := host.NewGroup(GroupConfig{GroupID: 1, Membership: pb.NewMembership([]uint64{testNodeID}), Applied: applied, StateMachine: recorder})
			require.NoError(t, err)
			group.Start()
			require.NoError(t, group.Propose(<-recorder.leaderTerms, make([]byte, commandBytes), nil))
			advanceClock(time.Second)
			state := group.getLogState()
			group.Stop()
			host.Close()
			require.NoError(t, log.Close())
			// Each run appends one empty entry and one command.
			storedBytes := (state.Last.Index - state.Base.Index) / 2 * commandBytes
			require.LessOrEqual(t, storedBytes, uint64(retentionBytes))
			require.True(t, state.Base == InitialPosition || storedBytes >= retentionBytes/4, "only %d bytes are retained", storedBytes)
			applied = state.Last
		}
	})
}
