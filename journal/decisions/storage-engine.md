# The storage engine

## Problem

With Pebble the crawl cost 1,166 µs a change against a target of 667, and the estimated floor was 900 ([crawl-efficiency.md](crawl-efficiency.md)). Each of three replicas inserted, flushed and compacted 54 keys a change, at 0.7 to 0.9 µs a key for each pass. Denser link layouts had not helped ([reverse-link-layout.md](reverse-link-layout.md)).

Most of that work serves features that this data does not use. Every key ends in a timestamp and is written once, so nothing needs sequence numbers, overwrites or an order among files. Pebble has no compaction filter, so garbage was deleted through the log: a scan, a Raft entry, and a tombstone on each replica for every dead key.

## Options

| Option | Verdict |
|---|---|
| The leader builds Pebble tables, and followers ingest them | Not built. It saves two of three flushes, but every replica still compacts. |
| Runs packed into large Pebble values | Not built. It is a second LSM on top of the first, and every byte passes through both. |
| **A set of sorted runs for each shard** (`c99e1e3`) | Kept. The parent, `f3984a9`, is the last commit with Pebble. |

The catalog could have stayed in Pebble, but a full disk there ends in a panic. A second `raftlog.Log` gives atomic, checksummed writes that return errors. Only Pebble's file system interface remains in use, for fault injection.

`bench --rate 10000 --seed 1101` on an idle 32-core VM, alternating. All six runs passed their checks.

| | Pebble | Sorted runs |
|---|---|---|
| Changes per CPU-second | 727, 824, 868 | 1,316, 1,411, 1,443 |
| Stores, µs a change | 1,165, 1,023, 962 | 564, 528, 514 |
| Freshness p99, s | 3.3, 0.63, 0.67 | 0.66, 0.52, 2.4 |
| Inlinks p99, ms | 16.3, 11.6, 11.3 | 9.1, 8.8, 9.5 |
| Peak memory of all nodes, GiB | 11.4 to 11.8 | 5.1 to 5.8 |

The price is about 1,800 lines of our own in the path of every byte. [guard-removal-engine.md](../measurements/guard-removal-engine.md) has its review, which found four defects. The deferred lock records, the write buffer and the replicated size estimates went away.

## Later changes

These were not each timed against their parent. The evidence is a share of the stores' CPU profile before and after, from single runs at different rates on a busy machine. Together with the gateway's changes they took the run above from 1,411 to 1,460, 1,570 and 1,671 (`a303d9f`, other seeds, a host with more contention).

| Commit | Change | Evidence |
|---|---|---|
| `38b604e` | A hash index for memory runs that are read; followers merge 128 runs at once, not 8; a probing table for the leader's cells | Searches of memory runs 8.9% → 4.0%, their merges 5.4% → 3.0%, lock admission and release 6.9% → about 5% |
| `b425efd` | Prefix-coded rows in a batch | Network 28.7 → 21.2 KB a change |
| `6cec2ce` | Finer buffer sizes for gRPC | Clearing pooled buffers was 2% |
| `5dfd80e` | Scans skip known spans of deleted cells | First page after losing 99% of 1 million links: 209 ms for the slowest query, p99 7.8 ms |
| `e10837c` | Collect once half of a shard is below the safe point | Before it, a store rewrote 10.5 GB for 5.7 GB written, often for under 5% of garbage; collections in a run fell from 39 to 15–26 |
| `a303d9f`, `f8a00ab` | Split at three times the load and four times the size | See the next section |

## The disk is the next limit

The first run on 3 million pages made 1,045 changes per CPU-second, with a p99 freshness of 3.6 s. 746 log writes took over 250 ms, up to 1.8 s. The three stores share one virtual disk, which wrote 4 GB at 328 MB/s under `dd`; `/proc/diskstats` showed 49 KB a change, or 490 MB/s. The benchmark's own figure of over 110 KB counts whole folios.

One run each of `bench --preload 600000 --split-bytes 2GiB --rate 10000`:

| Writing run files | Slow log writes in the preload, and in the run | Preload | Freshness p99 |
|---|---|---|---|
| `sync_file_range` each MiB | 94, 0 | over 40 s | 0.68 s |
| **`fdatasync` every 4 MiB** (`c72bb9a`) | 4, 10 | under 30 s | 1.9 s |
| The same, never deleting a file | 50, 0 | over 30 s | 0.78 s |

That is too noisy to rank them. The periodic `fdatasync` stays because it bounds what a log fsync can queue behind. Deletion with `discard` was the other suspect, and is not the only cause.

With both changes, three runs on 3 million pages made 1,307, 1,394 and 1,400 changes per CPU-second, at a p99 freshness of 1.9, 3.7 and 2.6 s. The slow seconds come in bursts of 10 to 30 s, which fits three replicas collecting the same shards at once.

[deleted-cells.md](deleted-cells.md) has the scans that stayed slow after 10 million deletions.

### Pausing compactions

The stalls depend on the host. A program that imitates three stores (log writes with `fdatasync`, flushes, up to nine compactions, and the deletion of about 10 GB at once) wrote up to 1.15 GB/s on another VM of the same kind, and its slowest log write took 115 ms. So on that host deletions cause no stall. A run on 3 million pages on such a host had a p99 freshness of 0.38 s with no change to the compactions.

To have a slow disk on demand, a cgroup capped the writes of the whole cluster at 500 MB/s. `bench --preload 1000000 --duration 80s --rate 10000 --skip-checks`, alternating, two runs each with different seeds:

| | Without pauses | **A pause of twice each sync** (kept) |
|---|---|---|
| Freshness p99, s | 2.3, 4.7 | 0.96, 0.96 |
| Worst freshness, s | 3.2, 10.1 | 1.2, 1.2 |
| Time in log writes of over 250 ms, s a store | 0.8, 6.1 | 0, 0 |
| Changes per CPU-second | 1,763, 1,450 | 1,458, 1,741 |
| Disk writes a change, KB | 38, 47 | 46, 36 |

The CPU follows the bytes that collections wrote during the run, and not the pauses.

### Followers merge later

In a run on 1.2 million pages, one store flushed 16.9 GB, merged 5.6 GB and collected 7.5 GB. Merges serve only reads, so a follower now waits for 48 runs instead of 16 (`d490936`). On 3 million pages, merges then took 5 s of the stores' 776 s of CPU. One unverified run before and one after, on different hosts and with other changes between them, cost 549 and 473 µs a change in the stores. A new leader has up to 48 runs to probe until it has merged them.

### Compression

MinLZ 1.3.3 on the blocks of real collections, as a share of their size and in ns a byte:

| Level | Pages | Encode, decode | Links | Encode, decode |
|---|---|---|---|---|
| Fastest, in the version that Pebble pinned | 0.67 | 1.2, 0.45 | 0.51 | 1.6, 0.66 |
| **Fastest** (kept) | 0.64 | 1.2 to 1.4, 0.55 | 0.50 | 1.6, 0.7 |
| SuperFast | 0.86 | 0.3, 0.1 | 0.58 | 0.9, 0.45 |
| FastestSIMD | 0.52 | 3.7, 1.0 | 0.43 | 3.3, 0.9 |

SuperFast would save an estimated 36 µs a change, or under two cores at 50,000 changes a second, for a quarter more disk: 15 TB at the design size.

## Two runs that did not end

One of six runs of `bench --saturate --duration 15s --preload 20000` (`384b0a5`, seed 1623) had not ended after about 5 minutes, mostly idle. Its output was not kept. Eight reruns from that seed on took 33 to 43 s.

Later one of two runs of `bench --sustained` (`1c9319a`, seed 861502) retried a request for ten minutes, soon after its preload, and failed with `200 of 200 page changes are not confirmed as committed`. Its logs were lost too.

Both were most likely a full disk, which is not confirmed:

- With the data on a small file system, all three stores exit in a loop, the benchmark retries, and an ingest of 200 pages gets the same message.
- A rerun of that seed passed, and took 76 GB of the 81 that were free. Such VMs often have less. Pausing compactions delays compression, so it probably raised the peak.
- The first run shared its disk with up to five failed `bench watch` runs, each of which keeps its directory.
- None of 90 later saturated runs stalled.

The benchmark now ends as soon as a store keeps exiting.

The first guess was the benchmark's wait for the nodes to write less than 4 MiB a second, for up to 2 minutes. It used the kernel's count, which charges a whole folio for each small write: an idle cluster showed 4 to 4.5 MiB in every other second. It now uses the nodes' own counts.

## Wrong guesses

- That a tree of losers with offset-value codes would beat a heap. On 100 runs of links (`BenchmarkMergeMemoryRuns`) it took 74 to 116 ns a key against 65 to 102. Keys come in long streaks from one run, which the heap decides with one comparison. It was not committed.
- That loading the next entry early would hide its cache miss: 81 to 120 ns.
- That a pass over a key would cost 100 ns. Apply, flush and collection each cost about 200 to 280 ns on these machines, in flat profiles.
- That collecting less often would save much. Merges would then do the rewriting: about two passes over each byte either way, by estimate.
