# `drain` counted on space that a running drain needed

**Who found it:** a model reading the code. It was shown in a test, not on real processes.

**How it showed:** two stores with one shard were drained, although only one other store had space for it. The second drain cannot be undone, and had no target.

**Cause:** the check assigned only the replicas of the requested store.

**Fix:** it first assigns the replicas that running drains have yet to move, and gives no store two replicas of one shard. Only a shard of the requested store causes a refusal.

**Test:** `TestDrainNeedsSpaceBesideRunningDrain` failed without the fix.

**Cost:** such a drain is refused until a store or space is added.
