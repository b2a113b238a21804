# CPU by stage, and the latency of ranking queries

The target is half the CPU of e3957db for each change. e7ce1e2e was at 1.46 times less. The changes below, with others of the same day, added 0 to 10%, so **the target is still missed by 75 to 110 µs a change.**

All runs are on a 32-core AMD EPYC VM with other heavy work, and passed `verify`.

## Where the time goes

`bench --rate 10000 --duration 40s --gc-retention 10s --ranking-views=false --seed 4301` on eight cores, with CPU profiles of the load and of the collection after it. One run each, in µs a change:

| Role | Stage | e7ce1e2e | 17897ceb |
|---|---|---|---|
| Stores | Collections, merges and estimates | 39 | 42 |
| | Flushes | 28 | 28 |
| | Shipping | 9 | 9 |
| | Queries | 33 | 29 |
| | Comparing pages, and claims | 29 | 26 |
| | Prewrites and decisions | 12 | 11 |
| | Apply | 25 | 23 |
| | Log | 14 | 10 |
| | Raft loop, proposals and registry | 12 | 9 |
| | Other messages | 28 | 26 |
| | Go's scheduler and collector, and the rest | 23 | 18 |
| Gateway | Parsing and batching pages | 20 | 22 |
| | Queries and the rest of HTTP | 28 | 22 |
| | Messages, scheduler and collector | 17 | 14 |
| Workers | Diff | 14 | 13 |
| | Sort and compression | 16 | 14 |
| | Claims, messages and the rest | 12 | 9 |
| Coordinators | | 23 | 19 |
| All | Not in Go's profiles, such as the monitor thread | 28 | 29 |
| | **Total** | **409** | **372** |

Apart from system calls, no function has over 7% of the stores' CPU. These cut across the stages:

| Cost | Size | Why it stays |
|---|---|---|
| The benchmark's 1,000 queries a second, and its probes | Over 50 µs | A lone query wakes four threads, and runs with cold caches. |
| The kernel in the stores | 32% of their CPU: context switches and wake-ups 11%, page faults 6% | The faults are from the growth of the heap, which a longer run spreads further. |
| Copies and allocations in the stores | 37 µs, for 52 KB allocated | The largest part is 2 µs. Raft clones each entry. |
| Reading new files back, and the digests of garbage | About 15 µs | They are the checks of [building once](../decisions/build-once.md). |

The only known step of over 5% is [deriving counts from their links](../decisions/transaction-path.md#roofline-and-what-is-left), estimated at 25 µs.

## Each change alone

| Commit | Change | Gain | Measured by |
|---|---|---|---|
| 2b85531c | Huge pages for the heaps of all roles | Workers 0, 6 and 11%; coordinators 7, 9 and 11%; gateway 3, 2 and 3% | Simultaneous pairs at 3,000 or 4,000 changes a second. The third also had huge pages for the code. |
| c7add666 | Zeros after the log's tail in proportion to its small records | 1.1 to 0.25 µs | That function in two profiles |
| 719e5568 | Three copies fewer | 4.6 to 2.6 µs | Those functions in two profiles |
| e29db657 | [A point read builds only its own group](../decisions/cold-reads.md#decoding) | 9% of a cold read of small rows; little in this benchmark | A simultaneous pair of an engine's replay |
| 704f8f64 | Deleting a follower's file skips the block cache | At most 0.3 µs | Within the noise of profiles |
| 17897ceb | A new profile for the compiler | Not measured alone | |

The whole day, in changes per CPU-second:

| Pair | e7ce1e2e | Later |
|---|---|---|
| One after the other; the table above | 2,443 | 2,688 |
| Simultaneous, on 16 cores | 2,359 | 2,454 |
| An hour apart, with seed 1 and the old compiler profile (704f8f64) | 2,498 | 2,481 |

One more run, of 3af15d25, made 2,040 at a p99 freshness of 19 s, while other work made the log writes of all its nodes take 300 to 600 ms.

## Tried and dropped

| Change | Result |
|---|---|
| `MADV_COLLAPSE` on the binary's code | The stores fell from 381 to 378 µs. The call often failed with `EAGAIN`. |
| `GOMAXPROCS` of 2 or 1 in stores and workers | 2,344 and 2,432 changes per CPU-second against 2,240, side by side on saturated cores. With 1, p99 freshness rose from 1.1 to 5.3 s, and larger batches may explain both gains. |
| Compressing the pages in the log; not built | By unit costs 2.5 µs here and 20 µs on an overlay network, and 2 KB of disk writes. It changes the log's format. |

## Thirty stores

A re-crawl of 10 million pages, with the ranking views and the run files kept out of the page cache, has another profile. Point reads are over 40% of the stores' CPU, collections 19%, flushes 7% and merges 5%. Two costs there are open:

- A run that was cut by a split has no digest, so each follower reads it again before it adopts a collection. That was 3%.
- `GetProgress` visits every queued row under the leader's mutex. It was 9% of a store with a backlog of 26,000 rows, and claims that read their pages again were 10%.

## Latency

The target is a p99 of 10 ms. On this host a count misses it too, so only the differences mean much. p50 and p99 in ms:

| Load | Count | First 100 inlinks | `features` | `top` of 100 URLs |
|---|---|---|---|---|
| Default crawl at 10,000/s, 16 cores | 1.9; 16 | 2.2; 16 | 2.6; 20 | 8.1; 27 |
| One target with 3 million inlinks from 300,000 domains; four clients, no writes, 8 cores | 0.7; 2.8 | 1.6; 4.4 | 1.2; 4.6 | |
| The same after 99% were deleted | 0.8; 2.6 | 1.4; 3.8 | 1.0; 2.8 | |
| `--workload external-links` at 5,000/s, 8 saturated cores | 11; 129 | 11; 128 | 14; 160 | 25; 154 |
| The same on 16 cores that other jobs also used, two runs | 8.6 and 34; 153 and 414 | 9.3 and 35; 153 and 431 | 12 and 22; 134 and 313 | 29 and 42; 244 and 346 |

So `external-links` has no figure from a quiet machine. It made 860 to 1,050 changes per CPU-second. Ten million inlinks were not run.

`top` takes two round trips to the stores, and its answer has 170 KB. A client that does not decode it saw a p50 of 4.7 ms in the first run, so 3 ms of the benchmark's figure are probably its own JSON decoder. That client measured 5.1 ms for `top domains`, and **29 ms for `top clusters`,** which reads up to 32 pages of each cluster for its preferred URL.
