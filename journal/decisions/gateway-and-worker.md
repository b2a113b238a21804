# CPU of the gateway and the workers

## Problem

In `bench --rate 10000` the gateway cost 136 µs a change and the workers 77 µs, of a budget of 667 µs for the cluster. The aims were 45 and 30 µs.

**Result: ingest costs the gateway about 47 µs and the workers about 60 µs. The workers' aim is missed, and so is the gateway's once 1,000 queries a second are counted.**

All figures are from a 32-core AMD EPYC VM that other jobs kept at a load average of 10 to 700. One binary varied by up to 45% between runs, so parent and child ran alternately, and only large differences mean anything. Every cluster run passed verify.

## Roofline

These are estimates from the bytes and items of a change, at about 1 ns a byte for a socket, 0.3 ns a byte for a pass or a copy, and 5 ns for a mispredicted branch.

| Role | Work | Floor | In a profile at 10,000 changes/s, without queries |
|---|---|---|---|
| Gateway | Receive 5.5 KB; three passes over it; 45 links; copy and send 2.5 KB | 18 µs | Parse 16, encode 6, read the body 3, transaction 3, gRPC 8, scheduler 5, other 6 |
| Worker | Receive 3.5 KB; decode 72 links; sort 47 writes; copy and send 3 KB | 15 µs | Diff 19, sort 16, build batches 5, gRPC and runtime 16 (at 6,000 changes/s) |

Comparisons and copies are the top of the worker's profile. A batch of 1,000 pages is about 5 MB of writes, so they probably miss the cache; no hardware counters were read.

## Each change against its parent

Three runs of each side. Cluster runs are `bench` at 5,000 to 8,000 changes a second for 12 to 15 s.

| Commit | Change | Measure | Parent | Child |
|---|---|---|---|---|
| `acad0cd` | Parse a small body in its read buffer, with a scanner for plain strings and a cached origin | `BenchmarkParseAndEncode`, µs (two runs) | 43, 46 | 22, 23 |
| | | Gateway without queries, µs | 82, 96, 95 | 53, 66, 62 |
| `d188e79` | Merge ascending runs of writes instead of a radix sort | Buffering and encoding recorded batches of 1,000 pages, µs | 35, 42, 47 | 21, 26, 19 |
| | | Workers, µs | 93, 88, 70 | 67, 86, 58 |
| `dd5b342` | Ingest reads 10 bytes of the stored page | Network per change, KB | 29.6, 32.1, 30.0 | 28.0, 28.2, 28.0 |
| | A scan carries the count | Median latency of a list over that of a count | 1.44, 1.48, 1.49 | 1.18, 1.06, 1.01 |
| `c0aac8d` | Claims survive splits and transfers | Conflicts in `--saturate` with five splits | 623, 891 (older parents) | 0 (one run) |
| `17f8d12` | No intermediate copy of the writes; large buffers are recycled | Bytes that a worker allocates per byte that it receives (one run) | 6.8 | 3.6 |
| | | Workers without queries, µs | 84, 74, 73 | 73, 73, 76 |
| `5fb1980` | A page summary reads 288 bytes of each version | `large-pages`, whose probes read summaries: network per change, MB | 1.26, 1.28, 1.27 | 0.78, 0.79, 0.79 |
| `d8d9c3a` | Fewer collections in `ingest` (measured as `GOGC=800`) | Its CPU, µs a change (two runs) | 14.8, 11.6 | 10.4, 8.1 |

`17f8d12` shows no gain in CPU above the noise. It does not compile without the `original_timestamp` field of the next commit, and was measured with that one assignment removed.

## Conflicts under saturation

The guess was that the gateway's retries met their own rolled-back locks. A log of every failed commit showed none in the gateway and 103 in the workers, against 400 commits, nearly all on link, cluster and page rows. A split or a leader transfer rebuilt the notification queue without its claims, so the rows of running batches went to a second worker, and each overlapping pair lost a transaction of up to 80,000 rows.

A claim now keeps its rows, a new leader restores the store's live claims, and a transfer first sends them to the target. A restored claim is not renewed, so it delays its rows by 2 s at most. A crash, or a transfer inside a replica move, still loses the claims. Not built: holding all inherited rows for a renewal interval, which covers crashes but adds 0.5 s to freshness at every split.

## Tried and rejected

**Compressing pages in the gateway.** A page is encoded once and decoded about 1.6 times. The 121 real pages are from public WARC files.

| Codec | Synthetic: 2,506 bytes become | Encode, decode, µs | Real: 7,302 bytes become | Encode, decode, µs |
|---|---|---|---|---|
| Huffman (`huff0`) | 1,735 | 13, 6.5 | 5,158 | 31, 11 |
| zstd, fastest | 1,646 | 25, 8.8 | 3,587 | 55, 14 |
| S2 | 2,196 | 5.5, 1.9 | 4,652 | 17, 5.6 |

To break even on the synthetic crawl, a byte would have to cost the cluster 27 to 45 ns; the stores' profile suggests about 25. On the real pages S2 breaks even at 10 ns, so it deserves a cluster run on a real crawl. None was made.

**Merging, combining and encoding the writes in one pass**, so that each is fetched once: 24, 26, 24 µs against 21, 26, 19 for separate passes.

**Profile-guided optimization.** In three pairs that ingested 150,000 changes, the cluster used about 3% less CPU each time, which is less than the drift between pairs. The first build took 230 s of CPU, and the profile would go stale.

**`GOMAXPROCS=2`** in every process made 13 to 20% more queries per CPU-second at 1,000 queries a second (one run each). It cannot be a default.

Not built: storing a re-crawl as a patch against the indexed version. It would about halve the page bytes written, but adds a cell to each of the reads, and those are already 18% of the stores' CPU. Link rows keep their layout; the batch encoding now prefix-codes their targets.

## Queries

At 1,000 queries a second a query costs the gateway about 600 µs, and at 19,000 a second about 160 µs. In both profiles most of it is system calls, futex wake-ups and `net/http`. At the higher rate the handler, with the client and JSON, is about a quarter. At that cost 100,000 counts a second need about 16 gateway cores. A p99 of 10 ms could not be checked on the busy machine.

## Other workloads

One run each, at `c0aac8d`, without queries. Figures are µs per change.

| Workload | Link changes | Gateway | Workers | Stores |
|---|---|---|---|---|
| `large-pages`, 200/s | 821 | 4,238 | 2,133 | 20,017 |
| `mass-deletion`, 4,000/s | 45 | 99 | 113 | 760 |
| `giant-cluster`, 4,000/s | 45 | 65 | 93 | 526 |
| `hot-domain`, 4,000/s | 22 | 80 | 82 | 394 |
| `text-recrawl`, 8,000/s | 0 | 74 | 44 | 338 |
| `hot-pages`, 10,000/s, per change sent | | 55 | 12 | 114 |

The outlier was the gateway on large pages, where summaries read whole pages; `5fb1980` fixed that. `verify` of 150,000 changes took 1.6 s, with 4.4 s of CPU in the gateway and 5.4 s in the stores, and no function's own time was above 15% of either profile.

## Loading a file

Twice PostgreSQL's efficiency leaves 295 µs a change for a load by `cutwater ingest`. The command, the gateway and the workers took about 130 µs, and now take about 115. **That is still over twice their floor.** The load average was 25 to 230 during these runs, and the same binary varied by a fifth.

| Role | Floor, µs | Before | After | What remains |
|---|---|---|---|---|
| `ingest` | 6: read, copy and send 5.5 KB | 10 to 12 | 9 to 12 | Half is the kernel's copies. It parses nothing, so no work is done twice. |
| Gateway | 18 | 45 | 40 to 47 | Parse and encode 20, sockets 5, scheduler 4, transaction 4 |
| Workers | 15 | 73 | 54 to 63 | Sort and encode 17, diff 15, gRPC and sockets 8, page faults 4 |

"Replay" runs the observer and the write buffer on eight recorded batches of 1,400 changes, and sums the least thread time of each. "Parse" does the same for parsing and encoding 5,000 lines. Figures are µs a change.

| Commit | Change | Measure | Parent | Child |
|---|---|---|---|---|
| `957feed` | A radix sort whose items are ascending runs, with combining and encoding in the same pass | Replay, sort and encode | 16.6, 19.4 | 13.1, 16.9 |
| | | The same, `hot-domain` | 33.5, 35.5 | 25.1, 24.1 |
| `9ecfb85` | Link keys in one reused buffer; the diff stops at an equal remainder | Replay, diff | 12.0, 12.9 | 8.4, 10.8 |
| Both | | Workers, loading 200,000 changes in two clusters at once | 78, 76, 92 | 65, 70, 70 |
| `e247fc0` | Literal field names; no loop over a URL's last bytes | Parse | 15.1, 18.8, 14.2 | 12.5, 12.6, 13.5 |
| `67a88d9` | `ingest` reuses its request buffers | The command | 12.1, 11.4 | 11.2, 10.6 |

The gain of `e247fc0` is not visible in the gateway's total at this noise. The parse figures after it include a word-at-a-time ASCII check of anchors, which gained 0 to 1 µs and was dropped. Radix digits of 32 bytes in place of 16 changed nothing.

The profiles are flat now, and mostly cache misses: a batch moves about 6 MB of pages and 7 MB of writes. What would cut that is fewer rows and bytes, which helps the stores more:

| Not built | Saves, of 47 keys and 5,070 bytes a change |
|---|---|
| Counts derived from the link rows | 20.5 keys |
| Links in a column of their own, with their hash in the header | The 26% of changes that alter no link would write and read no list: 650 bytes |
| A cluster's size next to its members | No key, but one of two random insertion points |

## Queries behind a transaction's locks

`hot-url` read its count at a p99 of 11.8 ms where an ordinary count took 8.9, so most of that tail is common to all queries. Each read took the leader's mutex two to four times, which a prewrite or a release holds for all its cells, up to tens of thousands. Since `8251ea4` a stable read takes only a mutex of its own.

The effect is not established. In three alternating pairs at a load average of 100 to 200, the hot read's p99 was 1,186, 248 and 124 ms before, and 431, 166 and 38 ms after.

`hot-cluster` needs three requests in sequence: the page, the size and the members. Sending the last two at once would add a scan for the 90% of pages that are alone in their cluster.

## Fewer passes

`perf` at 10,000 changes and 1,000 queries a second, after these changes and before [the single core](single-core.md), on a contended host where everything costs about 1.4 times the quiet figure:

| Role | µs a change | Parts | Floor |
|---|---|---|---|
| Gateway, ingest | 26 | Parse 10, encode 6, read 2, batch and send 7 | 18 |
| Gateway, queries | 65 | Scheduler 22, sockets 14, handlers and JSON 14, `net/http` and the rest | |
| Workers | 60 | Diff and buffer 17, sort and encode 14, compress and copy 7, page faults 4, sockets and scheduler 12 | 15 |

**The workers are still far from their floor.** No function has over 7%; most of the time is cache misses on a batch of 3 MB.

Microbenchmarks give the sum of each batch's least time over 12 passes, since means varied twofold.

| Commit | Change | Measure, µs a change | Before | After |
|---|---|---|---|---|
| `b4b658e1` | The check that a URL is normal also proves that its string has no escape. UTF-8 is validated with SIMD. The encoder validates only the bytes that a target does not share. | Parse and encode: the generator's lines | 11.2 | 8.7 |
| | | Shuffled, with duplicates, as Python writes them | 21.7 | 19.5 |
| | Root-relative references skip the general path. | Bare relative strings | 22 to 28 | 19 to 20 |
| `d3a9fca9` | Equal links are decoded once, and the page's origin is kept. | `BenchmarkDiff` varied more than the change. The differ in a worker's profile: | 19 | 16 |
| `701d3282` | Lists of inlinks without reflection, and one write for a response | JSON's share of the gateway | 4.8% | 3.6% |
| `78c1c007` | The sort reads the next 96 items in one loop, so that their misses overlap. | Sort and encode, means of interleaved batches | 12.6, 12.2 | 11.5, 10.9 |

The old and the new parser gave the same stored bytes, counts and errors for 1.2 million randomly edited lines of those three forms. The last two parse figures still include the first of these losers:

| Lost | Result |
|---|---|
| Sorting a page's links by integer digits | A fifth of the sort, or 1 µs, for 35 lines |
| Skipping the transaction's sort for items that already ascend | No gain |
| Fewer cells | None of the 47 can go without a read in the first stage, or counts that the store derives. |
