# A partitioned restore checks only the link index, and only at its end

**Who found it:** a model reading the journal.

**How it showed:** it was not reproduced as a loss by itself. The shares of [two copies](bug-backup-restore-partitions-of-merged-copy-lose-rows.md) lost an application's rows that way.

**Cause:** only the link index stores totals redundantly, and no machine has all directories before the load.

**Fix:** each receipt has its partition's range of rows, and the last partition requires that they cover all rows of all tables. Within a partition, the manifest's checksums cover every file. The late comparison loses nothing: the cluster was empty, and stays closed if it fails.

**Test:** `TestPartitionsMustCoverAllRows`.

**Cost:** none. Backups before format 4 have no ranges.

**Failed:** requiring that a directory's files cover its range. A range without rows has no file, so intact backups were rejected.

The backup itself now [detects replaced chunks](bug-partitioned-backup-totals-are-checked-late.md).
