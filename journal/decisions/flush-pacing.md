# Pacing flushes

## Problem

Stores with equal loads reach their limits of log and memory together. On twelve CPU-bound stores, 92% of the flushed bytes were built within 8 s, and took a third of a store's CPU while they ran. Over a whole run they are 2 to 16%. A run first missed a p99 freshness of 2 s when its flushes began.

## Options

| Option | Decision |
|---|---|
| Give each store another phase | Not alone. Every transaction waits for its slowest store, so a burst on any store slows all. With distinct phases, some store of a large cluster is always in a burst. |
| Make a flush a background task, like a compaction | No. It then keeps only a tenth of a core on a saturated store, which is too little for a large store, and the memtables fill. |
| Lower the priority of the flush's thread | No. A descheduled thread keeps its processor of the Go runtime, and delays each stop of the world. |
| Pause while the CPU is saturated and the flush is ahead of an even pace | **Chosen.** An idle core still finishes a flush at once. |

Only the last was built. The pace ends at half of the time for which followers wait, which rose from 15 to 40 s, or when the memtables have used three quarters of the memory that was left. A split, a snapshot or a shutdown that waits for the flush ends the pauses.

A flush that is behind its pace does not yield at all. At first it still went to the end of the run queue every 0.5 ms, as in v0.5.0. On the busiest copyset of 96 overloaded machines, one store then finished no flush for 12 s, its memtables reached their limit, and its replicas stopped applying for 2 s at a time.

Two smaller changes belong to it. The builder's read-back of each file, a quarter of a flush or compaction, never yielded. And a process with more processors than cores never counted as saturated, since its goroutines were running as far as Go knew.

## Flushes that the safe point causes

With the pace, 96 machines at 50,000 to 112,000 changes a second still built their flushes in waves, every 36 s: 300 MB/s in all for 6 s, and then 10 to 30. The retention was 30 s. The safe point passes the last flush of every shard in one round, so each store flushed all the shards that it leads at once, on both cores. The one spike of freshness in the step at 112,500 fell into such a wave.

Each shard now adds its own fraction of half the retention to that period. The periods differ, so the phases drift apart, and a store flushes one shard at a time. A low disk adds nothing. Memory triggers need no such delay, since each flushes only the largest memtable. A short log still flushes all shards of a copyset together, and relies on the pace.

## Measurement

Twelve stores with 30 or 50% of one core each, 24 workers, 2 ms links, a log of 128 MiB, and 45 s at a fixed rate. Both rates ran at once on an otherwise idle 32-core AMD EPYC VM, in alternating runs. `verify` passed in each completed run.

| p99 freshness | 5,500/s | 7,500/s |
|---|---|---|
| Before, a2f073df | 5.50, 1.11, 4.64 s | 13.94, 1.20, 3.16 s |
| With the pace | 0.90 s, no result, 0.91 s | 1.00 s, no result, 1.22 s |

The gain is not established. The two slow runs before the change had slow marks, and one of them waited 210 s for its host's CPUs. The one quiet pair differs by 0.2 s at each rate. One run with the pace printed nothing within its limit of 300 s. It left no logs, and the cause is unknown.
