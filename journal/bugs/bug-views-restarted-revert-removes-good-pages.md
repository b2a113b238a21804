# `revert --restart` beside a running revert removes good pages

**Who found it:** a model testing the views.

**How it showed:** both commands exited with 0, and thousands of the backup's pages were tombstones.

**Cause:** a step returned the new attempt's progress. The command adopted it and lowered its start row, which stated that the backup had no pages there.

**Fix:** each transaction of a step reads and read-locks the job's record, and fails with `superseded` if the attempt differs. So does saving the progress. The command never lowers its start row or changes its attempt, and the gateway rejects a start row beyond the progress. A restart no longer loses a race with a step of the earlier attempt.

**Test:** `TestStepOfRestartedRevertIsSuperseded`.

**Cost:** each batch of 512 pages locks one cell of the metadata shard.
