# An abandoned rebuild replaced the current coordinators

**Found by** a model testing the rebuild. An unfinished rebuild returned beside a later, finished one, and one store was started with its addresses. The current coordinators exited with `the stores follow a rebuilt coordinator group`.

**Cause.** Since the [fix for repeated rebuilds](bug-rebuild2-repeated-rebuild-supersedes-itself.md), an unfinished rebuild raised its generation above that of any store, even if that store's group still ran.

**Fix.** A store's description counts the heartbeats that finished groups have answered. A leader exits if that count grows on a store with a later generation. It asks silent stores periodically, and twice, a second apart, before it raises its generation.

The age of the last answer was rejected as evidence, since it is also low just after the former group has stopped. Undoing the earlier fix was rejected, since two attempts could then share a generation, and so their shard IDs.

**Test.** `TestAbandonedRebuildExitsWhileLaterGroupRuns`.

**Cost.** The description has a new field. A heartbeat that raises the generation of a repeated rebuild takes 1 to 2 s longer.

An abandoned group that reached no store which the current one was answering still took over. That [was fixed later](bug-abandoned-rebuild-takes-over-only-reachable-store.md).
