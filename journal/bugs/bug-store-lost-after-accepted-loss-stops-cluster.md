# A store that is lost just after an accepted loss stops the cluster when it returns

**Who found it:** a model testing the [fences of lost stores](bug-start-returning-lost-store-stops-cluster.md).

**How it showed:** two of three stores accepted a loss on old copies. The third answered their survey, was killed before they had caught up, and was declared lost. They continued without its commits. When it returned, up to all 12 shards had no leader until it was stopped. v0.4.0 fails too.

**Cause:** `salvage.StartHistory` fences only the stores that are lost at its survey, and `resolveAcceptedLoss` abandons the held commits before the replicas have recovered. A later `declare-lost` lets them recover without a store that has no fence.

**Open; no fix was built.** The candidate is to keep the accepted loss pending until every replica has caught up, and to repeat the fences if a store is declared lost meanwhile. Replicas do not recover while `isAcceptingLoss` holds, so that needs a second durable state, and the fence must precede the recovery that `declare-lost` permits.

**Test:** `TestStoreThatIsLostAfterAcceptedLossStopsNoShard`, marked as expected to fail. The bug shows only if the third store is not a registered holder of the last commit. Otherwise the copies exit with `lacks writes`.
