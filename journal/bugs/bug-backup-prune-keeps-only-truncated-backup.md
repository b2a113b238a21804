# Prune keeps a damaged backup in place of an intact one

**Who found it:** a model testing backups.

**How it showed:** with a truncated file in the newer of two backups, `backup prune --keep 1` removed the older.

**Cause:** a backup counted as restorable if the names of its files existed.

**Fix:** opening a backup compares sizes, so `--base` rejects a truncated chain too. Before any removal, prune verifies the checksums of each counted chain, and makes the checks of a restore on the newest backup of each index. One that fails becomes `keep_unusable`, and the plan is made again.

**Test:** `TestPruneCountsOnlyBackupsThatRestoreAccepts`.

**Cost:** a prune that removes anything reads each counted backup once, and the newest chain twice. So does `--dry-run`.
