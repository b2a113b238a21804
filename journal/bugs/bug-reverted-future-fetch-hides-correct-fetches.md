# After a revert of a future-dated fetch, correct fetches lose

**Who found it:** a model reading the revert code. A model testing the version gates reproduced it on separate processes, as `gating-reverted-future-fetch-expires-live-page`. Since the fix below, `expire` deletes no page in that script, which still fails because the correct fetches lose.

**How it shows:** a crawler's clock is 20 hours ahead, and its crawl is reverted. Correct fetches have no effect for 20 hours. `expire` then deleted such a page, although it was fetched after the cutoff.

**Cause:** the revocation covers all fetch times up to the bad one, and a losing fetch is not stored.

**Fix of the deletion:** `expire` skips a page whose revocation is later than the commit of its source version and not before the cutoff. No format changes.

**Cost:** such a page, if really unseen, expires only once the cutoff has passed the revocation.

**Failed attempt:** revoking only up to the start of the revert, as for not-modified records. A replay of the bad crawl then won again, which the marked test checks. It also lowers the rank of the page, so a cluster that ingests the feed would keep the bad version.

**Open:** the correct fetches still lose. With one total order, the restored version cannot both beat the bad fetch and lose to an earlier one. A fix needs a set of revoked versions for each page, which the stores' conditional write cannot compare.

The protection from `expire` [now survives](bug-gating-block-ends-protection-from-expire.md) later writes of the page.

**Tests:** `TestExpiryKeepsPageWhoseRevocationHidesFetches`, `TestExpiryDeletesPageAfterItsFutureRevocation`, and `TestCorrectFetchWinsAfterRevertOfFutureFetch`, which is marked as expected to fail.
