# A leader without the coordinators stays while a follower is down

**Who found it:** a model testing the health checks.

**How it showed:** one of three stores was stopped, and a second could open no new connection while the coordinators restarted. The shards that it led committed nothing, but `status` listed them as available.

**Cause:** a forced election needs a quorum of voters without the leader. `status` took a response to its probe as availability, but the probe needs no commit registry.

**Fix of `status`:** a shard is unavailable if no running store is known to lead it and its running voters are no quorum. The rule does not apply under a new leader of the coordinators, which lacks heartbeats. An unknown leader alone does not count, since that is normal after each election and split.

**Still open:** the outage, as `silent-leader-stays-while-follower-is-down`. No fix was attempted. The leader could transfer its leadership while `CheckRegistry` fails, but must not when all coordinators are down, and it cannot tell the two cases apart yet.

**Tests:** `TestStatusReportsShardOfSilentLeaderAsUnavailable`, and the marked `TestSilentLeaderIsReplacedWhileFollowerIsDown`.

**Cost:** if the heartbeats of the leader and of a majority are over 2 s late, `status` lists a shard as unavailable even if it commits.
