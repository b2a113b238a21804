# Turning `Backfill` on repeated runs after a restore or the upgrade

**Found by** a model testing [ordered registrations](bug-merge-runs-backfill-twice.md).

**Symptom.** All 100 rows that a strong observer had processed got a second committed run.

**Cause.** A backfill notifies with the registration timestamp, which must be below each ack. Neither a backup nor the previous release had one for an observer without a backfill, so it got the time of the restore or of the next `Register`.

**Fix.** The manifest has the timestamp. Where none was stored it is 1, which is below each ack. The backfill also notifies a cell with its commit timestamp, so a row that changed after the run of a removed observer still runs, unless that change precedes a restore or a recovery.

**Tests.** `TestAddingBackfillAfterRestoreRunsOnlyUnprocessedRows`, `TestAddingBackfillAfterUpgradeDoesNotRepeatProcessedChange`.

**Cost.** Data of the previous release cannot tell an observer's acks from those of a removed one with its name, so those count as its own. The manifest keeps its version: earlier releases ignore the field, and restore as they did.
