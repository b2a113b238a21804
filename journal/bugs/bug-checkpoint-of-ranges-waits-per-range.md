# A checkpoint of ranges waited 0.5 s for each range

**Who found it:** a model testing the core.

**How it showed:** with one undecided lock on another row of their shard, `NewCheckpointOfRanges` took 24 s for 40 ranges. No release has it.

**Cause:** each range was extended to the bounds of its shards, and each extension waited for that lock until its own timeout.

**Fix:** [the extension now ends at the nearest locked rows](bug-views-filtered-feeds-exhaust-range-checkpoints.md), so it waits for none of them. The same call takes 4 s on real processes. A common deadline for all extensions was not added, since one now times out only if the locks or shards change between its two requests.

**Test:** `TestCheckpointOfManyRangesWaitsOnceForLockOfOtherRow`.

**Cost:** none beyond that fix.
