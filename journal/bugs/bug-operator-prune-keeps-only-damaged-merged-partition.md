# Prune keeps only the damaged copy of a partition

**Who found it:** a model testing the operator's tools.

**How it showed:** in the root of one partition, prune removed an intact increment in favor of its damaged merged copy.

**Cause:** it verified a backup only if the root had all partitions, but always removed the longer copy.

**Fix:** prune [keeps all copies of a kept backup](bug-operator-prune-removes-backup-seen-at-two-paths.md).

**Test:** `TestPruneKeepsIncrementOfPartitionWhoseCopyIsDamaged`.

**Cost:** that of the linked fix.
