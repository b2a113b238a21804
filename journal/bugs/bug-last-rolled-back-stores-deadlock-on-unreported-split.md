# Two stores on old copies deadlock after an unreported split

**Who found it:** a model testing the last fixes.

**How it shows:** two stores were killed during splits, and restarted on old copies. The shards of that range stayed unavailable without a refusal, although the third store had every commit. v0.4.0 did the same. A random test also hung once after an unreported merge, and once without a diagnosis.

**Cause:** a store with lost writes installs a snapshot that lacks some of its rows only after `checkSuccessors`. That needs a commit in each gap of the shard map, whose quorum needs the snapshot.

**Open,** as `rolled-back-stores-deadlock-on-unreported-split`. No fix was attempted. A peer's replica could count for a gap too, as it does for a listed shard.

**Test:** `TestTwoCopiesCatchUpAfterUnreportedSplit`, which is marked as expected to fail. Its control reports the split. Both stores must detect their lost writes, so the test writes that evidence itself. Without that, it showed the bug in 4 of 10 runs with reboots, and in 5 of 40 without.
