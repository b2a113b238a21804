# `drain` returned while moves onto the store were starting

**Found by** a model testing the known limits. With one replica, the drained store then became the only voter of a shard.

**Cause.** `drain` counted the members in the shard map, which shows a move only once its learner has been reported. Cancelling the balancer's operations cannot be enough: a request may wait in a paused store for any time.

**Fix.** A shard's leader has each move admitted by the coordinators before it adds the learner, and they refuse a draining store. It holds a mutex from then until the entry is applied. Once the map shows no replica, the coordinators ask every shard's leader for its membership under that mutex, and only then is the store `drained`. A store to which no move was ever admitted needs no such round.

The first admission rewrites the store's record, which moves it to the end of the directory. The planner took the new order for a change of the stores and dropped its layout, so `TestNewStoresTakeTheirShareOfReplicasAndLeaders` hung in 5 of 32 runs. It now compares sorted IDs, and 60 of 60 runs passed.

**Tests.** `TestDelayedMoveGivesDrainedStoreNoReplica`, `TestDrainWaitsForMoveThatHasNotBeenReported` and `TestLayoutOutlastsReorderingOfStores`.

**Cost.** One call to the coordinators for each move. `drain` waits while any shard has no leader.
