# Lower bounds accepted the timestamp of a lost commit

**Who found it:** a model testing the oracle's epochs.

**How it showed:** after a rollback of all directories, or on another cluster, `indexed_through`, `min_snapshot` and `through` got 200 with a count of 0 instead of 100.

**Cause:** only an exact snapshot was checked against the [epochs](bug-undetected-rollback-keeps-checkpoints.md).

**Fix:** the three are checked too, before the cached watermark is used, and again after a wait. A timestamp at or below the `index_id` passes, as one from before a restore must. A backup's chunk now checks its `snapshot` as well as its `since`.

**Tests:** `TestLowerBoundOfLostCommitsIsRefused`, `TestBackupChunkRefusesLostSnapshot`.

**Cost:** a bound that is a checkpoint, or precedes the oracle's epoch, needs a call to the coordinators. A computed bound must be the first or last timestamp of its millisecond.
