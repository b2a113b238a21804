# A transaction within all documented limits is refused

**Who found it:** a model testing transactions.

**How it showed:** 100,000 counters whose rows share 1,000 bytes failed with "row keys exceed the limit of 67108864 bytes". A `BatchGet` of just under 128 MiB got `ErrTooLarge`.

**Cause:** the client cut prewrites by their prefix-compressed size, and the store limits the decoded row keys. `BatchGet` counted the framing of its responses as values.

**Fix:** a prewrite is also cut at that limit, and `BatchGet` counts only values. A conditional write has at most 256 rows, and cannot reach the limit.

**Test:** `TestTransactionWithLongCommonPrefixCommits` and `TestBatchGetReturnsExactlyItsLimit`.

**Cost:** none.
