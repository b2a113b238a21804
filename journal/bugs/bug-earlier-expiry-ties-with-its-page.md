# A tombstone of an earlier `expire` ties with its page

**Who found it:** a model reading the code.

**How it showed:** after a trip through Parquet or DuckDB, a replay revives the page.

**Cause:** the tombstone is dated 1 ns after the page, and those keep microseconds.

**Fix:** Parquet exports round the time of a deletion in that form up. JSON exports have the exact time, and a tool that cuts it still loses the order. That stays open as `truncated-expiry-time-revives-page`.

**Test:** `TestExpiryOfEarlierReleaseFollowsItsPageInParquet`; for the open case, `TestEarlierExpirySurvivesTruncationToMicroseconds`.

**Cost:** a deletion in Parquet can be up to 1 µs late.
