# A replay of a Parquet export deletes an unblocked page

**Who found it:** a model testing the fixes of reverts.

**How it showed:** a page with nanoseconds in its fetch time stayed `blocked` without a block.

**Cause:** Parquet rounded the time of every tombstone up, but that of a block must lose the tie with its page.

**Fix:** only a tombstone in the form of an earlier `expire` is rounded up: the reason `gone`, and revision 0.

**Test:** `TestParquetRowKeepsExactRankOfPage`.

**Cost:** a crawler's own deletion in that form cannot be told from an expiry. If it has nanoseconds, its Parquet copy beat a greater revision of the same fetch, until [the rounding was removed](bug-parquet-rounds-deletion-up.md).
