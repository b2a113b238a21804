# `up` did not serve a snapshot if a store had been drained and removed

**Found by** a model testing [the fix for snapshots](bug-up-cannot-accept-lost-writes.md). `up` exited after two minutes.

**Cause.** The rebuild waits for every store that another one names, and `up` started only the first `--stores`.

**Fix.** For that run, `up` starts every store that still has a directory. If one was deleted, its error points to the logs, which name the `declare-lost` to run.

**Test.** `TestClusterStartsAfterAllCoordinatorsLostWrites`, with a drained store. **Cost:** none.
