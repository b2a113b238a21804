# An exported record of a reverted page outranks the complete one

**Who found it:** a model testing the operator's tools.

**How it showed:** after `revert`, `block` and `unblock`, an export with `omits_links` restored the page, and no replay of the original added the hidden link. An export made after the revert did the same in a new cluster, and there also replaced the original.

**Cause:** the incomplete version had the revocation, and so the greater rank. Only a tombstone passed a revocation on.

**Fix:** such a version has the digest of the complete one, from the tombstone or from the export's `erased_digest`. The complete version inherits the revocation, whichever arrives first. The digest is stored as the content hash of the hidden part, which v0.4.0 ignores.

Accepting any superset of the links was rejected: a revoked parse that adds wrong links is one.

**Test:** `TestExportWithHiddenLinksRestoresRevertedPageAfterUnblock`.

**Cost:** 16 bytes in such a page, and a hash when it is read. An ingested `omits_links` record with a revision or a revocation takes a transaction. v0.4.0's exports have no digest, and its workers drop it when they rewrite the page for a block.
