# One coordinator that was started without its list stopped every store

**Found by** a model reading the code, and reproduced by one testing the operator's procedures. An empty replacement without `--coordinators` founded a cluster of one. All stores exited, and the gateway followed the empty cluster.

**Cause.** A process took the word of one address for its cluster having been replaced. Calls for shard IDs and terms were not checked at all.

**Fix.** Each call to a coordinator names the caller's cluster, and one of another cluster refuses it. The caller passes over that address as long as any other identifies itself with the right cluster. A sole coordinator without a shard that another group polls as its peer serves nobody and logs why, so that new processes do not join it either.

**Test.** `TestCoordinatorWithoutItsListIsPassedOver`.

**Cost.** One header in each unary call. A process that has no cluster yet can still follow the stray coordinator before a peer's first poll reaches that.
