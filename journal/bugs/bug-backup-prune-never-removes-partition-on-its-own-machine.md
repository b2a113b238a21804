# Prune never removes a partition on its own machine

**Who found it:** a model testing backups.

**How it showed:** with one partition on each machine, prune labelled every backup `keep`, and exited with 0.

**Cause:** a backup counted only if the directory had all its partitions.

**Fix:** `--complete-backup` names the backups that are complete on all machines. Prune verifies its partitions of them, and fails before any removal if one is damaged. Without the flag it fails once more backups than `--keep` have accumulated.

**Failed attempts:** counting each local partition needs no flag, but is unsafe. If one machine misses two days, it keeps other backups than the rest, and none is complete. That was rejected on paper.

**Test:** `TestPruneOfOnePartitionNeedsCompleteBackups`, `TestDailyMergeAndPruneFreesSpace`.

**Cost:** the script that starts the partitions must pass the flag. The totals of such a backup are not checked.
