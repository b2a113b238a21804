# Partitions, and collection by garbage

## Problem

A shard was the unit of replication and of storage, so 6 billion pages meant up to 100,000 Raft groups. Collection counted new keys and not garbage: it rewrote a first load at each doubling, and a grown shard was planned again and waited another retention period.

## Layout

| Option | Verdict |
|---|---|
| A tree for each partition | Not built. A flush of 64 MiB would write and sync 50 to 1,000 files. |
| Flush files shared by the shard, above partitioned levels | Not built. Every read probes every flush file, and a partition's size is unknown. |
| **Each partition lists its ranges of shared files** | Kept. The flush writer notes where it crosses a boundary, so sizes are exact. |

A view holds one reference to the list, so applies and reads do not visit it. Each catalog write still has the shard's whole list. That was 0.3% of all CPU with 2 MiB partitions, because one compaction takes up to 32 MiB of them, so the catalog was not made incremental.

## Policy

Collecting a partition whose share g is garbage writes (1-g)/g bytes for each byte freed. A bound for the whole store, with the worst partition first, lets each be collected at a g above the store's mean. The target of 6 KB a page over 4.5 KB of live data gives the bound of a quarter. No other bound was measured.

Garbage cannot be counted at apply, which reads nothing. A model of it would have to know references, counters and large values under small tombstones. So the estimate runs the real filter on sampled rows.

A collected partition leaves dead ranges in flush files. They count as garbage of the partitions that still use those files, which are therefore collected next.

Flushes are now compressed, since plain ones would spend the disk bound on live data. That was reasoned, and not timed by itself.

## Measurements

`bench --preload 100000 --rate 4000 --duration 60s --gc-retention 3s --query-rate 200 --log-retention-bytes 256MiB --seed 71`, one run each, with the size split of shards disabled. The index grew to 200,900 pages. The machine had a load of about 100 on 32 cores, so the CPU figures rank nothing: the unchanged workers varied by 20%.

| | Before | Partitions | With `--split-bytes 2MiB` |
|---|---|---|---|
| Disk writes a change, KB | 53.0 | 34.7 | 42.2 |
| Peak of one store's run files, MB | 1,285 | 1,256 | 1,271 |
| The same at the end, MB | 923 | 894 | 908 |
| Stores, µs a change | 1,054 | 862 | 1,315 |

The peak is 6.25 KB a page, with the retention period's writes.

**A wrong guess:** eight samples were thought to cost a few hundredths of collecting 2 MiB. In a profile they took 8.1% of all CPU, and the collections 5.0%, because a sample reads about two blocks in each run, and did so twice. The number of seeks is now bounded instead, and a sample is read once.

After that, on a quiet 32-core AMD EPYC, alternating: `bench --preload 150000 --rate 10000 --duration 25s --gc-retention 3s --seed 74`. The index grew to 262,500 pages. The runs shown passed their checks. A third run with 2 GiB was ended by a 65 s limit on the run, which the others came within 7 s of.

| `--split-bytes` | 2GiB | 2MiB |
|---|---|---|
| Changes per CPU-second | 1,528, 1,502 | 1,269, 1,203, 1,248 |
| Stores, µs a change | 477, 486 | 606, 646, 620 |
| Freshness p99, s | 0.41, 0.44 | 0.47, 0.43, 0.45 |
| Disk writes a change, KB | 36.7, 37.6 | 41.4, 42.3, 41.7 |

Small partitions cost 21% more CPU, which misses the target of 20%. Most of that is unexplained: these runs were not profiled. On the busy machine at 4,000 changes a second, with the seeks bounded, compactions took 7.6% of all CPU against 5.1% with 2 GiB. Of that, estimates were 2.4% against 2.0%, and installations, which measure the runs of split partitions, 1.6% against nothing.
