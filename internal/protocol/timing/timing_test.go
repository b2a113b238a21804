package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestDurationsAreOrdered(t *testing.T) {
	// failoverDuration allows for one split vote.
	const failoverDuration = LeaderTimeout + 2*ElectionTimeout
	for relation, durations := range map[string]struct{ shorter, longer time.Duration }{
		"a leader keeps its quorum after two lost heartbeats":         {3 * RaftHeartbeatInterval, ElectionTimeout},
		"the voters' leases have expired when a follower campaigns":   {ElectionTimeout, LeaderTimeout},
		"Raft aborts a transfer before the attempt ends":              {ElectionTimeout, TransferTimeout},
		"a stopping node can repeat a failed transfer":                {2 * TransferTimeout, ShutdownTransferTimeout},
		"a stopping node is not killed during its transfers":          {ShutdownTransferTimeout, ProcessStopTimeout},
		"a write outlasts the replacement of a stalled leader":        {StallTimeout + HealthCheckInterval + TransferTimeout + failoverDuration, IngestWriteTimeout},
		"a failover fails no call":                                    {failoverDuration, ShardUnavailableTimeout},
		"a write names an unavailable shard before it times out":      {StreamIdleTimeout + ShardUnavailableTimeout, IngestWriteTimeout},
		"a poll names an unavailable shard before it times out":       {StreamIdleTimeout + ShardUnavailableTimeout, ProgressPollTimeout},
		"a prewrite names an unavailable shard before it times out":   {StreamIdleTimeout + ShardUnavailableTimeout, PrewriteTimeout},
		"a planning pass follows each heartbeat":                      {PlacementInterval, StoreHeartbeatInterval},
		"a store is not suspect after two lost heartbeats":            {3 * StoreHeartbeatInterval, StoreSuspectTimeout},
		"a link with keep-alives is not probed":                       {StreamKeepAliveInterval, LinkProbeDelay},
		"a link with Raft heartbeats is not probed":                   {RaftHeartbeatInterval, LinkProbeDelay},
		"a cut link is probed before a follower campaigns":            {LinkProbeDelay, LeaderTimeout},
		"a stream outlasts two late keep-alives":                      {3 * StreamKeepAliveInterval, StreamIdleTimeout},
		"a move is admitted while one coordinator does not respond":   {CoordinatorCallTimeout, MoveAdmissionTimeout},
		"a lock and a claim outlast two lost renewals":                {3 * RenewalInterval, min(LockTTL, ClaimTTL)},
		"a lock outlasts the stream of an owner that renews it":       {RenewalInterval, DisconnectedLockTTL},
		"a snapshot pin outlasts a failover of the coordinator group": {CoordinatorCallTimeout + failoverDuration, PinTTL},
	} {
		assert.Less(t, durations.shorter, durations.longer, relation)
	}
}

func TestDurationsAreMultiplesOfTheirTimers(t *testing.T) {
	for name, timer := range map[string]struct{ duration, resolution time.Duration }{
		"RaftHeartbeatInterval":  {RaftHeartbeatInterval, RaftTick},
		"ElectionTimeout":        {ElectionTimeout, RaftTick},
		"LeaderTimeout":          {LeaderTimeout, RaftTick},
		"StallTimeout":           {StallTimeout, RaftTick},
		"StoreHeartbeatInterval": {StoreHeartbeatInterval, RaftHeartbeatInterval},
	} {
		assert.Zero(t, timer.duration%timer.resolution, name)
	}
}
