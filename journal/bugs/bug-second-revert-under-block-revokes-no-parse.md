# A revert under a block does not revoke a bad parse of the same fetch

**Who found it:** a model testing the fixes of reverts.

**How it showed:** after `block`, `revert` and `unblock`, a replay made a bad parse live that had the fetch time and revision of the good one. A second revert, to a snapshot under the block, also lets a revoked parse return, because its tombstone has no digest.

**Cause:** `isSameFetch` compares two block tombstones by those two fields, so `buildReplacement` writes no revocation.

**Fix:** none; it is the known issue `revert-under-block-revokes-no-parse`. The tombstone does not show which parse the block erased. Revoking whenever the target has a live version would also rewrite and count blocked pages that the bad crawl never changed. That was not tried.

**Test:** `TestRevertUnderBlockRevokesParseOfSameFetch`, marked as expected to fail. It does not cover the second revert.
