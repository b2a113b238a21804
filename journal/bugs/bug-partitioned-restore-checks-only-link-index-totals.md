# A partitioned restore checks only the link index, and only at its end

**Who found it:** a model reading the journal.

**How it showed:** it was not reproduced as a loss by itself. The shares of [two copies](bug-backup-restore-partitions-of-merged-copy-lose-rows.md) lost an application's rows that way.

**Cause:** only the link index stores totals redundantly, and no machine has all directories before the load.

**Fix:** each receipt has its partition's range of rows, and the last partition requires that they cover all rows of all tables. Within a partition, the manifest's checksums cover every file. The late comparison loses nothing: the cluster was empty, and stays closed if it fails.

**Test:** `TestPartitionsMustCoverAllRows`.

**Cost:** none. Backups before format 4 have no ranges.

**Failed:** requiring that a directory's files cover its range. A range without rows has no file, so intact backups were rejected.

**Still open:** `partitioned-backup-totals-are-checked-late`. In `TestPartitionedBackupThatLosesChunksFails` a proxy replaces the chunks of one partition by well-formed empty ones, and its `backup` exits with 0. The last `restore` fails and the cluster stays closed, but by then the source may be gone. Other tables have no totals to compare. No fix was tried; the partitions would have to exchange their totals at the end of the backup.
