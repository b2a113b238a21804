# A reverted page does not return after `unblock`

**Who found it:** a model testing the views.

**How it showed:** ingesting the blocked version again counted as `unchanged`.

**Cause:** the block's tombstone keeps the revocation, and so outranks the original record.

**Fix:** a version with the tombstone's fetch time and revision replaces it, and inherits the revocation. The stores compare only the header time, so the gateway reads the headers of superseded pages.

**Test:** `TestRevertedPageReturnsAfterUnblock`.

**Cost:** one batched read for the pages that lose to a later version.

Two later fixes complete it: [a digest of the erased version](bug-jobs-revoked-parse-returns-after-unblock.md), and [all versions of a batch](bug-jobs-revoked-record-hides-unblocked-page.md).
