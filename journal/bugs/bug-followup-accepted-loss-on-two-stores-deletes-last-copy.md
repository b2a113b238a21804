# With two stores on old copies, one deleted the last copy of shards that had moved to the other

**Found by** a model testing [the fix of accepted losses](bug-raft-accepted-loss-leaves-shards-unavailable.md). 10 of 30 pages that both copies together had were lost.

**Cause.** That fix first checked only the shards in which the store was a voter. The first store passed, and destroyed its stale replicas, although their new voter had none.

**Fix.** The store makes the plan of `recover-shards` for the whole cluster, and waits until it is empty. Package `salvage` is now in the layer of the store.

A store that has no shard left of its own accepts nothing, and needed [a fix of its own](bug-copy-of-drained-store-deletes-last-replica.md).

**Test.** `TestAcceptedLossKeepsReplicaThatMovedToAnotherCopy`.

**Cost.** An acceptance waits until every store answers or is declared lost.
