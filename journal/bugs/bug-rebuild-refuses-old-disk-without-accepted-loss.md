# After a rebuild without a loss, a store on an old disk exits

**Who found it:** a model testing the [refusal of originals after an accepted loss](bug-original-directory-returns-after-copy-has-run.md).

**How it showed:** one store had `LOST_WRITES` during a rebuild, and recovered from its current peers. Nothing was lost or accepted. Another store later returned on a disk from before the rebuild, and exited with `precedes an accepted loss`, in 2 of 2 runs on real processes. It should have caught up unattended, as it does without `LOST_WRITES` on the first store.

**Cause:** `ExcludeOriginalsOfReportedCopies` sets `MinTimestampLimit` for all stores if any one has reported lost writes.

**Regression:** eb999504 caused it. The earlier builds 92a8b3d8 and 323556a5 passed one run each. That change is kept, because the bug that it fixed was worse: it admitted discarded commits, whereas this one stops one store, which recovers with an empty directory.

**Fix:** none was attempted, since no time remained to test one. Setting the limit only for the stores that have reported lost writes would admit the original of a copy that held no registered commit.

**Test:** `TestOldDiskCatchesUpAfterRebuildWithLostWrites` is marked as expected to fail.

**Ended in v0.6.0,** in which [every recovery creates a new cluster](../decisions/recovery-as-new-cluster.md). `test/replication/recovery` has this trigger.
