package multiraft

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/replica"
	"github.com/cutwater/cutwater/internal/network/rpc"
)

const oversizedCommandBytes = rpc.MaxItemBytes + 2*rpc.MaxBatchBytes

func TestOversizedCommandIsRefusedAndLeadershipContinues(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		require.ErrorContains(t, c.groups[1].Propose(c.term, make([]byte, oversizedCommandBytes), nil), "the limit is")
		require.NoError(t, c.groups[1].Propose(c.term, []byte("next"), nil))
		require.Equal(t, []string{"next"}, c.recorders[1].commands)
	})
}

// Data directory version 4 had no limit, so a log can have such an entry.
func TestOversizedEntryOfLogIsReplicated(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		c.setFilter(func(e envelope) bool { return e.involvesNode(3) })
		command, leader := bytes.Repeat([]byte("entry"), oversizedCommandBytes/5), c.groups[1]
		result := make(chan error, 1)
		c.hosts[1].runOnEventLoop(func() {
			leader.replica.Propose(c.term, &replica.Proposal{Entry: &raftpb.Entry{Data: command}, Done: func(err error) { result <- err }})
		})
		advanceClock(100 * time.Millisecond)
		require.Equal(t, 1, len(result), "results of the proposal")
		require.NoError(t, <-result)
		require.Equal(t, 1, len(c.recorders[2].commands))
		require.True(t, c.recorders[2].commands[0] == string(command), "the follower has applied another command")
	})
}
