# A `write` token could end an interrupted revert for good

**Found by** a model testing the operator's tools.

**Symptom.** A `write` token deleted the feed `cutwater-revert.…` of a killed `revert --to`. Garbage collection passed the target, and the rerun got 410.

**Cause.** Only the feeds of backups needed the `admin` scope.

**Fix.** Those of reverts need it too. No other job has a feed.

**Test.** `TestWriteTokenCannotChangePinOfBackupOrRevert`.

**Cost.** None.
