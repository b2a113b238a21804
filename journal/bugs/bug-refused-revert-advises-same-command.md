# A refused revert advised running the same command

**Who found it:** a model testing the fixes of backups and exports.

**How it showed:** after the refusal of a backup that had lost pages, `revert` printed "run the same command to continue it", and left its feed for a day.

**Cause:** every error after the first step had that advice.

**Fix:** after an invalid request or an inconsistent backup, the message says that these flags are refused, and how to abandon the revert. The feed stays on purpose: earlier steps may have reverted pages, and `--accept-unverified` continues from its snapshot.

**Test:** `TestRevertKeepsUnindexedPagesThatEarlierBackupLacks`.
