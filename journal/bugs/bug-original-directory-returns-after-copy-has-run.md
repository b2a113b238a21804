# The original directory returns after its copy has run

**Who found it:** a model fixing the [case of a recent copy](bug-original-directory-returns-after-rebuild-from-recent-copy.md).

**How it showed:** all stores accepted a loss on old copies, and commits followed. One store then started on its original directory, and was admitted with the discarded commits. On real processes, in 2 of 2 runs, it never became ready, a shard had no leader for seconds, and queries failed once another store was killed. No run lost a commit, but the same admission [has erased commits](bug-original-directory-returns-after-rebuild.md).

**Cause:** an accepted loss recorded no cutoff. The former coordinators also raise the timestamp limit of a copy above that of its original, which a later rebuild then takes for the earlier directory.

**Fix:** an accepted loss raises the timestamp limit, waits up to 2 s for the stores, and writes the limit that each has reported to its record. A starting store with a lower limit is refused (`internal/coordinator/directory/accepted_loss.go`). The end of a rebuild writes those limits too if a store has reported `LOST_WRITES`. The stores keep the records in `BARRIERS`, so rebuilds inherit them.

A reported limit is durable and never falls, also under v0.4.0. So the check cannot refuse the directory that has reported it. It records no fence. A directory with `LOST_WRITES.accepted` passes, so that the same copies can be used again.

**Rejected:**

| Option | Reason |
|---|---|
| A random ID in the directory that accepts the loss | A copy that held no registered commit accepts nothing, but its original has the discarded entries. |
| Admit the directories whose log ends before that of the copy | A copy that has run can have a longer log than its original. |
| Refuse running stores too | An unfinished rebuild raises no limit, so it would refuse a copy that has just accepted a loss. |

**Cost:** a harmless copy from before the accepted loss no longer catches up, and must be replaced by an empty directory. An accepted loss takes up to 2 s longer. There are three new fields.

**Open:** the original is admitted if it reports to a rebuild before the other stores, since a rebuild learns the limits from those. Excluding a store that already runs needs a fence, which [bars its current directory too](bug-current-directories-stay-barred-after-originals-report.md). It is also admitted if it resumes with its memory or starts under v0.4.0, which no test shows. Later tests found two more gaps, [with a drained store](bug-rebuild-with-drain-admits-original-that-reports-last.md) and [after a rollback](bug-accepted-loss-forgotten-after-rollback.md), and [a regression](bug-rebuild-refuses-old-disk-without-accepted-loss.md).

**Tests:** `TestOriginalDirectoryIsRefusedAfterCopyHasRun`, `TestOriginalDirectoryIsRefusedAfterAcceptedLossWithinLimitStep` and `TestOriginalDirectoryIsRefusedByRebuildAfterAcceptedLoss` fail without the fix. The last has the open case, marked as expected to fail. `TestLossIsAcceptedAgainOnSameCopies` covers the exemption. On real processes, the original exited in 3 of 3 runs. The current directories were admitted after a power loss, a rebuild, a rollback to v0.4.0 and another upgrade.

**Ended in v0.6.0,** in which [every recovery creates a new cluster](../decisions/recovery-as-new-cluster.md). `test/replication/recovery` has this trigger.
