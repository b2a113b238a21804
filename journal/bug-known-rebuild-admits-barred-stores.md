# After a rebuild of the coordinators, barred stores served again

**Found by** a model testing the known limits. Two stores that `recover-shards` had barred started with their old directories, and led the former shards beside the recovered ones. Two gateways counted 1,010 and 110 of 1,110 pages.

**Cause.** Only the coordinators knew of the bars.

**Fix.** Every store keeps the barred IDs in `BARRIERS`, and `recover-shards` creates no shard until all have. Heartbeats report them, and a rebuilt group bars them again. Barred stores may start before any that knows, so a rebuild waits for every member of each shard that is not declared lost. It needs only a majority if the shard's leader has run since a former group admitted it.

**Still open.** A store that was barred while it kept running behind a partition, against the runbook, passes that test. Its state equals that of a store whose peer is merely down, so only a wait for every store in every rebuild could exclude it. Such stores serve until one that knows reports; they then exit, and a new history starts. `TestRebuildAdmitsNoBarredStoreThatKeptRunning` shows it.

**Test.** `TestRebuildAdmitsNoBarredStore`.

**Cost.** If the stores have restarted, a rebuild waits for a missing one until it is declared lost. `recover-shards` takes a heartbeat longer.
