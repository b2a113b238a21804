# A leader without the coordinators stays while a follower is down

**Who found it:** a model testing the health checks.

**How it showed:** one of three stores was stopped, and a second could open no new connection while the coordinators restarted. The shards that it led committed nothing, but `status` listed them as available.

**Cause:** a forced election needs a quorum of voters without the leader. `status` took a response to its probe as availability, but the probe needs no commit registry.

**Fix of `status`:** first inferred from heartbeats, and [later confirmed by the leader](bug-status-lists-silent-leader-as-available.md).

**Fix of the outage:** the leader cannot tell whether all coordinators are down, but a follower that reaches them can. If the other voters are no quorum, that follower requests a transfer over the existing Raft connection, and the leader votes for it.

Raft starts a transfer only once the target has acknowledged the whole log, and the registry's gate holds those acknowledgements. So the leader gives Raft that of the target, unless a quorum would then be beyond the registered position. No unregistered entry commits, which is the rule that `model_registry.pml` checks.

| Option | Why not |
|---|---|
| The follower campaigns at once | It loses if it lacks the last entry, and the deposed leader cannot register a candidacy. |
| The leader sends `MsgTimeoutNow` by the gate's count | After 512 unacknowledged appends, Raft sends the follower no further entries. |
| Request whenever the coordinators name a silent store | Built first. Coordinators with fsyncs of 4 s make all stores look silent, and `TestSlowCommitRegistryMovesNoShardLeader` failed. A follower now requests only after 6 s of prompt heartbeats. |

**Tests:** `TestSilentLeaderIsReplacedWhileFollowerIsDown` and `TestSilentLeaderWithUnregisteredEntriesIsReplaced` failed without the fix. `TestTransferRequestsCommitNoUnregisteredEntry` checks the gate.

**Cost:** the shard still commits nothing for the 6 s until its leader counts as silent.
