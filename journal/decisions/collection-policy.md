# When to flush and to collect

## Problem

At e3957db, 4.3 KB of live data a page became 5.2 KB once settled and 7.2 KB at the peak. With [columnar blocks](block-format.md) the live data is 2.0 KB, and the targets are 2.4 and 3.3 KB, with 18 KB of disk writes a change. The old policy then settled at 2.9 KB, for four reasons:

- A flush has few rows of each site, and compresses worse than one collected run. No estimate saw that, so a first load of pages was never rewritten.
- A partition that was no longer written kept its garbage for an hour.
- A shard under 4 GiB was one partition, so its collection needed its whole size again.
- A flush file stayed until the last of its partitions was collected.

## Options

| Option | Decision |
|---|---|
| Count a fixed share of each flush as garbage | Not built. It would rewrite incompressible data for nothing. |
| **An estimate compresses its sample,** and compares that with the sampled blocks | Chosen. A sample ends with a partial block, so the gain is understated. Under a sixteenth, only dropped bytes count. |
| **Collect an idle partition from an eighth** | Chosen. Dead ranges alone do not count, or a few deletions would rewrite all partitions that share a file. |
| Split small shards into partitions without rewriting | Not built. The parts would lose their digests, and be read once more. |
| **A collection cuts its output into eighths of the shard** | Chosen. Only the first collection needs the whole space. |
| A flush file for each partition | Not built. A large shard has 40 or more. |
| **At most eight flush files,** cut at partition boundaries | Chosen. Replicas with different partitions then build different files, until they adopt the leader's. |

## Measurements

The first row is the median of three runs of 20 s with a retention of 8 s, and the second of three of 30 s with 10 s, both on an idle machine. The others are single runs of `bench --rate 10000` without the ranking views, on a saturated machine. All have three stores, and the single runs passed their checks. Other work landed between the rows, so none shows one change alone.

| | Settled, bytes a page | Peak | Disk writes, KB a change |
|---|---|---|---|
| The old policy, 397273b | 2,865 | 3,003 | 13.4 |
| The new estimates, idle and small partitions, larger memtables, 8e75402 | 1,979 | 3,054 | 17.4 |
| Several flush files; a quarter of garbage allowed | 2,104 | 3,468 | 16.0 |
| A fifth, two runs | 2,167 and 2,041 | 3,125 and 3,480 | 15.2 and 15.4 |
| **A sixth** | 2,062 | 3,171 | 16.4 |

With a quarter or a fifth, the peak followed the load: hardly anything was collected before the last flushes. With a sixth, collections begin after about 45 s. They then took 40 s of the stores' 285 s of CPU, against 35 s. The stores' own estimate of their garbage peaked at 21%.

A sixth has a price at full size, which was not measured. Partitions are then collected at about 29% instead of 40%, which writes 2.5 bytes for each that it frees instead of 1.5.

One store with `--memory 512MiB --split-bytes 128MiB --gc-retention 15s` and eight threads ingested the crawl at full speed for 100 s, once each on the saturated machine, without `verify`:

| | Changes | Run files at the end | Peak of estimated garbage: first, second half | KB written a change | Peak memory | Store CPU, µs a change |
|---|---|---|---|---|---|---|
| e3957db | 530,000 | 1,920 MB | 46%, 51% | 12.9 | 487 MiB | 396 |
| Now | 503,000 | 425 MB | 30%, 21% | 5.1 | 448 MiB | 484 |

With one replica nothing is saved by building files once, so the last column shows what the compression costs.

A preload by `bench` of such a store had fallen to about 2,000 pages a second, at 532 MiB. Its heap was at the limit, and a quarter of its CPU returned pages to the kernel. The caches then gave up 20 MiB for the buffers of cursors. In one pair of runs after that, the first 50 s loaded 142,000 pages at 485 MiB, against 181,000 at 463 MiB with e3957db. The whole preload was not repeated.

## Estimates

With the old number of samples, the larger blocks made estimates 15% of the CPU of 24 small stores. They now sample by bytes, and took 0.5% on three stores.

**That was wrong on a full disk:** two to four samples missed 6% of garbage, and `TestDisksFilledByAnotherProgramFreeSpaceWhileStoreIsDown` failed. A low disk now samples up to 128 times as densely, and repeats its coarse estimates.

## Memtables

The limit of 64 MiB became an eighth of the engine's memory, up to 256 MiB. A new leader decodes the batches that it has deferred as a follower, at about 2 ms a MiB, on all cores. By arithmetic, three full memtables on four cores add 0.4 s to an election of 1.2 s, and twice the limit would reach 2 s. So more than the default `--memory` lets more shards reach the limit, but does not raise it.

## Not measured

- The CPU of a change with twenty times the data. Such a store decodes a block for most point reads.
- The failover with full memtables, apart from that arithmetic.
