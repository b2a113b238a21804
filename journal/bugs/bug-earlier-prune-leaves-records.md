# `backup` refuses a directory that v0.4.0 has pruned

**Who found it:** a model testing the fixes of backups.

**How it showed:** the directory still had `NEEDED-BY-…` files, and so was not empty.

**Cause:** v0.4.0 does not know those files.

**Fix:** a new backup deletes them if the directory has nothing else.

**Test:** `TestBackupReusesDirectoryThatEarlierReleaseHasPruned`.

**Cost:** none.
