# A revoked record hides the restored one in the same batch

**Who found it:** a model testing the fixes of reverts.

**How it showed:** after `revert`, `block` and `unblock`, a file with both crawls brought back 1 of 200 pages.

**Cause:** only the latest version of a page in a batch was compared with the tombstone.

**Fix:** if that loses to such a tombstone, all versions of the page are compared.

**Test:** `TestRevertedPageReturnsAfterUnblockFromBatchWithBothVersions`.

**Cost:** none for other pages. An initial load got that rule [later](bug-second-revert-under-block-revokes-no-parse.md).
