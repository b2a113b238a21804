# After a revert of `expire`, a corrected parse loses

**Who found it:** a model testing the operator's tools.

**How it shows:** a page expires, and a revert restores it. A record with the same `fetched_at` and a greater `revision` then has no effect.

**Cause:** the tombstone of an expiry is dated 1 µs after its page. The revert revokes all versions up to that time, and so every revision of the fetch.

**Failed attempt:** the tombstone took the fetch time and revision of its page, and won by a revocation. The marked test then passed. `TestExpiryDateIsAWholeMicrosecondUnlessThatFollowsTheCutoff` and the model of versions failed, since both check the released date of the tombstone.

By the order of versions, any new parse of an old crawl would then revive its expired pages, which is worse. No change of ranks alone avoids both: the parse would lose to the tombstone, the tombstone to the restored page, and that page to the parse.

**Options that were not built:**

- Restore the page without a revocation. It would then lose to the tombstone in every cluster that ingests both from exports or feeds.
- Admit greater revisions under such a revocation. The tombstone does not record the revision that expired, so a bad parse that expired and was revoked would return.
- Record that revision in the tombstone and the revocation. Ingest would pass the revocation on to a greater revision, as it does after a block. That alone does not tell the two histories below apart.

**A fix must store the losing revision.** Take two histories: the page expires and is reverted, and in the second a bad parse X with a greater revision arrives between the two. X loses to the tombstone and leaves no trace, so both end in the same state, whatever the tombstone records. If X then arrives, it must win in the first, as a correction, and lose in the second, as a replay of the reverted crawl.

**Second failed attempt,** after a model testing `revert` objected that this is a trade-off: an ingest that lost to an expiry wrote its revision to a further cell of the page, and the revert marked its revocation in another. A revision above the recorded one then inherited the revocation. The expectations of both tests below held. On separate processes, with the last record sent through a new gateway:

| Before the revert, X came through | Today | Prototype |
|---|---|---|
| No gateway (X is a correction) | X loses: wrong | X wins |
| A new gateway | X loses | X loses |
| A gateway of v0.4.0 | X loses | **X wins: wrong** |

v0.4.0 records no loser, and its gateways and programs may write after `upgrade finalize`. So the prototype lets a replay restore a revoked parse for all readers. The [revocation of not-modified records](bug-old-program-misreads-last-seen-time.md) has no such cost: no writer can undo it. By the code, exports also lack the two cells, so a cluster loaded from one keeps the bug.

**Open, as a trade-off.** Of the two errors, the index keeps the one that leaves the earlier, correct content. The prototype becomes safe once the cluster refuses writers of v0.4.0, or once the stores record the losers of conditional writes. The latter was not tried: it changes the replicated command of every ingest, and misses a version that loses in a transaction or within one batch of v0.4.0.

**Test:** `TestCorrectedParseWinsAfterRevertOfExpiry`, marked as expected to fail. `TestParseThatLostToExpiryStaysRevoked` has the second history.
