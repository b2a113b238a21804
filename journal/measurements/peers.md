# Peers

The target is 2× the best peer at equal durability and 20× Fluo, so the peers have
to be as strong as their advocates would make them.
[bench/peers/README.md](../../bench/peers/README.md) describes the result.

Every figure here is one run on 8 cores of a 32-core AMD EPYC VM whose load average
was 100 to 300 from other work. Rates in changes/s are therefore close to
meaningless. CPU figures moved by 20% or more between identical runs, so only the
pairs marked "simultaneous" compare well. The tuning runs skipped the export check.

## First complete comparison

`run.py --changes 200000 --seed 7` at `a8b6f42`, with Cutwater from a few commits
earlier, before any tuning. All checks passed.

| System | Copies | changes/s | changes/CPU-s | CPU-s | of which after the load |
|---|---|---|---|---|---|
| Cutwater | 3 | 6,067 | 534 | 374.8 | 161.4 |
| PostgreSQL, in place | 3 | 8,304 | 1,777 | 112.6 | 5.7 |
| PostgreSQL, deltas | 3 | 13,353 | 1,887 | 106.0 | 5.3 |
| Cutwater | 1 | 4,861 | 726 | 275.6 | 93.7 |
| Flink | 1 | 6,906 | 1,647 | 121.4 | 3.0 |
| Fluo, first 50,000 | 1 | 238 | 51 | 973.8 | 22.2 |

Per CPU-second, Cutwater lost to PostgreSQL by 3.5× and to Flink by 2.3×. It spent
43% of its CPU at three replicas after `wait` returned; that part was not profiled.
The PostgreSQL figure is three times the 597 that the efficiency target was set against.

## Accounting

- CPU is summed over all descendants of the script, exited ones included, because
  PostgreSQL backends, vacuum workers and loaders exit before the last sample.
- Waiting for quiet would miss PostgreSQL's checkpoint, which a timer starts. A
  clean shutdown is therefore counted, for Cutwater and Flink too.
- The default is 500,000 changes. The input takes 5.5 KB per change and each
  PostgreSQL server about 12 KB, so a million would need about 50 GB of disk.

## PostgreSQL

100,000 changes, 8 connections.

| Variant | changes/CPU-s | WAL |
|---|---|---|
| Deltas, 20 changes a transaction | 1,142 | 951 MB |
| Deltas, 500 | 1,860 | 789 MB |
| In place, 500 | 1,789 | 801 MB |
| Deltas, 500, link lists inline (`STORAGE MAIN`) | 1,804 | 832 MB |
| Simultaneous: deltas, 500 | 2,208 | 795 MB |
| Simultaneous: deltas, 2,000 | 2,687 | 680 MB |

Batch size is the largest effect: a batch sums more deltas, and skips more superseded
versions. 1,000 is the default because 32 connections at 2,000 would hold 64,000
changes in unfilled batches and open transactions, over a second of the target rate.
Hashed keys, client-side diffs, `COPY` and array deltas were there from the start,
so their separate gains are unknown.

## Flink

100,000 changes; the base is 4 slots, LZ4, bloom filters and managed memory.

| Variant | changes/CPU-s |
|---|---|
| Base | 2,073 |
| 8 slots | 1,669 |
| No compression | 1,814 |
| Universal compaction | 1,943 |
| Unmanaged memory | 2,481 |
| Simultaneous: base | 1,719 |
| Simultaneous: unmanaged memory | 1,706 |

The apparent gain of unmanaged memory was a lull in the other load. It stays only
because it needs no sizing. Of the base's 48 CPU-s, the view operator took 18, the
page operator 8, the JIT compiler 8, flushes and compactions 7.5, and parsing 5.
The changelog state backend was not tried; it could save part of the 7.5. In the
complete comparison, no checkpoint took more than 1.02 s.

The first export failed its check with extra rows: the State Processor API passes a
key more than once if it has a value state and a map state. The export now skips repeats.

## Fluo

Fluo 2.0.0 and recipes 1.2.0 could not be downloaded on the development machine. The
newest versions on offer were 1.2.0 and 1.1.0-incubating, which work together on Java 8.

10,000 changes, of whose CPU the JIT compiler took a third or more.

| Variant | changes/CPU-s |
|---|---|
| `LoaderExecutor`, 1 page a transaction | 48 |
| `LoaderExecutor`, 10 pages | stopped unfinished after 156 s; probably collisions on often-changed pages |
| One writer per domain, 10 pages | 38 |
| The same, 50 pages | 64 |
| Simultaneous: 50 pages | 87 |
| Simultaneous: 200 pages | 115 |

At 50,000 changes, 200 pages a transaction gave only 51, although compilation weighs
less there. The likely cause is that observers rescan processed deltas until a
compaction removes them. Compacting the queue's range every 5 s, and publishing the
oldest active timestamp every second, together gave 74 changes/CPU-s and 360 changes/s
on the same input, with the check passed. Fluo's figure thus depends on the length of
the prefix. The bucket count and the compaction interval were not varied.

## On an idle machine

The first run on 32 idle cores, after the engine was tuned, was on Pebble. Cutwater with three replicas rose from 534 to 810 changes per CPU-second and still loses to PostgreSQL by 2 times. Work after `wait` was 27% of its CPU; a profile of that phase showed compactions and flushes at about half, and the collector's scans and deletions at about a fifth. [crawl-efficiency.md](../decisions/crawl-efficiency.md) has the cause of the rest.

With [sorted runs](../decisions/storage-engine.md), and a clean shutdown that now flushes and is counted, it made 2,193, 2,148 and 2,102 against PostgreSQL's 1,756, 1,688 and 1,518.

At `3343774`, on a faster VM, it made 2,613 (2,039 to 2,944) against 1,789 (1,743 to 1,871). Its worst run was the first on that VM, whose memory had not been touched.

## Counting Cutwater's collection

The runs above ended before the retention had passed, so Cutwater collected nothing while PostgreSQL's vacuum counted. The harness now waits for the safe point, and counts the idle CPU of that wait too. One run of 500,000 changes at `a031656` on an idle 32-core EPYC VM made 2,472 changes per CPU-second, with 18% of the CPU after the load.

A search over PostgreSQL batch sizes from 1,000 to 16,000 on that VM gave no figure: each run, with its export and check, exceeded the 100 s allowed for it.

A second search used 300,000 changes at `38dbd31`, three times each in turn. All checks passed; the files are `bench/results/peers-batch-*.json`.

| System | Batch size | changes/CPU-s | changes/s |
|---|---|---|---|
| Cutwater, three replicas | | 2,431 (1,925 to 2,586) | 39,053 (25,321 to 42,083) |
| PostgreSQL, deltas | 2,000 | 1,953 (1,738 to 2,130) | 28,270 (24,408 to 28,292) |
| PostgreSQL, deltas | 10,000 | 2,843 (2,668 to 3,297) | 27,592 (26,780 to 31,554) |
| PostgreSQL, in place | 10,000 | 3,435 (3,197 to 3,455) | 21,157 (20,143 to 21,238) |

Per CPU-second Cutwater makes 0.71 times the best PostgreSQL, and 1.24 times the one with batches of 2,000, so the target of 2 is missed either way. At 10,000, now the default, each of 32 connections commits about once. That makes the run a bulk load, which skips nearly every superseded version and shows nothing until near its end. In place with 2,000 was not run.

## ClickHouse

`clickhouse-small` loaded 150,000 changes of seed 2102 three times with each batch size, on a 32-core EPYC VM. All checks passed. Cutwater was not in these runs, so they give no ratio, and `clickhouse-large` has not been run.

| Batch size | changes/CPU-s | Data |
|---|---|---|
| 10,000 | 6,720 (6,634 to 7,075) | 174 MB |
| 50,000, the default | 12,920 (12,594 to 13,021) | 172 MB |

A batch of 50,000 covers most of so small an index, and so skips many versions.
