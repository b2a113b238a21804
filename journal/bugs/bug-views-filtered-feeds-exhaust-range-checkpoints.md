# Filtered feeds used up the range checkpoints

**Who found it:** a model testing the views and feeds.

**How it showed:** while an unrelated shard was unavailable, the feeds of each domain after the 1,323rd got 503.

**Cause:** each filter added its exact ranges to the timeline, which is limited to 256 KiB.

**Fix:** the client extends a range to the bounds of its shards, once their other rows have no undecided lock either. A later checkpoint of a shard replaces the earlier one.

**Second fix:** the ranges of a shard with an undecided lock stayed exact, so one lock was enough to fill the timeline. The response to the wait now names the nearest locked row on each side, and the client extends the range up to them. They are only a hint: it waits for the extended range as before. All filters between two locked rows thus share a checkpoint.

**Cost:** during an outage, one lookup and one more request for each range. Each empty scan of changes reads the row keys of the shard's older locks.

**Still open,** as `undecided-lock-exhausts-range-checkpoints`: filters with a locked row between them need separate checkpoints, of about 50 bytes with short bounds, so some thousands of them still fill the timeline. One checkpoint over such a row would accept the token of a reader that later saw its commit. The exact set of decided rows has no bounded form, so a full fix must move the checkpoints out of the timeline, which every client receives.

**Tests:** `TestRangeCheckpointsOfOneShardDoNotAccumulate`, `TestRangeCheckpointsOfShardWithUndecidedLockDoNotAccumulate`, `TestRangeCheckpointsBetweenTwoLocksDoNotAccumulate`, and for the open part `TestRangeCheckpointsThatLocksSeparateDoNotAccumulate`. `TestCheckpointOfRangesCoversNoOtherRowsAndNoLaterToken` expected a refusal for a domain whose rows the checkpoint now covers, since they are decided. It expects one for a domain of another shard, for one beyond the lock, and for one that has the lock in its first row.

With exact hints, none of those tests failed without the wait for the extended range, as a model testing the feeds found. `TestExtendedCheckpointCoversNoLockedRowWithAnyHints` has a lock before or after the range, with exact, missing and stale hints. Its four cases with missing or stale hints fail without that wait.
