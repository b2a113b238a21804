# A rebuild does not count a drained store of an earlier release

**Who found it:** a model testing the last fixes.

**How it showed:** the first start after the upgrade was a rebuild with a count of 4, and one of the stores was drained. It waited with "3 with data have reported".

**Cause:** such a store has neither a replica nor a timestamp limit, like [an empty one that must not count](bug-rebuild4-repeated-rebuild-counts-empty-store.md).

**Fix:** a store without a limit stores the limit 1 at its start, if it has run under the cluster's first coordinators or has a tombstone. The first attempt looked only for a tombstone, and the script still failed. Counting every upgraded directory was rejected: an unfinished rebuild of the earlier release may have given an empty store its cluster ID. So a store that has run under rebuilt coordinators of 997f42e and has never held a replica still does not count, as the runbook says.

**Test:** `TestRebuildCountsDrainedStoreOfEarlierRelease`, `TestRebuildCountsUnusedStoreOfEarlierRelease`.

**Cost:** one small file write at the first start after the upgrade.
