# With a stalled majority of coordinators, their leader stayed ready and blamed the stores

**Found by** a model testing the operator's tools.

**Symptom.** The fsyncs of both followers hung, and every ingest failed. The leader stayed ready, listed the healthy stores as `suspect` for 12 of every 15 s, and `CutwaterShardsLeaderless` reset before it could fire.

**Cause.** Followers acknowledge Raft heartbeats without their disks, so the leader kept its term. Readiness and availability ignored the stalls that the followers report. Each store's heartbeat waited for the commit of a timestamp limit.

**Fix.** While the coordinators' quorum needs a stalled voter, no coordinator is ready, and `status`, the console and `cluster_leaderless_shards` count every shard as unavailable. A heartbeat no longer waits once the commit of a limit has been pending for 3 s. Its response has the last committed limit.

**Test.** `TestLeaderReportsStalledQuorumOfCoordinators`, which failed without the fix.

**Cost.** None measured. A heartbeat that has to commit something else, such as a new store, still waits.
