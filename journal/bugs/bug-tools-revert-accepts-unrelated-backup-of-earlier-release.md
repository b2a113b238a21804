# `revert` accepts any backup of v0.3.0

**Who found it:** a model testing the operator's tools.

**How it showed:** a revert to another cluster's backup removed every page.

**Cause:** such a manifest has no index ID, and zero also meant `--accept-other-index`.

**Fix:** the command refuses a backup without an ID unless it has that flag.

**Test:** `TestRevertRefusesBackupWithoutIndexID`.

**Cost:** an index's own backups of those releases need the flag too.
