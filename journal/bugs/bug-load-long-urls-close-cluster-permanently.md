# Long URLs make an initial load fail on every run

**Who found it:** a model testing initial loads and restores.

**How it showed:** 80,000 pages with URLs of 4 KB failed with `request is too large`. The input was sealed, so the cluster never served.

**Cause:** a batch did not count its URLs, and so exceeded the limit of a transaction.

**Fix:** that limit does not apply to an import, which also completes a load that v0.4.0 left stuck. A load that begins at cluster version 8 counts URLs, which bounds its memory. An earlier one must keep its batches, or adds would count twice.

**Test:** `TestImportBatchMayExceedTheLimitOfATransaction` and `TestInitialLoadCountsURLsInTheSizeOfABatch`.

**Cost:** one more request for each batch. A batch of an earlier load can take about 200 MB; a lower `--concurrency` limits their number.
