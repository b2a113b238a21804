# Long shard bounds fill the range checkpoints

**Who found it:** a model testing feeds.

**How it shows:** with URLs of 3.9 KB on 20 stores, one of which was down, the feeds of further domains got 503 after about 190.

**Cause:** [an earlier fix](bug-views-filtered-feeds-exhaust-range-checkpoints.md) extends a short range to the bounds of its shards, which are whole row keys. A timeline is limited to 256 KiB.

**Open,** as `long-shard-bounds-exhaust-range-checkpoints`. No fix was attempted. Adjacent checkpoints could be joined, or the bounds shortened to prefixes within the shard.

**Test:** `TestRangeCheckpointsOfShardsWithLongBoundsStaySmall`, which is marked as expected to fail.
