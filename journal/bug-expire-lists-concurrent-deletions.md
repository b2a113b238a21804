# `expire` lists pages that it did not delete

**Open,** as `expire-lists-concurrent-deletions`.

**Found by** a model, as the cost of its fixes for [a retried step](bug-clients-retried-expire-skips-wait.md) and for [a retry after the retention](bug-blocks-retried-expire-omits-pages-after-retention.md).

**Symptom.** A run lists and counts the pages that a concurrent `expire` deleted. After the retention it also lists a page whose deletion a crawler sent during the run. Each listed page is deleted, and the views are right. The command sends `since` with every attempt, so no retry is needed.

**Cause.** A tombstone does not identify its writer. A step infers that from the commit timestamp and the replaced version, which garbage collection removes.

**Attempt.** A step wrote `since`, as the ID of its run, to a new column of each page in the transaction that deleted it. A retry listed a tombstone only if that cell had its ID and the tombstone's commit timestamp. Both marked tests and the earlier expiry tests of `linkindex` and the CLI passed. It was not kept:

- Release aba2d07 lets an HTTP client pass `since` only when it repeats a step. Its first attempt then stores no ID, and the retry silently omits the pages that it deleted. `TestRetriedExpiryListsDeletionsOfAttemptWithoutSince` fails with the attempt.
- It adds a permanent cell to each expired page, also on the exhausted disks that `expire` is meant to free. That cost was not measured.

A complete fix needs a run ID that the API requires of every attempt. The ID cannot go into the tombstone, since equal changes must have equal encodings.

**Tests.** `TestRetriedExpiryOmitsDeletionsOfAnotherExpiry` and `TestRetriedExpiryOmitsIngestedDeletionAfterTheRetention`, marked as expected to fail.
