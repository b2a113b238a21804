# A reverted page does not return after `unblock`

**Who found it:** a model testing the views.

**How it showed:** ingesting the blocked version again counted as `unchanged`.

**Cause:** the block's tombstone keeps the revocation, and so outranks the original record.

**Fix:** a version with the tombstone's fetch time and revision replaces it, and inherits the revocation. The stores compare only the header time, so the gateway reads the headers of superseded pages. If the revoked version had the same time and revision, the two cannot be told apart, and the page needs a new fetch or `revert --restart`. A request that has both the restored and the revoked version of a page submits only the later one, so the good crawl must be ingested without the bad.

**Test:** `TestRevertedPageReturnsAfterUnblock`.

**Cost:** one batched read for the pages that lose to a later version.

**Still open,** with no fix tried:

- `revoked-version-hides-unblocked-page`: `selectWinners` drops the restored version before the tombstone is read. `TestRevertedPageReturnsAfterUnblockFromBatchWithBothVersions` writes the batch itself, since two records of one `ingest` did not show it in 5 runs.
- `unblocked-page-ties-with-revoked-version`: `TestRevertedPageReturnsAfterUnblockIfVersionsHaveSameFetchTime`.
