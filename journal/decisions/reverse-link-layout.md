# Reverse-link layout

## Problem

A change adds or removes 21 links. With a row per link and a count delta, each is two engine keys on three replicas, and the stores use about three quarters of the cluster's CPU. Throwaway programs on one Pebble instance had put one cell per (target, transaction) at about half that cost per link, and 12-byte target IDs, with other tuning, at 70%. Neither figure included reads or unpacking, so both were built in full.

**Result: a row per link, keyed by URLs, stays.**

| Layout | Commit | Reverted by | CPU per change on the crawl |
|---|---|---|---|
| Row per link beside its count, URL keys | `eec79c9` | | reference |
| Packed cells | `072ef9b` | `44ceda3` | +1 to +6% |
| Target IDs | `1e2424a` | `e5fa82b` | −21 to +7%, median −3.5% |

## Method

```console
$ cutwater bench --rate RATE --preload 50000 --duration 35s --seed SEED
```

The machine is a 32-core AMD EPYC VM that other jobs kept at a load average of 33 to 145. The sides of a comparison therefore ran at the same time, on the same seed, and not alternately. Only differences within a table row mean anything; absolute CPU times and latencies are inflated. Every run passed verify and the page checksum.

- Each cell is **parent / alternative**. CPU, disk writes and network are per change sent. Data is the size of the three engine directories after the run, without memtables.
- The alternatives were rebased as work went on. The parent is `d694593` in rows marked P1, `b2b221c` in P2 (larger transactions) and `7249eee` in P3. The landed commits are the P3 ones, rebased once more.
- Runs took 25 to 35 s after a preload of 10,000 to 50,000 pages, with 1,000 queries/s. The data fits in memory, and there are few compactions.
- Noise: two copies of one binary, side by side, differed by 2% in CPU and 11% in disk writes (one pair). Disk writes and data size depend on whether a flush or compaction falls inside the run.

## Packed cells

A transaction writes one cell per target, under its start timestamp, with the count delta and the prefix-coded sources. A count is one row read, and so is the list of a cold target. A weak observer folds the cells:

| Part | Rule |
|---|---|
| Chunks | A cell is cut at 496 bytes, so that it stays in the stores' write buffer and out of blob files. |
| Fold | One chunk in 64 notifies. A row with 32 delta chunks, or with half of its changes superseded, is merged. |
| Unpack | A target with more than 128 links gets a row per link and a stored count. |
| Sweep | A target that loses its last link is never written again, so sampling it alone would leave its cells for ever. One in 256 cells with a removal or an update therefore has the next 1,024 cells checked. |
| Notifications | They are in another table, because clearing one drains its shard's write buffer. |

Both bounds, on a row's length and on garbage, hold only in expectation.

| Run | CPU, µs | Difference | Stores | Workers | Gateway | Disk writes, KB | Network, KB | Data, MiB | Count p50, ms | List p50, ms | List p99, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| P1, 2,500/s, seed 201 | 1,939 / 2,057 | +6% | 1,474 / 1,508 | 115 / 170 | 257 / 281 | 40 / 38 | 35 / 37 | 990 / 1,163 | 37.4 / 40.7 | 56.7 / 45.1 | 390 / 383 |
| P1, 2,500/s, seed 202 | 2,038 / 2,110 | +4% | 1,544 / 1,543 | 118 / 178 | 281 / 293 | 38 / 36 | 35 / 37 | 997 / 878 | 45.5 / 52.6 | 71.2 / 58.1 | 377 / 333 |
| P2, 4,500/s, seed 4197 | 2,160 / 2,179 | +1% | 1,653 / 1,585 | 113 / 181 | 319 / 324 | 99 / 95 | 33 / 35 | 2,206 / 2,307 | 3.7 / 3.9 | 6.0 / 4.9 | 39 / 31 |
| P3, 3,500/s, seed 604 | 2,071 / 2,116 | +2% | 1,510 / 1,474 | 124 / 197 | 346 / 339 | 103 / 113 | 34 / 36 | 1,887 / 1,950 | 7.0 / 8.1 | 10.7 / 9.5 | 101 / 141 |
| P1, `viral-target`, 2,000/s | 2,452 / 2,631 | +7% | 1,760 / 1,865 | 149 / 207 | 391 / 394 | 46 / 40 | 34 / 36 | 660 / 511 | 8.7 / 9.2 | 12.8 / 10.2 | 139 / 108 |
| P1, `mass-deletion`, 1,500/s | 3,084 / 7,466 | +142% | 2,352 / 4,994 | 203 / 1,777 | 365 / 421 | 51 / 64 | 42 / 154 | 538 / 604 | 26.3 / 37.5 | 39.7 / 38.0 | 214 / 314 |
| P1, `hot-pages`, 2,500/s | 1,222 / 1,215 | −1% | 756 / 734 | 46 / 67 | 317 / 307 | 11 / 8 | 7 / 8 | 188 / 1 | 8.7 / 8.7 | 12.4 / 9.1 | 112 / 80 |
| P1, `text-recrawl`, 2,500/s | 1,462 / 1,440 | −1% | 974 / 953 | 80 / 81 | 296 / 296 | 21 / 20 | 21 / 21 | 449 / 256 | 21.7 / 20.7 | 32.6 / 21.6 | 244 / 198 |
| P2, 2,500/s, no queries | 2,060 / 2,373 | +15% | 1,597 / 1,792 | 121 / 210 | 216 / 215 | 42 / 42 | 32 / 34 | 1,000 / 889 | – | – | – |
| The same, never folding | 2,060 / 1,814 | −12% | 1,597 / 1,329 | 121 / 127 | 216 / 219 | 42 / 36 | 32 / 27 | 1,000 / 937 | – | – | – |

The write saving is real but small. With the notifications compiled out, and so with unbounded rows and garbage, CPU fell by 12%. That is the most that any folding policy could gain on this encoding. Folding then cost twice as much as that saving: it reads each row, writes a tombstone for each cell, writes the links again, and leaves garbage collection two more keys per cell. Mass deletion is the worst case: sweeps overlap and conflict (1,486 conflicts against none), and p99 freshness was 10 s against 2.2 s.

Lists were faster at the median in every run, by 4 to 34%, since a cold target takes one request and not two. The same saving may be open to the row layout, by sending its two requests in parallel (not built).

What failed on the way:

- The first version cost 37% and 42% more than its parent, in two runs on an overloaded machine. A count query fetched whole payloads, and a sweep merged every row that it saw and folded long rows too, so that it conflicted with the folds. Truncating values in the store and sweeping only superseded rows left +24% without queries.
- A sweep with no end row drained the shard's write buffer. Bounding it to a 7-byte prefix left +15% without queries, on a later parent.
- Wrong guess: that halving the keys would halve the stores' work. Pages, clusters, the Raft log and the network are unchanged, and the write buffer had already made the second, adjacent key cheap.

Not built: payloads in the counter family, which would need no cell locks, no start timestamp in the key, and no tombstones if the store folded them during garbage collection. That would put link semantics, or a merge operator, into the store.

## Target IDs

A link row starts with 20 bytes in place of a target key of about 70: a checksum of the host, which keeps a site's targets adjacent, and 16 bytes of SHA-256. The URL is in the counter's row, which is written blindly and disappears at zero; a separate URL cell would make transactions conflict. Scans join link rows with counters.

Two URLs never share a counter. Their lists would merge on a collision, which takes about 2⁶⁴ hashes to construct, and which verify and export report. The hash is not keyed, so this falls short of "never".

| Run | CPU, µs | Difference | Stores | Workers | Gateway | Disk writes, KB | Network, KB | Data, MiB | Count p50, ms | List p50, ms | List p99, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| P1, 2,500/s, seed 201 | 1,939 / 1,747 | −10% | 1,474 / 1,293 | 115 / 115 | 257 / 258 | 40 / 36 | 35 / 31 | 990 / 1,069 | 37.4 / 33.5 | 56.7 / 50.1 | 390 / 354 |
| P1, 2,500/s, seed 202 | 2,038 / 1,961 | −4% | 1,544 / 1,475 | 118 / 124 | 281 / 275 | 38 / 38 | 35 / 32 | 997 / 1,107 | 45.5 / 46.0 | 71.2 / 71.2 | 377 / 423 |
| P1, 6,000/s, seed 301 | 1,959 / 1,541 | −21% | 1,596 / 1,192 | 104 / 114 | 189 / 188 | 86 / 56 | 35 / 29 | 2,413 / 2,602 | 13.6 / 13.0 | 20.8 / 19.2 | 202 / 197 |
| P2, 4,500/s, seed 4198 | 2,301 / 2,025 | −12% | 1,794 / 1,526 | 111 / 119 | 310 / 314 | 110 / 84 | 35 / 31 | 2,240 / 2,549 | 2.9 / 2.9 | 4.8 / 4.8 | 46 / 46 |
| P2, 3,000/s, seed 502 | 2,744 / 2,724 | −1% | 1,999 / 1,979 | 141 / 139 | 488 / 494 | 154 / 108 | 34 / 33 | 1,697 / 1,769 | 2.3 / 2.4 | 3.9 / 3.9 | 18 / 18 |
| P2, 3,000/s, seed 506 | 2,339 / 2,461 | +5% | 1,769 / 1,835 | 125 / 153 | 352 / 363 | 84 / 68 | 34 / 32 | 1,698 / 1,766 | 9.3 / 9.2 | 14.3 / 13.9 | 237 / 278 |
| P3, 2,500/s, seed 601 | 2,147 / 2,075 | −3% | 1,562 / 1,488 | 126 / 137 | 346 / 346 | 65 / 66 | 34 / 32 | 1,439 / 1,649 | 21.2 / 21.3 | 32.3 / 31.6 | 470 / 616 |
| P3, 2,500/s, seed 602 | 2,013 / 1,905 | −5% | 1,474 / 1,365 | 127 / 132 | 313 / 313 | 80 / 62 | 34 / 31 | 1,449 / 1,562 | 27.8 / 27.0 | 42.3 / 42.0 | 368 / 253 |
| P3, 2,500/s, seed 603 | 1,938 / 2,076 | +7% | 1,437 / 1,526 | 121 / 142 | 293 / 299 | 59 / 59 | 34 / 32 | 1,472 / 1,662 | 81.3 / 78.8 | 126.9 / 118.3 | 581 / 629 |
| P3, 4,500/s, seed 606 | 1,908 / 1,950 | +2% | 1,404 / 1,428 | 116 / 130 | 308 / 314 | 96 / 80 | 33 / 31 | 2,275 / 2,554 | 4.2 / 4.3 | 6.6 / 6.8 | 33 / 39 |
| P1, `viral-target`, 2,000/s | 2,452 / 2,364 | −4% | 1,760 / 1,669 | 149 / 152 | 391 / 394 | 46 / 38 | 34 / 31 | 660 / 787 | 8.7 / 8.3 | 12.8 / 12.4 | 139 / 126 |
| P1, `mass-deletion`, 1,500/s | 3,084 / 2,943 | −5% | 2,352 / 2,193 | 203 / 217 | 365 / 377 | 51 / 44 | 42 / 36 | 538 / 620 | 26.3 / 24.1 | 39.7 / 35.6 | 214 / 202 |
| P1, `hot-pages`, 2,500/s | 1,222 / 1,221 | 0% | 756 / 750 | 46 / 47 | 317 / 321 | 11 / 11 | 7 / 7 | 188 / 216 | 8.7 / 8.7 | 12.4 / 12.6 | 112 / 85 |
| P1, `text-recrawl`, 2,500/s | 1,462 / 1,438 | −2% | 974 / 960 | 80 / 78 | 296 / 295 | 21 / 21 | 21 / 21 | 449 / 476 | 21.7 / 21.3 | 32.6 / 31.2 | 244 / 229 |

Network bytes fell in every crawl run and disk writes in most, and the data grew by 4 to 15%. The likely cause is that a hash does not compress, while block prefix compression already stored each URL once. CPU was lower in seven of ten crawl runs. The two largest gains coincide with 24 and 35% fewer disk writes, which suggests a compaction that only the parent reached; that was not confirmed. On the newest parent the four runs average 0%. The ID table also starts with three equal shards, which the URL table does not, and that effect was not separated.

A gain that does not repeat does not pay for the larger data, the join in every scan and the weaker collision guarantee. This is the closer call of the two, and worth repeating on an idle machine with data larger than memory.

## Recovery

`cutwater bench kill-store --rate 1500 --preload 20000 --duration 24s --seed 504`, on P2, one run each. Seconds from SIGKILL until:

| Layout | Commits resume | Indexing resumes | p99 freshness under 2 s | No earlier lock |
|---|---|---|---|---|
| Row per link | 1.3 | 2.3 | 4.6 | 2.6 |
| Packed cells | 1.7 | 2.3 | 3.3 | 1.6 |
| Target IDs | 4.3 | 4.9 | 6.7 | 4.2 |

These times include elections with random timeouts, so single runs do not rank the layouts. Not measured: a target with millions of inlinks (the viral target reached tens of thousands), and garbage over hours of re-crawls.
