# Reverted not-modified records postpone `expire`

**Who found it:** a model reading the code.

**How it showed:** a page that only the bad crawl had seen was not expired.

**Cause:** `revert` compared only the source versions, and a not-modified record had no revocation.

**Fix:** `revert` also restores that cell. Its header, which the stores compare, gets the first microsecond after the revoked record, and the restored time follows. A replay therefore loses without a tie. Exports carry the header time as `not_modified_revoked_before`. That form has since moved to [its own column](bug-old-program-misreads-last-seen-time.md).

Using the page's `revoked_through` was rejected. It would hide the good records before it, also of pages that v0.4.0 has reverted, and `expire` would delete those pages.

**Compatibility:** the form [needs cluster version 8](bug-versions-rollback-cannot-ingest-its-export.md). The gateways of v0.4.0 ignore a backup's records. Its command sends none, which leaves them unchanged.

**Test:** `TestRevertedNotModifiedRecordDoesNotPostponeExpiry`, `TestRevertOfNotModifiedRecordsSpansSteps`, `TestRevertRequestOfEarlierReleaseKeepsNotModifiedRecords`, `TestVersionsFollowModelThroughRevertsBlocksExpiriesAndExports`.

**Cost:** `revert --to` scans the changes of all columns, and `--from-backup` sends the records. A page that was only seen again counts as restored. Good records since the target are revoked like good fetches. An export has no record of a deleted page, and so no revocation of one.
