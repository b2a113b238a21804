# Background work follows writes

## Problem

At e3957db, on one store with 1.3 million pages and a retention of 15 s:

- 20 changes a second cost 184 to 387 file reads each, and a restart 127,000. Any change made a partition's estimate due once in each retention period, since [a small deletion can hide a large value](../bugs/bug-storage-garbage-of-large-values-stays.md), and estimates are not stored.
- Garbage reached 57%. Estimates started first and could take both compaction slots. A collection started only while both were free, so merges starved it too.
- Estimates and compactions filled the index cache, on followers too.

## Options

| Option | Decision |
|---|---|
| Sample only after a large change | No: a deleted large value would stay indefinitely. |
| Store the estimates in the catalog | Not now: it changes the stored format. It would make a restart free. |
| Let writes earn a budget of seeks | No: the estimates after large changes already follow the writes, and an idle store would never finish. |
| Sample only the rows of new runs | Not built. It follows the writes exactly, but its errors add up, so full samples would still be needed. |
| Estimates after large changes are due; all others share a fixed rate | **Chosen.** Its cost does not depend on the data, and a burst covers a small store. |
| After a restart, count no partition as changed | No: a mass deletion before it would stay. They are sampled at the fixed rate, and one that proves to be mostly garbage is not charged. |
| One slot for estimates | No: by arithmetic, estimates at 2 ms a read would then lag from about 400 changes a second, and collections with them. |
| One merge after each collection of a shard, as before | No: once collections get their slot, each adds runs to all partitions, and a merge serves few. Merges get as many bytes as the collection. |

Only the chosen options were built. An estimate also no longer excludes its shard's compaction. It is discarded if a collection, pruning or split has changed its partition meanwhile.

## What each change gains

One store with `GOMAXPROCS=8`, `--memory 512MiB --split-bytes 32MiB --gc-retention 5s`. It ingests 400,000 changes at full speed and settles at 0.6 GB. Then it gets 20 changes a second for 25 s, and is killed and restarted. `verify` passed after each run. These are single runs on a shared machine, whose load set the crawl's rate, so the read counts compare and the garbage does not. The rows of one change are builds with the other two disabled.

| Version | Reads a change at 20/s | Reads in about 5 s after the restart | Crawl, changes/s | Its peak garbage |
|---|---|---|---|---|
| Before | 83.6 | 34,700 | 5,200 | 43% |
| Only the cache bypass | 76.5 | 18,100 | 19,200 | 48% |
| Only separate slots | 63.1 | 30,900 | 15,900 | 42% |
| Only the rate limit | 4.4 | 2,900 | 5,600 | 38% |
| All three | **3.9** | **2,900** | 6,100 | 36% |
| With the [smaller engine](memory-budget.md#a-saturated-store-with-512-mib) too | 6.2 | 3,100 | 7,500 | 42% |

The rate limit is the whole gain in reads. The indexes of this store fit in their cache, so the bypass can gain nothing here, and its row shows the noise. Only `TestBackgroundReadsEvictNoIndex` shows its effect.

The same procedure on an otherwise idle 32-core AMD EPYC VM, in three alternating runs, confirms the reads. It shows no gain in the peak of garbage.

| Commit | Reads a change at 20/s | Reads after the restart | Peak garbage, % |
|---|---|---|---|
| Before, a126c36 | 77.1, 80.9, 68.2 | 40,263, 30,582, 44,859 | 43, 50, 40 |
| All three, 7027631 | 8.3, 5.8, 9.4 | 2,931, 2,872, 3,471 | 44, 43, 40 |

A longer load shows the garbage: `bench burst --rate 20000 --duration 50s --preload 100000`, without its checks, with `--split-bytes 128MiB --gc-retention 15s`. The figures are the store's own estimates, from 1.2 GB of run files on.

| Version | Changes/s | Mean garbage | Samples over 27% | Peak | KB written a change |
|---|---|---|---|---|---|
| Before | 2,800 | 31.3% | 76% | 42% | 14.8 |
| All three | 5,000 | 25.7% | 32% | 38% | 15.1 |

## What remains

- **Peaks exceed 25%.** Collections start only at that share, and each stored safe point turns the writes of seconds into garbage at once. In this small store that added up to 14 points, which were collected within about six samples of a second each. A strict bound needs a lower threshold, which rewrites more.
- **A large store finds a deleted large value later:** within one pass, instead of a few retention periods. On a low disk the delay and the cost are as before.
- **A restart still samples each uncollected partition,** but at the fixed rate. Until then `store_garbage_bytes` is too low.
- A shard runs one compaction at a time.
- Samples for layouts and clients' scans still fill the index cache.
