# CPU per page change

The target is 1,500 changes per CPU-second, or 667 µs a change for the whole cluster. [docs/performance.md](../../docs/performance.md) has the present figures. All but the last two sections describe the store on Pebble, which [storage-engine.md](storage-engine.md) then replaced.

## What a change is

The synthetic change has 5.5 KB of JSON, a stored page of about 3.3 KB, and 20.5 link changes with URLs of 73 bytes and anchors of about 28. On each replica it writes about 47 engine keys, of which 41 are links and their count deltas, and garbage collection later deletes 7 to 19.

| Resource per change | Floor | Reasoning | Measured |
|---|---|---|---|
| Network between nodes | 22 KB | 5.5 KB of pages and prefix-coded links over three hops, and two page reads | 34 KB |
| Disk writes | 33 KB | 5.5 KB to the log and once to a table, on three replicas | about 150 KB |
| CPU | about 900 µs | See below | 1,166 µs |

The CPU floor is an estimate for Pebble with this layout, from the unit costs in the profiles: 0.7 µs to insert a key of a dense batch, and about 0.9 µs for each pass of a flush or compaction over a key with its bytes. With one flush and two compactions, 54 keys cost 180 µs on each replica, or 550 µs in all. Log and network add 100 µs, page reads 80 µs, and parsing, diffing and sorting 170 µs. That is 1,100 changes per CPU-second. The design's estimate of 1,800 assumed 55-byte URLs, no garbage collection, and no cost for folding packed cells, which [reverse-link-layout.md](reverse-link-layout.md) then found to exceed their saving.

## The total against the baseline

Alternating on an idle 32-core VM with `bench --rate 10000`, `3724e59` made 211, 216 and 228 changes per CPU-second, and `52910bd` made 874, 858 and 821: 4.0 times as many. The baseline is saturated at that rate, which costs it more; at a rate that it holds it made about 290, on another machine.

## The baseline's profile

Stores were 87% of all CPU. They kept compacting for 43 s after the load ended, and in a profile of such a period flushes and compactions were 55% of their time. Each change wrote 320 KB to disk, and a store's memtable took 27 KB a change, since every value passed through it twice, first in a lock record.

## Each change against its parent

Each row is one 8-core VM running `bench --rate 3000 --preload 30000 --memory 2GiB --query-rate 250`, parent and child alternately, three times each. Figures are changes per CPU-second; every run passed verify. The VMs differ by up to 25%, so compare only within a row.

| Commit | Change | Parent | Child | Median |
|---|---|---|---|---|
| `d9f655c` | Blob files, a deeper level 0, MinLZ, no tombstone or read triggers | 289, 292, 293 | 399, 413, 415 | +41% |
| `7a0bc24` | Lock records stay in the log | 361, 392, 401 | 378, 385, 397 | −2% |
| `b673c9f` | The indexed version is a reference | 476, 479, 492 | 471, 480, 510 | 0% |
| `f121eea` | No ack cell | 401, 403, 409 | 380, 397, 401 | −1% |
| `eec79c9` | Counts next to links, relative sources, Bloom filter by target | 405, 447, 462 | 417, 433, 472 | −3% |
| `bd9c185` | Fewer folds and collections | 460, 487, 526 | 489, 504, 531 | +3% |
| `3ee574a` | Radix sort, buffer reuse, collector pacing | 488, 491, 496 | 528, 532, 547 | +8% |
| `7d0611e` | The write buffer | 462, 470, 502 | 506, 519, 533 | +10% |

**This experiment shows no gain for five of the eight.** Its rate was a mistake. A run at 100 changes a second used 3.3 of the same VM's cores, so at 3,000 over half of the CPU was the fixed cost of small transactions, probes and wake-ups, and the data was too small to reach a second compaction. First touches of memory are also very slow on these VMs. Those five changes write fewer bytes and keys: network traffic fell from 48 to 34 KB a change, and one store's flushes from 1.6 to 0.9 GB for the same 260,000 changes. Their separate gains in CPU at a high rate are unknown.

`fde478c` then paced transactions (150 ms between observer batches, 60 ms in the gateway), which cut commits from 3,243 to about 1,300 in 45 s at 3,000 changes a second. Its CPU was not measured against its parent on one machine.

## Engine settings

Single runs of `bench --rate 12000` on an idle 32-core VM. The build also had the hashed target IDs that [reverse-link-layout.md](reverse-link-layout.md) rejects.

| Setting | Changes per CPU-second | Stores, µs | p99 freshness, s | Count p99, ms |
|---|---|---|---|---|
| Level 0 depth 10, 16 KiB blocks | 643 | 1,301 | 2.46 | 21.5 |
| Depth 20 | 784 | 1,041 | 0.81 | 11.9 |
| **Depth 20, 32 KiB blocks** (kept) | 850 | 948 | 0.74 | 10.2 |
| Depth 20, huge pages through `madvise` | 794 | 1,030 | 0.81 | 11.0 |
| Depth 20, no compression | 812 | 1,003 | 3.71 | 28.1 |
| Depth 20, `GOMAXPROCS=6` | 865 | 937 | 0.94 | 10.8 |

Part of the gain of a deep level 0 is compaction that a 60-second run never reaches, so a long run will be lower. At depth 10, six times the preload cost 8% more CPU a change. Row-oriented blocks, 4 KiB blocks, cgo's allocator and a smaller memtable showed no gain above the noise of single runs on small VMs.

## Wrong guesses

- That a sorted batch makes skip list insertion cheap. A transaction has a few hundred keys in a memtable of millions, so each landed some twenty cache misses from the last: 2.2 µs a key, and a quarter of a store's CPU. Merging 4 MiB first brought it to 0.7 µs.
- That `EnableValueBlocks` turns value blocks off. With columnar blocks it takes a span policy.
- That tombstone-density compactions could simply be off. A target that lost its links then stayed slow, at 406 ms for its first page. A shard is now compacted after a collection that deletes most of it, which brings that to 7 ms.

## What remains

At 15,000 changes a second and depth 10, the stores' CPU was compaction 28%, apply 20% (skip list 14%), reads 17%, flush 11%, collection 3%, and the log and transport 5%.

PostgreSQL pays once to find where a link goes, and its standbys replay page changes. Here each of three replicas sorts, flushes and compacts every key. One replica reaches 1,882 changes per CPU-second against 810 with three, on the same input. So the largest step left is to do that work once: the leader builds table files and followers ingest them. Smaller ones are blind revisions (4%, see [page-storage.md](page-storage.md)), following a reference without a second seek (2%), and prefix-coding rows in the log.

## With sorted runs

Three profiles of 40 s at 10,000 changes a second (`a303d9f`), in µs a change over all three stores:

| Part | µs |
|---|---|
| Collections and merges, a third of it compression | 75 to 114 |
| Apply | 59 to 65 |
| Reads, queries included | 52 to 58 |
| Flushes | 49 to 54 |
| Raft log | 21 to 25 |
| Prewrites | 18 to 20 |
| gRPC, the scheduler, the Raft loop and the rest | 120 to 135 |

The gateway, workers and coordinators add about 180 µs, of which about 60 are for the queries. No part is above a fifth of the whole.

Twice PostgreSQL is about 295 µs a change in the peer run, against 466 measured. By estimate, files that only the leader builds would save 85 µs, and counts derived from the link rows 65. That gives a limit of about 315 µs, or 1.9 times PostgreSQL, with both. Neither was built.

## After the profile became flat

`ingest` of 300,000 changes into an empty cluster on an idle 32-core VM, with five builds in turn, three times. Each build adds to the one above it. Figures are µs a change, without `verify`; the first run of all also paid for the VM's untouched memory.

| Build | Stores | Workers | Kept |
|---|---|---|---|
| Parent | 345, 241, 224 | 63, 53, 49 | |
| Transparent huge pages for the heap, by `madvise` | 224, 230, 221 | 47, 51, 50 | No |
| Keys escaped eight bytes at a time (`7294e29`) | 211, 219, 217 | 47, 48, 48 | Yes |
| gRPC buffers that are not cleared (`f196a03`) | 209, 204, 208 | 45, 46, 46 | Yes |
| Profile-guided optimization | 217, 217, 213 | 52, 49, 48 | Yes, for the next table |

`bench --rate 10000 --duration 25s --preload 50000 --skip-checks`, two runs each, in changes per CPU-second:

| Parent | The first three changes | With the profile | The same, `GOMAXPROCS=8` |
|---|---|---|---|
| 2,035, 1,904 | 1,996, 1,993 | 2,133, 2,172 | 1,985, 2,137 |

So the profile gains 7% at a paced rate, where wake-ups and small messages matter, and costs about 4% in a saturated load. It makes a cold build about a minute longer on two cores, by estimate.

Huge pages cut the stores' page faults to a quarter, and halved a random read of 1 GiB in a test program. In the cluster the gain was within the noise, and resident memory could pass the budget, so they were dropped. `O_DIRECT` for the log was not built: `dd` spent 0.35 ns of CPU a byte with it, and 0.25 ns overwriting a cached file, which is what a recycled segment is.

The stores' profile on 3 million pages, over the whole 3 minutes of one run at 1,522 changes per CPU-second:

| Part | µs a change |
|---|---|
| Reads, queries included; 56% of it seeks in files | 85 |
| Apply | 64 |
| gRPC's readers and writers | 68 |
| Flushes | 50 |
| Collections and merges | 32 |
| Raft log; Raft loop | 26; 22 |
| Prewrites | 17 |
| Go's collector | 10 |
| The scheduler and the rest | 62 |

What is left to gain, all by estimate, in µs a change:

| Design | Gain | Why it was not built |
|---|---|---|
| Counts derived from the link rows | 50 to 65 | A count becomes a sum over every shard of its target, and the feed, backup and repair all read the counters |
| Files that only the leader builds | 30 | The earlier estimate of 85 left out sending the files |
| Followers keep a batch encoded until its flush | 15 | A second kind of memory run, which a new leader must decode |
| Links in a column of their own, not rewritten by a text-only change | 15 to 30 | Two more keys and a second read for every other change |

The peer run now costs 383 µs a change in the median, and twice PostgreSQL on the same VM is 279. All four designs together would save 110 to 140 µs if their gains added up, which they do not fully, since they remove some of the same keys. So the limit of this design is about twice PostgreSQL, with no margin.

Against `baseline`, alternating at 10,000 changes a second, `9c5ca8b` made 1,645, 1,625 and 1,628 changes per CPU-second, and the baseline 217, 225 and 219.

[gateway-and-worker.md](gateway-and-worker.md) has the costs outside the stores.
