package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// tickLeader returns the transcript of tickCount ticks of replica 1.
func (c *cluster) tickLeader(tickCount int) (transcript []string) {
	for range tickCount {
		c.nodes[1].Tick(0)
		transcript = append(transcript, c.runEvents()...)
	}
	return transcript
}

func TestLeaderRepeatsNoAppendWhoseAcknowledgementAwaitsRegistry(t *testing.T) {
	c := startCluster(t)
	c.holdEvents("registry")
	c.proposeCommand("command")
	c.runEvents()
	require.Equal(t, []string{
		"1->2 MsgHeartbeat term=2", "1->3 MsgHeartbeat term=2", "2->1 MsgHeartbeatResp term=2", "3->1 MsgHeartbeatResp term=2",
	}, c.tickLeader(heartbeatTicks))
}

func TestLeaderRepeatsLostAppendAfterOneHeartbeatInterval(t *testing.T) {
	c := startCluster(t)
	c.holdEvents("MsgApp")
	c.proposeCommand("command")
	c.runEvents()
	c.dropEvents()
	require.Contains(t, c.tickLeader(heartbeatTicks), "proposal: ok")
}
