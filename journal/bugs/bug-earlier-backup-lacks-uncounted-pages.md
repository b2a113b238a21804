# A backup of v0.4.0 lacks pages that no total counts

**Who found it:** a model reading the code.

**How it showed:** in a test, a backup without chunk checksums lost the chunks of three unindexed pages. A dry run of `revert` accepted it, and listed all three as removed.

**Cause:** the totals cover only indexed pages, and no tombstones.

**Why it stays open:** such a backup has no record of the lost chunks. Refusing all backups of v0.4.0 would break their compatibility. Backups from cluster version 8 have checksums.

**Test:** `TestRevertKeepsUnindexedPagesThatEarlierBackupLacks`, expected to fail.
