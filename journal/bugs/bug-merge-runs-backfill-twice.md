# Registrations differed from shard to shard

**Found by** the fault harness, whose items ran twice. Models testing backups, recovery and removals found the other symptoms.

**Symptom.** A strong observer committed two runs for one cell when shards merged during its backfill. The harness had a column that made a second run harmless.

**Cause.** A registration had no identity. Each call of `Register` had a backfill timestamp of its own, and a merge took the greatest, which could be above a row's ack. A removal left no trace, so a shard without the observer could be before its registration or after its removal. Only the table's shards were told. Merges, backups, restores and `recover-shards` each guessed from that.

**Options.**

| Option | Why not |
|---|---|
| Keep registrations in the coordinators, or in one shard | A rebuild, a recovery and the upgrade would still have to derive them from the shards. |
| Derive the backfill timestamp from the last removal | A removal by the previous release has left acks and no timestamp. |
| Reuse the timestamp that any shard has | Workers register concurrently, and each would find none. |

**Fix.** Each call has a timestamp and goes to every shard. A shard keeps the last removal of each name, which ends the earlier registrations. Those that remain are one, with the earliest timestamp: that is below each of its acks and above the removal, and the backfill notifies with it. `Registrations.Join` applies these two rules for merges, salvages and clients. `Register` repeats until all shards answer the same, which takes a second round only if they differed. Commands without timestamps keep their former effect, so replicas that replay an old log agree.

Turning `Backfill` on for a registered observer ran its processed rows again, and no longer does. The harness has lost its excuse.

**Tests.** `TestMergeOfShardsFromTwoRegistrationCallsRunsEachRowOnce`, `TestAddingBackfillDoesNotRepeatProcessedChange`, `TestRegisterSupersedesUnfinishedRemoval`; the fault check `queue_totals`. `TestWorkerIgnoresRowsOfAnotherTable` registered one name for two tables, which is now refused, so it builds that state with requests of the previous release.

**Cost.** `Register` needs every shard, and not only its table's; a worker still starts on the available ones. Each shard keeps a name and a timestamp for each removed observer. The stored state has new fields.
