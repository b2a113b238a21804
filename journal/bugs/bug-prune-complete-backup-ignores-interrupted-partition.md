# `--complete-backup` accepted a backup with an interrupted partition

**Found by** a model testing the fixes of `backup prune`.

**Symptom.** Each of two machines had two of four partitions, and one of the newest backup had been killed. All dry runs passed, and the prunes removed the only complete backup.

**Cause.** An unfinished partition has no ID, so it counted as being on another machine.

**Fix.** The command fails if it would remove a partition that the directory lacks of a named backup.

**Test.** `TestCompleteBackupNeedsEachPartitionThatPruneRemoves`.

**Cost.** If a partition moves to another machine, its older backups must move too.
