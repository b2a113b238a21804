# A tombstone of an earlier `expire` ties with its page

**Who found it:** a model reading the code.

**How it showed:** after a trip through Parquet or DuckDB, a replay revived the page.

**Cause:** v0.2.0 dated the tombstone 1 ns after the page, and those keep microseconds. Likewise, a cut `fetched_at` lost to a lower revision of its fetch, and a cut `revoked_through` to the revoked version.

**Fix:** both export formats have a field `…_remainder_ns` for each of the three times. `ingest` adds it to a time that is a whole microsecond. Parquet still rounds `revoked_through` up, for readers that drop the new columns, so that remainder is negative.

**Failed attempt:** Parquet rounded up every tombstone, and then only those of an expiry's form. That did not help JSON, and [broke other ties](bug-parquet-rounds-deletion-up.md).

**Test:** `TestEarlierExpirySurvivesTruncationToMicroseconds`, `TestExportedTimesSurviveTruncationToMicroseconds`, `TestParquetRowKeepsExactRankOfPage`.

**Cost:** three Parquet columns, and about 30 bytes in a JSON line for each time with nanoseconds. Exports of earlier releases lack the fields.
