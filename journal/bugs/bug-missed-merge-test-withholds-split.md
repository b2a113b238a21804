# `TestSnapshotCarriesPendingStateAcrossMissedMerge` sometimes never merges

**Found by** that test in a CI run. It failed 20 of 2,026 runs at 139623d9, and 26 of 1,877 at a917de58.

**Cause.** The test could withhold the follower's entries before that had applied the split. The follower then had no replica of the right shard, for which a merge waits.

**Fix.** The test first waits until the follower has that replica. Its assertions are unchanged, and it passes 6,426 of 6,426 runs.

**Failed attempt.** `VerifyReplicas` as the wait failed every run, at the check that the workload's rows are still unprocessed. It verifies the workload's data too.
