# `expire` listed pages that it did not delete

**Found by** a model, as the cost of its fixes for [a retried step](bug-clients-retried-expire-skips-wait.md) and for [a retry after the retention](bug-blocks-retried-expire-omits-pages-after-retention.md).

**Symptom.** A run lists and counts the pages that a concurrent `expire` deleted. After the retention it also lists a page whose deletion a crawler sent during the run. Each listed page is deleted, and the views are right. The command sends `since` with every attempt, so no retry is needed. Conversely, a run that was resumed with `--after` omitted the pages of a step whose response was lost.

**Cause.** A tombstone does not identify its writer. A step infers that from the commit timestamp and the replaced version, which garbage collection removes.

**Attempt.** A step wrote `since`, as the ID of its run, to a new column of each page in the transaction that deleted it. A retry listed a tombstone only if that cell had its ID and the tombstone's commit timestamp. Both marked tests and the earlier expiry tests of `linkindex` and the CLI passed. It was not kept:

- Release aba2d07 lets an HTTP client pass `since` only when it repeats a step. Its first attempt then stores no ID, and the retry silently omits the pages that it deleted. `TestRetriedExpiryListsDeletionsOfAttemptWithoutSince` fails with the attempt.
- It adds a permanent cell to each expired page, also on the exhausted disks that `expire` is meant to free. That cost was not measured.

The ID cannot go into the tombstone either, since equal changes must have equal encodings.

**Fix.** The client chooses a run ID. Each step replaces the run's progress record, with its range and its compressed URLs, in the transaction of its deletions. Concurrent attempts conflict on that record, and a retry returns it. `since` and the inference from timestamps are gone; `since` gets 400, so a client that sent it only with retries cannot silently omit pages.

| Choice | Reason |
|---|---|
| Store the URLs | Selecting the tombstones by the record's commit timestamp needs no list, but misses a page that a fetch has revived since. |
| Write the record also for a step without deletions | Otherwise a delayed attempt of that step could delete a page that arrived later, and no response would list it. |
| Keep the record, of about 200 bytes, permanently, and its URLs for 7 days | Without it, a late retry looks like a new run that starts at `--after`. |
| The ID is optional over HTTP | A request without one lists exactly its own deletions, as before. |

**Tests.** `TestRetriedExpiryOmitsDeletionsOfAnotherExpiry`, `TestRetriedExpiryOmitsIngestedDeletionAfterTheRetention`, `TestRetriedExpiryReturnsTheCommittedResultAfterItsPagesChange`, `TestExpiryRunRejectsOtherStepsAndCutoffs`, `TestResumedExpireListsTheStepWhoseResponseWasLost`.
