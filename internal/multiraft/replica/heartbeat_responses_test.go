package replica

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: the leader encodes the follower's missing entries once for each response, and freezes meanwhile.
func TestQueuedHeartbeatResponsesCauseOneAppendInEachTick(t *testing.T) {
	c := newCluster(t)
	c.holdEvents("1->3")
	c.nodes[1].Tick(0)
	c.runEvents()
	c.proposeCommand("x")
	c.runEvents()
	for range 2 {
		c.dropEvents()
		c.holdEvents("1->3")
		for range 1000 {
			c.nodes[1].Step(3, &pb.RaftMessage{From: 3, To: 1, Type: int32(raftpb.MsgHeartbeatResp), Term: leaderTerm})
		}
		c.runEvents()
		appendCount := 0
		for _, e := range c.pending {
			if strings.HasPrefix(e.line, "1->3 MsgApp after 1/1, entries=2") {
				appendCount++
			}
		}
		require.Equal(t, 1, appendCount)
		c.nodes[1].Tick(0)
		c.runEvents()
	}
}
