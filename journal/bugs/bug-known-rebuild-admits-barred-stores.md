# After a rebuild of the coordinators, barred stores served again

**Found by** a model testing the known limits. Two stores that `recover-shards` had barred started with their old directories, and led the former shards beside the recovered ones. Two gateways counted 1,010 and 110 of 1,110 pages.

**Cause.** Only the coordinators knew of the bars.

**Fix.** Every store keeps the barred IDs in `BARRIERS`, and `recover-shards` creates no shard until all have. Heartbeats report them, and a rebuilt group bars them again. Barred stores may start before any that knows, so a rebuild waits for every member of each shard that is not declared lost.

An exception for stores that had kept running was [itself a bug](bug-rebuild-admits-barred-stores-that-kept-running.md).

**Test.** `TestRebuildAdmitsNoBarredStore`.

**Cost.** If the stores have restarted, a rebuild waits for a missing one until it is declared lost. `recover-shards` takes a heartbeat longer.
