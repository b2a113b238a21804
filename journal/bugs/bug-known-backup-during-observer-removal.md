# A backup during an unfinished removal restored a stale view

**Found by** a model checking the documented limits.

**Symptom.** In the restored cluster `Wait` succeeded with 120 of 240 rows stale.

**Cause.** The half-removed observer was listed as backfilling with its original timestamp, which is below the acks, so the restored backfill skipped every row.

**Fix.** [Registrations now have timestamps, and reach every shard](bug-merge-runs-backfill-twice.md), which also has the costs. `ListSubscriptions` marks such an observer, and a backup omits it, so the next `Register` starts a new backfill as it does in the source. A backfilled observer of the previous release that some shard of its table lacks counts as half removed.

**Tests.** `TestRestoreAfterUnfinishedRemovalProcessesEveryRow`.
