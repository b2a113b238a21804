package replica

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

// startStalledFollower returns the append of one command, which replica 3 has received and not written.
// Its log writes stay pending until the next runEvents.
func startStalledFollower(t *testing.T) (*cluster, *pb.RaftMessage) {
	c := startCluster(t)
	c.proposeCommand("x")
	leader := c.nodes[1]
	ready := leader.Ready()
	message := ready.Messages[slices.IndexFunc(ready.Messages, func(message Message) bool { return message.NodeID == 3 })].Body
	require.Len(t, message.Entries, 1)
	c.handleReady(leader, ready)
	leader.Advance()
	c.stepWithoutWriting(3, message)
	return c, message
}

func (c *cluster) stepWithoutWriting(nodeID uint64, message *pb.RaftMessage) {
	n := c.nodes[nodeID]
	n.Step(message.From, message)
	c.handleReady(n, n.Ready())
	n.Advance()
}

func TestPendingResponseDoesNotRetainRepeatedAppend(t *testing.T) {
	c, message := startStalledFollower(t)
	repeated := message.CloneVT()
	entry := weak.Make(repeated.Entries[0])
	c.stepWithoutWriting(3, repeated)
	runtime.GC()
	require.Nil(t, entry.Value())
	require.Contains(t, c.runEvents(), "3->1 MsgAppResp index=3")
}

func TestStalledLogBoundsPendingResponses(t *testing.T) {
	c, message := startStalledFollower(t)
	for range 3 * maxPendingResponseCount {
		c.stepWithoutWriting(3, message.CloneVT())
	}
	responses := slices.DeleteFunc(c.runEvents(), func(line string) bool { return !strings.HasPrefix(line, "3->1 MsgAppResp") })
	require.Less(t, len(responses), 2*maxPendingResponseCount)
	c.proposeCommand("y")
	require.Contains(t, c.runEvents(), "3->1 MsgAppResp index=4")
}
