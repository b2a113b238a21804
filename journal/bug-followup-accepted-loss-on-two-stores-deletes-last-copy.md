# With two stores on old copies, one deleted the last copy of shards that had moved to the other

**Found by** a model testing [the fix of accepted losses](bug-raft-accepted-loss-leaves-shards-unavailable.md). 10 of 30 pages that both copies together had were lost.

**Cause.** That fix first checked only the shards in which the store was a voter. The first store passed, and destroyed its stale replicas, although their new voter had none.

**Fix.** The store makes the plan of `recover-shards` for the whole cluster, and waits until it is empty. Package `salvage` is now in the layer of the store.

**Open.** A store that has no shard left of its own is not refused, so it accepts nothing and still destroys its stale replicas (`TestCopyOfDrainedStoreKeepsReplicaThatMovedToAnotherCopy`). Waiting for the same plan there would keep every rolled-back store from becoming ready while any other store is down.

**Test.** `TestAcceptedLossKeepsReplicaThatMovedToAnotherCopy`.

**Cost.** An acceptance waits until every store answers or is declared lost.
