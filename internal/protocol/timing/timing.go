// Package timing has the durations that depend on each other across packages. Its test states
// their relations. No safety property depends on any of them. A duration that concerns only one
// package is defined beside its code.
package timing

import "time"

// The Raft durations below, in ticks.
const (
	RaftHeartbeatTicks = 3
	ElectionTicks      = 10
	LeaderTimeoutTicks = 4 * RaftHeartbeatTicks
)

// Raft.
const (
	// RaftTick is the resolution of all Raft timers.
	RaftTick = 100 * time.Millisecond
	// QuorumFallbackTimeout is how long the coordinators' leader waits for a minimal quorum before it
	// sends to all followers. That is the most that a slow or failed follower adds to a request.
	QuorumFallbackTimeout = RaftTick / 10
	// RaftHeartbeatInterval separates a leader's probes of its followers.
	RaftHeartbeatInterval = RaftHeartbeatTicks * RaftTick
	// ElectionTimeout makes a replica without a leader campaign after one to two times its value.
	// Raft also aborts a leadership transfer after it.
	ElectionTimeout = ElectionTicks * RaftTick
	// LeaderTimeout is how long a follower waits for a heartbeat before it campaigns.
	LeaderTimeout = LeaderTimeoutTicks * RaftTick
)

// Leadership transfers and shutdown.
const (
	// HealthCheckInterval separates a node's checks of the replicas that it leads.
	HealthCheckInterval = 500 * time.Millisecond
	// StallTimeout is how long a leader may apply no committed entry. It exceeds the apply of
	// the largest entry on a busy machine.
	StallTimeout = 3 * time.Second
	// TransferCheckTimeout bounds the call that asks a node whether it can lead. Raft would abort
	// a transfer with a longer round trip.
	TransferCheckTimeout = ElectionTimeout
	// TransferTimeout bounds one attempt to transfer a leadership.
	TransferTimeout = TransferCheckTimeout + ElectionTimeout
	// ShutdownTransferTimeout bounds the leadership transfers of a stopping node.
	ShutdownTransferTimeout = 10 * time.Second
	// ProcessStopTimeout is the launcher's time from SIGTERM to SIGKILL.
	ProcessStopTimeout = ShutdownTransferTimeout + 5*time.Second
)

// Reports to the coordinators.
const (
	// StoreHeartbeatInterval separates a store's heartbeats. They coincide with Raft's, so that
	// an idle store wakes once for both.
	StoreHeartbeatInterval = 2 * RaftHeartbeatInterval
	// StoreSuspectTimeout is the heartbeat age from which a store receives no replica or leader.
	StoreSuspectTimeout = 2 * time.Second
	// SilentLeaderTimeout is the heartbeat age from which a store's leaders are replaced. It exceeds
	// the time in which a store finds a new leader of the coordinators, or a tunnel to it.
	SilentLeaderTimeout = 3 * StoreSuspectTimeout
	// PlacementInterval separates the coordinator's planning passes.
	PlacementInterval = 500 * time.Millisecond
	// LinkReportInterval separates the reports of a process that has faulty network links.
	LinkReportInterval = time.Second
	// GatewayReportInterval separates the reports of a gateway's build.
	GatewayReportInterval = 2 * time.Second
)

// Leases.
const (
	// RenewalInterval separates the renewals of a lock or a claim.
	RenewalInterval = 500 * time.Millisecond
	// LockTTL is how long a primary lock lives after its last KEEP_ALIVE.
	LockTTL = 4 * RenewalInterval
	// DisconnectedLockTTL replaces LockTTL once the stream of any of the transaction's prewrites has
	// ended, or its shard has another leader. The owner has then probably failed too.
	DisconnectedLockTTL = 2 * RenewalInterval
	// ClaimTTL is how long a claim lives after its last renewal.
	ClaimTTL = 4 * RenewalInterval
	// ClaimGracePeriod is how long a new leader withholds the rows that it has inherited. A worker needs
	// the leader's announcement and two round trips to restore its claim on them.
	ClaimGracePeriod = 200 * time.Millisecond
	// PinTTL is how long a snapshot pin lives after its last renewal.
	PinTTL = 10 * time.Second
)

// Requests.
const (
	// StreamKeepAliveInterval separates a store's messages on a stream with pending requests.
	StreamKeepAliveInterval = 400 * time.Millisecond
	// StoreWaitTimeout is how long a request waits in a store for a lock, or for rows to claim,
	// before the client has to repeat it. It makes cancellation unnecessary.
	StoreWaitTimeout = time.Second
	// LinkProbeDelay is the least time without a response after which a network link is probed.
	LinkProbeDelay = 600 * time.Millisecond
	// StreamIdleTimeout is how long a store with pending requests may send nothing.
	StreamIdleTimeout = 1500 * time.Millisecond
	// AnnouncementTTL is how long a client believes a store that announces its leadership of a shard.
	AnnouncementTTL = 5 * time.Second
	// AnnouncementRetention is how long a new leader also announces itself on new streams.
	AnnouncementRetention = 2 * AnnouncementTTL
	// CoordinatorCallTimeout is how long one coordinator has to respond, or to show that it
	// runs, before the next is tried.
	CoordinatorCallTimeout = 1500 * time.Millisecond
	// MoveAdmissionTimeout bounds the call in which the coordinators admit a learner.
	MoveAdmissionTimeout = 2 * time.Second
	// ShardUnavailableTimeout is how long a shard may have no leader before calls to it fail.
	ShardUnavailableTimeout = 5 * time.Second
	// ProgressPollTimeout bounds a poll of all shards that several callers share.
	ProgressPollTimeout = 2 * ShardUnavailableTimeout
	// IngestWriteTimeout bounds a page's wait for its shard in a gateway.
	IngestWriteTimeout = 10 * time.Second
	// PrewriteTimeout is how long a transaction may hold locks before its commit point. Locks
	// hold back the stable timestamps of their shards.
	PrewriteTimeout = 30 * time.Second
)
