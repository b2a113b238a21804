# `recover-shards` closed ranges for good if the survivor had missed the end of a restore

**Found by** a model testing the known limits.

**How it showed.** The command succeeded, but every request got 503 and asked for the restore, which got 409.

**Cause.** The new shard inherited the phase IMPORTING, and the recovery starts a history in which no restore can finish. A survivor that had missed the abort of a refused restore stayed CLOSED in the same way.

**Fix.** A recovered shard ends its restore: it takes the restore's safe point, and its observers get a backfill. If the history shows that the restore had not imported everything, the command refuses before it changes anything, since such a cluster has only part of a backup.

After a rebuild of the coordinators or an earlier recovery, the history no longer shows that. The ranges were then opened, which was [a bug](bug-operator3-recovery-opens-half-restore-after-rebuild.md).

**Test.** `TestSalvageOpensSurvivorThatMissedTheEndOfARestore`, `TestSalvageOpensSurvivorThatMissedTheAbortOfARestore`, `TestSalvageRefusesAnIncompleteRestore`.

**Cost.** The backfill. An observer that only the backup had, and no surviving replica knows, must be registered again.
