# A lost store that returns during a rebuild stops shards

**Who found it:** a model testing the [fences of lost stores](bug-start-returning-lost-store-erases-commits-after-rebuild.md).

**How it showed:** three of five stores ran on old copies, and two were declared lost. The rebuild waited for a shard's leader, and the two were started, as its log advises. One to three shards then had no leader, and the stores logged `log divergence within a term`.

**Cause:** a rebuild fences at its end. From the end of its survey, shards with a quorum of old copies elect leaders, which reuse the terms and log positions of the lost stores.

**Attempt:** `FenceLostStores` directly after the survey. The existing rebuild tests passed with it. It was rejected, since it bars the stores that could still save a shard without a quorum: `recover-shards` would then lose commits, where this bug is an outage.

**Open.** Not tried: let no replica recover without a lost voter until every shard has a quorum of running stores, and fence then.

**Test:** `TestLostStoreThatReturnsDuringRebuildStopsNoShard`, marked as expected to fail. Checks of reads and of applied indexes depended on the elections, so it checks that the store is not admitted after its peers have replicated without it.
