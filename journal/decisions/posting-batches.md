# Posting batches

## Problem

A change of the synthetic crawl writes 42 rows, of which 21 are links and 16 their counts. Each row was sorted, sent, hashed, locked, logged and applied on its own, on three replicas. A throwaway pipeline with one entry for each target, and no network, log or locks, had needed 21 µs in the worker instead of 45, and 1,072 bytes instead of 2,323.

**Result: the batch stays a list of rows.** The client sorts it by prefix and compresses it, and followers no longer decode it. Every cell keeps its lock.

## Method

A throwaway program ran 45,000 changes, after 120,000 others, in transactions of 1,500 pages over five shards. It timed each stage in µs of thread CPU a change. Builds ran side by side on a 32-core AMD EPYC VM, without PGO, at a load average of 90 to 180 from other jobs. Absolute times are therefore inflated, and only differences within a pair count. Cells have the range of three passes.

## The encoding

| Encoding | Bytes a change | Encode and decode, µs |
|---|---|---|
| Prefix-coded rows | 2,658 | |
| MinLZ SuperFast | 1,460 | 5.2–5.5 |
| MinLZ Fastest (`6529d6f`) | 1,172 | 8.8–9.1 |
| **MinLZ SuperFast SIMD** (kept from 8 KiB on) | 1,049 | 5.4–5.6 |
| MinLZ Fastest SIMD | 845 | 8.1–8.9 |

Prefix coding already stores a target once for its count and its links. What a posting format would add is a table of sources, and a library's block reaches the same size without one. It also needs no second parser in locks, splits and backups. So that format was not built.

SIMD blocks cost 25 µs in pieces of 2 KiB, against 10.5 for plain ones, so small batches keep those. A block may expand 16 times at most, since a store decodes a request before it admits it.

## Followers

A follower checks a shipped flush against the digest of its own entries. Hashing them needs each engine key, which is most of an apply. The digest of an entry is now a hash of its key without the timestamp, times an odd function of the timestamp. The leader can therefore sum a batch at its prewrite, from the request's bytes, and a follower multiplies once at the commit. Which locks commit, and when, the follower still takes from its own log.

The price is at failover. Decoding a full memtable of 256 MiB, with 2.3 million keys, took 0.60 to 0.81 CPU-seconds. Segments of 16 MiB are decoded in parallel. The gain of that was not measured: the machine had no idle cores, and the wall time was 0.47 to 0.90 s.

Compressed locks made `verify --replicas` [report false differences](../bugs/bug-replica-checksum-depends-on-lock-encoding.md) at first.

## Each change alone

| Commit | Change | Stage | Before | After |
|---|---|---|---|---|
| `8792c9c` | Summaries | Each of two followers | 10.7–11.8 | 0.9–1.1 |
| | | Leader's summary and commit; "after" includes `27ae2ab` | 9.6–10.3 | 11.2–11.6 |
| `88a0588` | Prefixes in a hash table (removed by the next) | Worker | 35.6–37.3 | 35.7–36.8 |
| `ed859bc` | Equal prefixes found by the sort | Worker | 35.3–35.8 | 27.2–30.1 |
| `27ae2ab` | Parsing by offsets | Validation | 4.5–4.8 | 2.1–2.3 |
| | | Commit with its digest | 9.6–10.3 | 8.2–8.7 |
| `5609baa` | Group hash and shared length in each location | Memtable reads | 6.7–7.0 | 4.3–4.4 |
| | | Commit | 6.1–6.4 | 7.4–7.7 |
| `89703d5` | Large commits indexed on demand | Release | 2.5–3.3 | 1.0 |
| `f46f37d` | Merges only after reads | Merges and the flush's scan | 8.8–9.0 | 6.1–6.7 |

The program's transactions never overlap, which is the best case of `89703d5`. A busy cluster still indexed some commits, for 0.4% of its stores' CPU.

Four more changes came from the profile of three stores at 8,000 changes and 1,000 queries a second. These are CPU-seconds in 30 s, from one run before all four and one after. The second build also has other changes:

| Commit | Change | Functions | Before | After |
|---|---|---|---|---|
| `f324bc6` | A rollup needs a second sample | `ComputeRollup` | 3.1, in seeks alone | 0.65 |
| `264e2e1` | Filters probed together; earlier merges | Memtable seeks, cursors and merges | 8.0 | 4.6 |
| `7745710` | A reader skips to its rows in a lock | `FindBlocker` | 1.13 | 0.52 |
| `fca7a3e` | One allocation for a notification | `AddNotification` | 0.84 | 0.63 |
| | | All stores | 114 | 102 |

On an otherwise idle machine, three stores at `fca7a3e` without the ranking views did 2,130 changes per CPU-second (1,760–2,276), with 326 µs in the stores and 40 in the workers. An earlier series of `e3957db`, with longer runs, had 1,959 (1,723–1,986), 366 and 47. Both are medians of three without PGO, and the difference includes the new file format, patches and shipping.

The effect on small transactions is unknown. One pair of runs, at a load average of 400 to 700, gave 2,029 per CPU-second for `e3957db` and 1,653 for `8ebff1e`.

## Roofline and what is left

At 1.3 ns a byte for a hop and 1.5 for a log, three of each cost 9 µs for 1,049 bytes, and cost 22 before. Validation is the cheapest pass that decodes every row, at 2.1 µs. A leader needs at least three: to lock, to commit and to flush. That is 6 µs, and it takes 26 without reads:

| Decode | Validate | Summary | Cell hashes | Lock and release | Commit | Flush's scan |
|---|---|---|---|---|---|---|
| 1.4 | 2.1 | 4.8 | 3.0 | 2.0 | 7.1 | 6.4 |

The worker takes 34 µs with compression, of which the diff and its writes are 16. Its profile is flat. In the cluster's last profile, the sums of queries cost the stores more than applying all writes, 9.3 against 7.6 CPU-seconds: a sum decodes a block of each file that has its target.

## Not built

| Design | Why |
|---|---|
| No cell locks on rows that one page owns | Hashes, locks and the commit cache now cost 5 µs together. Repairs and any program on the public API can write those rows too, and the store cannot tell that they hold the page's lock. |
| Memtable entries built at the prewrite, and stamped at the commit | It would save one pass, an estimated 3 µs, but more than double the memory of locks. |

## Wrong guesses

- That grouping by a hash table would pay, as in the throwaway pipeline. A probe cost 110 ns, apparently in cache misses, which was all that the shorter sort saved.
- That a merge could copy long spans of one run without comparing keys. It took 4.4 µs with that shortcut and 4.2 without.
- That a seek's visit of a run costs as much as merging one entry. That held with warm caches. In a cluster it was nearer eight, and `f46f37d` alone left seeks at 5% of the stores' CPU.
- That escaping and copying a key in one loop over words, or touching a memtable's next 16 entries, would help. Neither changed its stage by more than the noise.
