# Filtered feeds used up the range checkpoints

**Who found it:** a model testing the views and feeds.

**How it showed:** while an unrelated shard was unavailable, the feeds of each domain after the 1,323rd got 503.

**Cause:** each filter added its exact ranges to the timeline, which is limited to 256 KiB.

**Fix:** the client extends a range to the bounds of its shards, once their other rows have no undecided lock either. A later checkpoint of a shard replaces the earlier one.

**Cost:** during an outage, one lookup and one more request for each range, and 0.5 s for each range whose shard has an undecided lock.

**Still open:** the ranges of such a shard stay exact, and can fill the timeline: `undecided-lock-exhausts-range-checkpoints`. Extending them up to the locked rows needs a response that names those rows, which was not built.

**Tests:** `TestRangeCheckpointsOfOneShardDoNotAccumulate`, and for the open part `TestRangeCheckpointsOfShardWithUndecidedLockDoNotAccumulate`. `TestCheckpointOfRangesCoversNoOtherRowsAndNoLaterToken` expected a refusal for another domain of the same shard. It now does so with a lock in that shard, and also for a domain of another shard.
