# After an accepted loss, commits did not notify an observer that was registered since the copy

**Found by** a model testing the fixes of recovery. 0 of 100 later rows were observed, and `Wait` succeeded.

**Cause.** The copy's replicas went on with their old registrations. Only `recover-shards` gave a shard those of the other stores.

**Fix.** On a store that accepts a loss, a replica that has missed a registration or a removal is not current. So the store [waits for `recover-shards`](bug-raft-accepted-loss-leaves-shards-unavailable.md), which gives it the join of all. A registration that no surviving replica has is among the lost writes.

**Test.** `TestAcceptedLossKeepsObserverThatAnotherStoreKnows`.

**Cost.** One more command for the operator in that case.
