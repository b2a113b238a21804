# Two stores on old copies deadlock after an unreported split or merge

**Who found it:** a model testing the last fixes.

**How it showed:** two stores were killed during splits, and restarted on old copies. The shards of that range stayed unavailable without a refusal, although the third store had every commit. v0.4.0 did the same. A random test also hung once after an unreported merge, and once without a diagnosis.

**Cause:** a store with lost writes installs a snapshot that lacks some of its rows only after `checkSuccessors`. That accepted a peer's replica only for a shard that the shard map lists, under the listed ID. It needed a commit in each gap of the map, and in each listed shard that had been merged away. The quorum for that commit needed the snapshot, and only a leader reports a shard.

**Fix:** peers' replicas count by their rows too. Each row of the gap or the listed shard must be in a replica whose epoch exceeds both the stale and the listed one, and whose shard has a member on this store. Shards of other stores still need a commit. The rules for votes and quorums are unchanged: the new replica recovers its bounds from the registry.

**Cost:** for a gap, the check asks every store for its replicas, since nothing names the members. No format or protocol changes.

**Tests:** `TestTwoCopiesCatchUpAfterUnreportedSplit` and `TestTwoCopiesCatchUpAfterUnreportedMerge` fail without the fix, and their controls report the change. Both stores must detect their lost writes, so the tests write that evidence themselves. `TestGapOfShardMapNeedsLaterReplicasOfAllItsRows` lists the replicas that are no evidence.

A temporary test made random splits and merges, withheld the last reports in half of its seeds, and restarted two stores on copies of random ages. It hung in 40 of 500 seeds without the fix, and in none with it. The undiagnosed hang left no seed, so it is not known to be one of these.
