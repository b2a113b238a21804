# After `unblock`, a replay brings a revoked version back

**Who found it:** a model testing the fixes of reverts.

**How it showed:** a revoked parse with the fetch time and revision of the restored version replaced the tombstone. If it was the greatest revoked version, neither returned.

**Cause:** the tombstone identified the erased version only by those two fields.

**Fix:** the transaction that erases a reverted page stores a digest of it in the metadata table, and only that version inherits the revocation. A digest in the tombstone would have changed the format of pages and exports.

**Test:** `TestRevokedParseDoesNotReturnAfterUnblock`, `TestRevertedPageReturnsAfterUnblockIfVersionsHaveSameFetchTime`.

**Cost:** one permanent cell for each page that is both reverted and blocked. A tombstone from an export or from the target of a revert had no digest, so [it later moved into the tombstone](bug-second-revert-under-block-revokes-no-parse.md).
