# A revert removes the pages that an inconsistent backup lacks

**Who found it:** a model testing the operator's tools.

**How it showed:** `restore` rejected a backup of v0.4.0. `revert` accepted it, and removed 300 good pages.

**Cause:** it compared the totals only of backups from before v0.4.0.

**Fix:** it compares them unless the manifest has `verified_chunks`, which says that the whole chain was [read with checksums](bug-partitioned-backup-totals-are-checked-late.md). A partition has no totals of its own, so without that field it is refused. `--accept-unverified` overrides both.

**Test:** `TestRevertChecksBackupOfEarlierRelease`.

**Cost:** each revert reads the whole of such a backup first, until a full backup starts a new chain. The totals do not reveal a lost chunk that had only tombstones or unindexed pages.
