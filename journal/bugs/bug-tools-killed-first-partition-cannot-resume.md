# A rerun of partition 1 is taken for another backup

**Who found it:** a model testing backups, once.

**How it showed:** `another backup has used min_snapshot`. It repeats if the command ends after the cluster has stored the shared plan, and before its own checkpoint.

**Cause:** the rerun made a new first pass, whose snapshots the plan did not have.

**Fix:** the checkpoint of the first pass is saved before the plan is requested, and a rerun requests it with the same snapshots.

**Test:** `TestFirstPartitionRunsAgainAfterItsPlanWasLost`.

**Cost:** one more write of the journal.
