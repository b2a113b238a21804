# `recover-shards` at the end of a restore leaves intact shards closed

**Who found it:** a model testing the gateway's fixes.

**How it showed:** two of five stores were lost during the last request of a restore. `recover-shards` exited with 0, but `verify --repair` got 503 and `restore` got 409.

**Cause:** the restore had started its history, so it counted as complete. The recovery opened only the shards that it replaced, and started a history in which the restore could not open the others.

**Fix:** the recovery also refuses if a shard that it would not replace has no replica that has ended the restore. The backup still has all data.

**Test:** `TestSalvageRefusesARestoreThatHasOpenedNoIntactShard`.

**Cost:** such a cluster must be restored again.
