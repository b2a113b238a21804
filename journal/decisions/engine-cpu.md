# The CPU of file builds and point reads

## Problem

Flushes, collections, reads, memtables and shipping were 84 of the stores' 145 CPU-seconds in `bench --rate 10000 --duration 40s --gc-retention 10s --ranking-views=false`. The goal was 38 fewer. About 10 were found.

All figures are single runs without a compiler profile, on eight cores of a busy host, where one binary varied by up to a half.

| CPU-seconds | fef38c3b | 069af63a with more samples in estimates |
|---|---|---|
| Flushes | 17.3 | 15.0 |
| Collections, the second with [their full check](checked-collections.md) | 20.3, without their last seconds | 20.6 |
| Seeks in files, with the caches of claims and sums that landed meanwhile | 15.3 | 10.9 |
| Followers' samples | 1.1 | None |

## Roofline

A change flushes 44 entries, and about 60 pass through a collection. A link's flush took 650 ns: 155 to merge, 195 to encode, 115 to compress, 160 to read back, and the write. Compression is a fifth of all builds, so they are five times the bound that the disk target sets. The rest is a flat profile of short copies, hashes and comparisons.

## Changes

Times are the least of 15 to 20 repetitions on 250,000 entries of `ln`, in alternatives that ran at the same time.

| Change | Result | |
|---|---|---|
| A decoded block is a table of extents, not prefix-coded entries (216a1248) | Flush 552 to 516 ns, collection 540 to 481, cold read 71 to 65 µs | Kept |
| Versions compared as integers; prefetches in memtables (a84c45d5) | Flush 516 to 507 ns, collection 481 to 452 | Kept |
| Point reads share decoders; no Huffman coding of control columns under 6 KiB | Cold read 72 to 57 µs; flushes of links 3% larger, collected ones 0.8% | Kept |
| A memtable seek starts at its group's first entry; up to 20 filter bits for large rows | Not measured alone | Kept |
| MinLZ's fastest SIMD level | 11% more bytes in `ln`, 20% in `pg` | Rejected |
| No Huffman coding at all | 34 to 54% more bytes | Rejected |
| Memtable runs merged eight times later | Merges 1.3 s less, seeks 1.2 s and flushes 0.8 s more | Rejected |
| The first flush cuts a shard into eight partitions (90c52a38, removed in 10cb58ea) | Collections 20.8 s against 20.4, and the same peak on disk | Rejected |

A cold point read costs 26 to 50 µs, and 95 in `ln`. Half of that is decompression, so only smaller blocks, and with them a larger index, would lower it much.

## Garbage

A stored byte of links takes three times the CPU to rewrite that one of pages does. The least CPU for a given total has each partition's share of garbage proportional to the square root of its cost. By arithmetic that saves 7% of the collections in a steady state, and a limit of a fifth instead of a sixth saves 20%. Neither was measured in a steady state.

| Limit while written; afterwards | Collections, s | Settled, bytes a page | Peak | Disk writes, KB a change |
|---|---|---|---|---|
| A sixth; an eighth of each partition | 20.3 or more | 2,066 | 2,743 | 16.5 |
| A sixth; an eighth of all | 22.1 and 27.3 | 2,234 and 2,257 | 2,671 and 2,918 | 15.8 and 16.2 |
| A fifth, weighted; the same | 11.9 and 13.4 | 2,295 and 2,380 | 2,749 and 3,004 | 14.6 and 14.9 |
| A fifth, weighted; a seventh | 20.4, twice | 2,087 and 2,175 | 2,890 | 15.7 and 16.2 |
| **A fifth, weighted; a tenth** | 20.6 | 2,127 | 3,030 | 15.6 |

The third row saves 20 µs a change, but only by leaving garbage, and one more low estimate would exceed 2,400 bytes. With a seventh, 30 stores with the ranking views settled at 2.81 KB instead of 2.62.

- Estimates from two samples were as far off as 2% for 33%. A partition's last estimate now takes up to eight, which took an index of 50,000 preloaded pages from 2,431 to 1,985 bytes.
- With a tenth, the dead ranges of one file made all its partitions due. They keep the larger limit.

## Cold data, failover and rebuilds

`bench cold --stores 1 --rate 3000 --duration 25s --query-rate 500`, with 2 ms reads and without the ranking views:

| Memory, preloaded pages | p99 freshness | Count p99 | Store CPU during the load |
|---|---|---|---|
| 512 MiB, 400,000 | 5.2 s | 4.4 s | 48.6 s |
| The same with shared decoders, 64 read slots for counters instead of 8, and prefetched claims | 0.7 s | 37 ms | 37.1 s |
| 1 GiB, 50,000 | 0.4 s | 21 ms | 26.4 s |
| 1 GiB, 1,000,000; stopped before `verify`, so it does not count | At most 0.8 s in the first 20 s | | 32.9 s |

The last had 8% of estimated garbage and about 600 MiB resident. Its 25 s include hardly any collection, and its preload once stalled for 10 s, for an unknown cause.

A repetition on other, busier cores passed `verify`. It had a p99 freshness of 0.47 s, at most 693 MiB resident, and 2,358 bytes a page once settled. The store took 521 µs a change, against 513 with 50,000 pages, but neither run covers whole collection cycles.

- **Failover** with 590 MiB of memtables on each store and four threads, at 7,000 changes/s: commits resumed after 1.26 s, and indexing after 1.65 s.
- **A rebuild** sent 841 MB in 3.0 s, and about 520 MB/s at its peak. The shared disk wrote 225 and 755 MB/s with `dd`, in synced blocks of 4 and 16 MiB.
- **One saturated store with 512 MiB** preloaded 129,000 pages in 20 s, against 148,000 with e3957db. Its live heap is at Go's limit: the collector takes 18% of the CPU, and returning pages 7%. Memtables held 98 MB, the tables of locks and commits 66, and messages about 70. This is open.
