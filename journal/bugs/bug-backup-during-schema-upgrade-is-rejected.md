# A backup that was taken during a schema upgrade is rejected

**Who found it:** a model testing backups.

**How it showed:** a backup just after the restore of a v0.1.0 backup was refused as inconsistent, although it was whole.

**Cause:** the totals believed the ranking phase that the replaced empty index had left.

**Fix:** the phase counts only under the current schema, as in `ranking.ReadState`. Existing backups are accepted too.

**Test:** `TestRankingTotalsAreCheckedOnlyUnderTheCurrentSchema`.

**Cost:** none.
