# The manifest of a backup gained a field without a new version

**Who found it:** a model reading the changed formats.

**How it showed:** it did not show: 997f42e ignores an observer's `registration_timestamp`, and restores such a backup as it restores its own.

**Cause:** only a manifest with a name that is not UTF-8 had version 3. The partitioned version 2 had no fixture.

**Fix:** every backup has version 3. Versions 2 and 3 have fixtures; 997f42e wrote that of version 2.

**Test:** `TestEveryStoredBackupRestores`, which requires a fixture of the current version.

**Cost:** 997f42e cannot restore a new backup.
