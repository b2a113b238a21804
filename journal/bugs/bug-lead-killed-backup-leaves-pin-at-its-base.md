# A kill at the end of an increment leaves its pin unrenewed

**Who found it:** a model following a lead from the code.

**How it showed:** `--resume` failed, and the chain expired early.

**Cause:** the pin was renewed after the backup had become complete, so no run repeated that step.

**Fix:** the pin [never passes the base](bug-backup-increment-releases-changes-of-its-base.md), so it is renewed first. A complete backup has nothing left to do, and `--resume` says that it is complete.

**Test:** `TestPinKeepsEachBackupForItsRetention`.

**Cost:** none.
