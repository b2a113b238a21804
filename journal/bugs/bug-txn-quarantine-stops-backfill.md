# Quarantined rows stopped a backfill

**Found by** a model testing transactions and observers.

**Symptom.** An observer failed on every tenth of 10,000 existing rows. About 2,500 valid rows were never processed.

**Cause.** A backfill continued only while its queue had at most 512 rows, and counted the rows that keep failing.

**Fix.** Rows with a failure of their own do not count. Rows that wait for a shard still do, so an outage does not make the backfill notify the whole table. Once failing rows are spilled, their reloads could keep the queue long, so the backfill then continues whenever a reload may.

**Test.** `TestBackfillContinuesPastQuarantinedRows`.

**Cost.** With `ThrottlesWrites`, a backfill [still paused](bug-listed-quarantined-rows-stop-throttling-backfill.md) at nine backlog limits of failing rows in a shard.
