# A backup of v0.4.0 lacks pages that no total counts

**Who found it:** a model reading the code.

**How it showed:** in a test, a backup without chunk checksums lost the chunks of three unindexed pages. A dry run of `revert` accepted it, and listed all three as removed.

**Cause:** the totals cover only indexed pages, and no tombstones.

**Fix for `revert`:** the cluster is a second witness. A page whose stored version was committed at or before the backup's snapshot must be in that backup. For a backup of this index without `verified_chunks`, the command sends that timestamp, and the first step that meets such a page fails with 400. `--accept-unverified` omits the timestamp.

**Cost:** one more request. The refusal can come after earlier steps have reverted their pages, which `--dry-run` reveals. Gateways of v0.4.0 ignore the field.

**Why no fix exists for the rest:** a backup that lost such a page and its notification is byte for byte an intact backup from before the page was ingested. `restore` has no other input. Neither has `revert` once the page was written again and its old version collected, or if the backup is of an ancestor. Refusing all backups of v0.4.0 would break their compatibility. Those of the current command at cluster version 8 have checksums.

**Tests:** `TestRevertKeepsUnindexedPagesThatEarlierBackupLacks` and `TestRevertToEarlierBackupRemovesLaterPages`. `TestRestoreRefusesEarlierBackupWithoutUnindexedPages` is expected to fail.
