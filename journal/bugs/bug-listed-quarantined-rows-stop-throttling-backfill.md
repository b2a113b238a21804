# Quarantined rows stopped the backfill of an observer that throttles writes

**Found by** a model testing the documented limits.

**Symptom.** With `--max-backlog=20`, 200 failing rows were followed by 20 valid ones. None of those was processed in 150 s.

**Cause.** The backfill of such an observer stops at nine backlog limits of rows in memory, and its queue never spilled the rows that fail.

**Fix.** If the backfill is at that limit, and most of the queue is its own blocked rows, three quarters of the blocked rows are spilled. Reloads retry them, as for any other observer.

**Test.** The case `throttled at the limit` of `TestBackfillContinuesPastQuarantinedRows`. It also checks that writes are admitted afterwards, and that each failing row runs once when the observer is corrected.

**Cost.** While failing rows are spilled, that shard refuses writes at an eighth of the backlog limit.
