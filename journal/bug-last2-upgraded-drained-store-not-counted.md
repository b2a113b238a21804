# A rebuild does not count a drained store of an earlier release

**Who found it:** a model testing the last fixes.

**How it showed:** the first start after the upgrade was a rebuild with a count of 4, and one of the stores was drained. It waited with "3 with data have reported".

**Cause:** such a store has neither a replica nor a timestamp limit, like [an empty one that must not count](bug-rebuild4-repeated-rebuild-counts-empty-store.md).

**Fix:** the code is unchanged, since that store has nothing that a rebuild needs. The runbook now leaves it out of the count, and the wait suggests a lower one.

**Test:** `TestRepeatedRebuildDoesNotCountEmptyStore` holds the rule; no test has an upgraded drained store.

**Cost:** none.
