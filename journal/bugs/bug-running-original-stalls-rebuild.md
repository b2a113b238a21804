# An original that still runs stalls a rebuild from copies

**Who found it:** a model testing rebuilds from copies. It is no regression: 92a8b3d8 and 323556a5 showed it in one run each.

**How it showed:** the original of a store still ran and led a shard. The coordinators were rebuilt from copies at new addresses, so no heartbeat stopped it, and its copy ran at another address. In 3 of 5 runs on real processes, the rebuild stalled until the original ended, and the copy advised `declare-lost` for a running store. In the other 2, the rebuild finished, but stores were not ready. After the original had ended, two stores each kept two replicas that were not ready for 45 s, in 3 of 4 runs. No loss was seen.

**Cause, from the code alone:** Raft batches have no generation, so the copies follow the original. An open stream keeps its address, so their responses go to the original.

**Fix:** none was attempted, since no time remained to test one.

**Test:** `TestRebuildFromCopiesIgnoresRunningOriginal` is marked as expected to fail. It shows the stall, once the original has won the first election and the other stores have reached it before its copy starts. It does not show the stores that are not ready.

**Ended in v0.6.0,** in which [every recovery creates a new cluster](../decisions/recovery-as-new-cluster.md). `test/replication/recovery` has this trigger.
