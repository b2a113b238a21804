# After a revert of `expire`, a corrected parse loses

**Who found it:** a model testing the operator's tools.

**How it shows:** a page expires, and a revert restores it. A record with the same `fetched_at` and a greater `revision` then has no effect.

**Cause:** the tombstone of an expiry is dated 1 µs after its page. The revert revokes all versions up to that time, and so every revision of the fetch.

**Failed attempt:** the tombstone took the fetch time and revision of its page, and won by a revocation. The marked test then passed. `TestExpiryDateIsAWholeMicrosecondUnlessThatFollowsTheCutoff` and the model of versions failed, since both check the released date of the tombstone.

By the order of versions, any new parse of an old crawl would then revive its expired pages, which is worse. No change of ranks alone avoids both: the parse would lose to the tombstone, the tombstone to the restored page, and that page to the parse.

**Options that were not built:**

- Restore the page without a revocation. It would then lose to the tombstone in every cluster that ingests both from exports or feeds.
- Admit greater revisions under such a revocation. The tombstone does not record the revision that expired, so a bad parse that expired and was revoked would return.
- Record that revision in the tombstone and the revocation. Ingest would pass the revocation on to a greater revision, as it does after a block. The argument below rules it out.

**Open. No fix exists while a losing version is not stored.** Take two histories: the page expires and is reverted, and in the second a bad parse X with a greater revision arrives between the two. X loses to the tombstone and leaves no trace, so both end in the same state, whatever the tombstone records. If X then arrives, it must win in the first, as a correction, and lose in the second, as a replay of the reverted crawl.

So every ingest that loses to an expiry would have to write its revision. The programs of v0.4.0 do not, and a replay would no longer be free of writes. Of the two errors, the index keeps the one that a new fetch repairs.

**Test:** `TestCorrectedParseWinsAfterRevertOfExpiry`, marked as expected to fail. `TestParseThatLostToExpiryStaysRevoked` has the second history.
