# Long shard bounds fill the range checkpoints

**Who found it:** a model testing feeds.

**How it shows:** with URLs of 3.9 KB on 20 stores, one of which was down, the feeds of further domains got 503 after about 190.

**Cause:** [an earlier fix](bug-views-filtered-feeds-exhaust-range-checkpoints.md) extends a short range to the bounds of its shards, which are whole row keys. A timeline is limited to 256 KiB.

**Fix:** the bounds are cut to prefixes inside the shard, of 16 bytes if those cover the range, or else of the least power of two that does. So a bound is at most about twice as long as the filter's own, and most filters of a shard get the same checkpoint. Joining adjacent checkpoints was not built: they have different timestamps, of which only the least holds for both.

**Tests:** `TestRangeCheckpointsOfShardsWithLongBoundsStaySmall` and `TestExtendedCheckpointHasShortBoundsInsideItsLimits`.
