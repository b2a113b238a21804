# `--complete-backup` ignored an interrupted partition after a change of their number

**Found by** a model testing [the first fix](bug-prune-complete-backup-ignores-interrupted-partition.md).

**Symptom.** The newest backup had more partitions than the one before, and one of them was killed. All dry runs passed, and prune removed the only complete backup.

**Cause.** The check compared only backups with equal numbers of partitions.

**Fix.** The command also fails if the directory has an unfinished partition with the named backup's snapshot, or with none yet.

**Test.** `TestCompleteBackupHasNoInterruptedPartitionUnderRoot`.

**Cost.** A backup that stopped before its plan must be resumed or deleted first. After a change of the number, a partition that never started leaves no trace, so only the operator's statement covers it.
