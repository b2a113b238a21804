# A flipped bit in the journal gives a backup that lacks rows

**Who found it:** a model testing the commands' guards.

**How it showed:** `--resume` and `sha256sum` passed, and `restore` failed.

**Cause:** the journal had no checksum.

**Fix:** each record has one. The backup starts over if the first is wrong.

**Test:** `TestResumedBackupIsWholeAfterDamageToItsFiles`.

**Cost:** a backup that v0.4.0 began starts over.
