# Memory of locks and feeds, and the length of the log

All figures are single runs of `up --memory 512MiB` on tmpfs, on a busy machine.

## Locks

Stores exceeded their budget under saturation. Slow stores did not reproduce it (416 MiB at most), and neither did large pages (421). A long backlog did: two workers with `--worker-concurrency 32`, paused for 8 s during an ingest of 150,000 changes. All their batches then held locks at once, and each checkpoint copied those twice more.

A large transaction now waits while older ones hold 1/32 of the budget in a store's shards. The oldest proceeds everywhere, so they cannot wait for each other in a cycle. One that has counted for 5 s stops counting, since it may wait for an unavailable shard.

| | Before | After |
|---|---|---|
| Peak resident MiB of the three stores | 538, 496, 652 | 411, 394, 392 |
| Their logs in MiB, at a retention of 128 | 213, 191, 219 | 177, 160, 174 |

## The log

The second row is from another change. A truncation that had to wait for a flush or a follower was repeated only after a further quarter of the retention had been written, so an idle store kept its longest log. It is now repeated at each tick, and fewer spare segments are kept.

A log of 535 MiB had been reported, which we did not reproduce. It matches the four retentions that a leader keeps for a live follower that lags. That bound stays: a lower one sends snapshots to a store that is already too slow, and four default retentions fit in the disk reserve.

## Feeds

Each feed reserved 16 MiB for its whole life, so 64 idle ones gave an export and a list of 1,000 links status 429. Both now get 200: a feed reserves for one batch at a time, from half of that memory.

That alone would let a few stalled consumers hold all the feeds' share. So a batch that gets no reservation is first read into a buffer of 256 KiB, under a slot that no consumer can hold, and waits only if it does not fit.
