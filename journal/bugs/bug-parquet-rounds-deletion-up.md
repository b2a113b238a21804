# A deletion from Parquet wins over a greater revision of its fetch

**Who found it:** a model fixing [the same rounding of a block's tombstone](bug-jobs-parquet-replay-keeps-unblocked-page-deleted.md).

**How it showed:** a `gone` deletion with nanoseconds and revision 0 was later in Parquet than in the index.

**Cause:** it has the form of an expiry of v0.2.0, which Parquet rounded up.

**Fix:** no `fetched_at` is rounded up, and [a further column](bug-earlier-expiry-ties-with-its-page.md) has the nanoseconds.

**Test:** `TestParquetRowKeepsExactRankOfPage`.

**Cost:** that column.
