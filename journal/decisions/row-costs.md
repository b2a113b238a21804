# CPU and bytes per row

## Problem

The target of 2,500 changes per CPU-second leaves about 230 µs a change for the work on rows, which cost about 386. The stores' profile at 7,000 changes a second, on a busy machine, before the changes below:

| Part | Share |
|---|---|
| Collections and flushes | 27%: merging and reading runs 10, `write` 8, compression 3.6 |
| Reads | 14%, of which seeks in files are 8.7 |
| Apply | 12%: writing keys 6.8, merging memory runs 3.2 |
| Raft log | 8% |
| Copies between the socket and the log | Under 3%, in six places |

## Changes

A throwaway program put 200,000 changes of the synthetic crawl through the engine alone, in transactions of 800 pages: one tree of pages, and the links on a leader and on a follower. Each page is read for its write and again for its observer. Figures are µs of thread CPU a change and replica. Each row adds to the one above.

The builds ran side by side, three times, on a busy machine. Cells have the median and the range.

| Build | Apply links, follower | Flush links, leader | Collect links | Page reads | Queries |
|---|---|---|---|---|---|
| Parent | 8.7 (8.6–9.6) | 18.4 (17.7–18.7) | 17.1 (16.2–17.4) | 33.9 (33.3–34.3) | 12.5 (12.2–12.6) |
| Keys stay prefix-coded in memory and in merges | 9.4 (8.9–10.1) | 18.8 (18.6–19.1) | **13.9** (13.7–15.5) | 34.5 (33.1–36.0) | **10.0** (9.9–10.6) |
| Older runs are skipped; a block cache | 9.3 (8.5–10.1) | 19.1 (18.9–19.4) | 14.6 (14.2–14.9) | **23.7** (22.2–24.9) | 10.0 (9.5–10.2) |
| A commit keeps its batch's prefix coding | **6.3** (5.8–6.4) | 18.9 (18.6–20.4) | 13.8 (13.1–15.3) | 22.8 (22.0–23.0) | 10.0 (9.6–10.1) |
| A read allocates its cells in chunks | 6.1 (5.9–7.7) | 19.1 (18.1–19.1) | 13.8 (13.6–15.6) | 22.1 (22.0–24.6) | **9.4** (9.1–9.7) |

All parts, summed over three replicas, fell from 252 to 219 µs, or by 13%. Flushes are 95 of those and collections 63. The gain in a whole cluster was not measured apart from other changes.

**Prefix coding** rests on one fact. A key that is stored as a shared length and a suffix can be decoded from any key between its predecessor and itself. So merged runs need no new encoding, no cursor keeps a key, and the shared length is nearly an offset-value code. [storage-engine.md](storage-engine.md) had found such codes no faster than a heap, over whole keys. The same links took 11 flushes instead of 17.

The first version dropped repeated keys when it merged memory runs. A scan of changes skips the chunks outside its interval, so it could then lack the base of the next key. `TestIntervalScanDecodesKeyAfterRepeatedKey` has that case.

## Compression

Real blocks, as a share of their size, and in ns a byte to encode and decode, on a busy machine:

| Codec | Collected pages | Collected links | Flushed links |
|---|---|---|---|
| **MinLZ Fastest** (kept) | 0.66; 2.1, 0.9 | 0.54; 2.5, 1.0 | 0.60; 2.3, 0.8 |
| MinLZ SuperFast | 0.88; 0.7, 0.3 | 0.65; 1.2, 0.5 | 0.73; 1.4, 0.6 |
| S2 | 0.67; 1.7, 0.7 | 0.55; 1.9, 0.9 | 0.61; 2.3, 0.9 |
| Huffman alone | 0.69; 3.4, 2.1 | 0.71; 3.8, 2.5 | 0.72; 5.2, 3.5 |
| Fastest, then Huffman | 0.53; 5.4, 2.8 | 0.46; 4.5, 2.2 | 0.50; 6.9, 3.8 |
| Zstandard, fastest | 0.52; 7.2, 2.3 | 0.42; 9.3, 3.1 | 0.47; 10.1, 4.1 |

Entropy coding saves a fifth of the disk, but at least doubles the decoding of each read. By estimate it would save 30% of the collections within the same disk, and make each cost 40% more.

## Hot counters

`bench hot-domain` had occasional reads of 50 ms. A read that happened to build the hash index of a memory run paid for all of it, which for 500,000 keys is an estimated 30 ms. Long runs are now indexed in the background. That this was the cause is not proven.

## Not built

| Design | Why |
|---|---|
| Followers keep a batch encoded | Their whole apply is now 6 µs for the links, and a flush would have to do most of it. |
| Files built only by the leader | It would save two flushes of three. But replicas flush and collect on their own, a follower must still be able to lead at once, and the files would cross the network. |
| Counts derived from link rows | Deltas are 40% of the keys, and the work for each key is an estimated sixth of the cluster's CPU. The 7% needs a new schema beside the old one in the feed, backups and repair. |
| Links apart from a page's header | A new schema too. Skipping old runs and the cache already removed a third of the page reads' cost. |
| Timestamps and columns stored once in a block | Not measured. MinLZ already removes their repetition. |

## Wrong guesses

- That merging without key comparisons would halve a flush. It gained nothing there. Compression and `write` are most of a flush, and short copies of varying length most of the rest.
