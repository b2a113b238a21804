# Prune removes a backup that it sees at two paths

**Who found it:** a model testing the operator's tools.

**How it showed:** with a bind mount under its root, prune exited with 0 and left no backup.

**Cause:** it kept one copy of each backup, and took two paths for two copies.

**Fix:** prune keeps all copies of the newest backups, and each directory with the same ID and base as a base that it keeps.

**Test:** `TestPruneKeepsBackupThatHasTwoPaths`.

**Cost:** a chain that was merged stays until its last increment is no longer among the `--keep` newest. A root that has only some partitions is never pruned; it formerly lost only merged chains.

**Rejected:** comparing inodes, which misses two NFS mounts and two endpoints of a bucket. Keeping every copy of a base, which with daily merges keeps all history.
