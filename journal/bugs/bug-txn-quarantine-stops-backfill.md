# Quarantined rows stopped a backfill

**Found by** a model testing transactions and observers.

**Symptom.** An observer failed on every tenth of 10,000 existing rows. About 2,500 valid rows were never processed.

**Cause.** A backfill continued only while its queue had at most 512 rows, and counted the rows that keep failing.

**Fix.** Rows with a failure of their own do not count. Rows that wait for a shard still do, so an outage does not make the backfill notify the whole table. Once failing rows are spilled, their reloads could keep the queue long, so the backfill then continues whenever a reload may.

**Test.** `TestBackfillContinuesPastQuarantinedRows`.

**Cost.** With `ThrottlesWrites`, a backfill still pauses at nine backlog limits of failing rows in a shard, since ten would refuse writes.

**Still open.** That cost is `quarantined-rows-stop-throttling-backfill` (the reproduction `listed-quarantined-rows-stop-throttling-backfill`): a model testing the documented limits saw no valid row processed in 150 s. The case `throttled at the limit` of the test shows it with 600 rows. `measureBackfillCapacity` adds no rows there, because such a queue does not spill its failing rows. Spilling them is the likely fix, and was not tried.
