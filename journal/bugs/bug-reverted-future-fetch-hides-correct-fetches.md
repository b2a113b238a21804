# After a revert of a future-dated fetch, correct fetches lose

**Who found it:** a model reading the revert code. A model testing the version gates reproduced it on separate processes, as `gating-reverted-future-fetch-expires-live-page`. Since the fix below, `expire` deletes no page in that script, which still fails because the correct fetches lose.

**How it shows:** a crawler's clock is 20 hours ahead, and its crawl is reverted. Correct fetches have no effect for 20 hours. `expire` then deleted such a page, although it was fetched after the cutoff.

**Cause:** the revocation covers all fetch times up to the bad one, and a losing fetch is not stored.

**Fix of the deletion:** `expire` skips a page whose revocation is later than the commit of its source version and not before the cutoff. No format changes.

**Cost:** such a page, if really unseen, expires only once the cutoff has passed the revocation.

**Failed attempt:** revoking only up to the start of the revert, as for not-modified records. A replay of the bad crawl then won again, which the marked test checks. It also lowers the rank of the page, so a cluster that ingests the feed would keep the bad version.

**Open:** the correct fetches still lose. With one total order, the restored version cannot both beat the bad fetch and lose to an earlier one. A correct fetch could inherit the revocation, as a record does after a block, if it is dated between the revert and the revoked time.

**That is no fix, and none exists while the index keeps one version.** Take two histories: the bad crawl has one fetch B, and in the second also a fetch X that is dated between the revert and B. Both end in the same state. If X arrives once its time has passed, it must win in the first, as a correct fetch, and lose in the second, as a replay. The second history only needs a faulty crawler that fetches a page twice. Telling them apart needs the set of all future-dated versions that a page has had, in every writer, backup and export.

The protection from `expire` [now survives](bug-gating-block-ends-protection-from-expire.md) later writes of the page.

**Tests:** `TestExpiryKeepsPageWhoseRevocationHidesFetches`, `TestExpiryDeletesPageAfterItsFutureRevocation`, and `TestCorrectFetchWinsAfterRevertOfFutureFetch`, which is marked as expected to fail. `TestEarlierFutureFetchStaysRevoked` has the second history.
