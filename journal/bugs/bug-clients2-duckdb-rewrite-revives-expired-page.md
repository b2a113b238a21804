# A replay revives an expired page after DuckDB has rewritten an export

**Who found it:** a model testing clients and connectors.

**How it showed:** a new cluster ingested an export that DuckDB had copied, and then the old crawl. An expired page was live again. A `metadata` value that was a time had another form.

**Cause:** the tombstone was dated 1 ns after its page. DuckDB and Parquet keep microseconds, so the two tied, and a live page wins a tie. DuckDB also reformats a column whose values are all times.

**Fix:** the tombstone is dated at the next whole microsecond, or at the cutoff if that is earlier. Tombstones that are already stored keep their date. The change of `metadata` has no fix here: the rewritten line is the one that a crawler with that value would write. docs/reference/input.md names it, and the script still reports it.

**Test:** `TestExpiryDateIsAWholeMicrosecondUnlessThatFollowsTheCutoff`.

**Cost:** a fetch within the same microsecond as an expired page no longer revives it.
