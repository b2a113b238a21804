# After a revert of `expire`, a corrected parse loses

**Who found it:** a model testing the operator's tools.

**How it shows:** a page expires, and a revert restores it. A record with the same `fetched_at` and a greater `revision` then has no effect.

**Cause:** the tombstone of an expiry is dated 1 µs after its page. The revert revokes all versions up to that time, and so every revision of the fetch.

**Options, none of them built:**

- Restore the page without a revocation. It would then lose to the tombstone in every cluster that ingests both from exports or feeds.
- Admit greater revisions under such a revocation. The tombstone does not record the revision that expired, so a bad parse that expired and was revoked would return.
- Record that revision in the tombstone and the revocation. This should work for new expiries, and changes the stored format and the exports.

**Open:** the last option remains to be tried.

**Test:** `TestCorrectedParseWinsAfterRevertOfExpiry`, marked as expected to fail.
