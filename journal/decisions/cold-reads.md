# Cold reads on a fast disk

## Problem

Thirty stores with four cores each re-crawled 10 million pages, with their run files kept out of the page cache. They made 12,000 changes a second, against 92,000 with the cache. All stores waited for two that made 10,000 to 13,000 reads a second at half of their CPU, although their disks answered in 0.1 ms. `bench cold` emulates reads of 2 ms with a sleep, and had shown nothing.

A goroutine dump of one had 50 readers in Go's run queue and two in `pread`. A goroutine keeps its processor during a system call until the monitor thread takes it, and with [a timer slack of 1 ms](aligned-rounds.md#the-monitor-thread) that never happens in a read of an SSD. So:

- The queue depth was the number of cores.
- The run queue was long, which the store takes for a saturated CPU. It added no readers, and its background gets slept for most of the time.
- An item took under 250 µs, from which a large get would have added readers.

Why two stores had most of the reads was a matter of [placement](placement.md).

## Options

| Option | Decision |
|---|---|
| **Start a readahead, and sleep until `RWF_NOWAIT` finds the last byte in the cache** | Chosen (34fd79db), once a quarter of the processors are in other reads. A lone query still blocks, and so avoids the millisecond of a timer. |
| A readahead and then `runtime.Gosched` | Not built. A waiting reader would still count as runnable. |
| The runtime's `entersyscallblock` | Not built. It is private, and wakes a thread for each read. |
| More processors than cores | Not built. The run queue would no longer show a saturation. |
| A readahead of all blocks of a request before its first read | Not built. It needs a second pass through the engine, and a patch names its base only once it is read. |

The same commit adds readers once consecutive items have together taken 200 µs more than 50 µs each. Added readers leave a quarter of the read slots to other requests (a64ca8f9); that was not measured.

## Measurements

A throwaway program ran gets of 400 items on four cores of a busy 32-core AMD EPYC VM. An item read 24 KB from the virtual disk and then computed for 50 µs. The disk made 47,000 such reads a second for 64 threads. Reads a second, in one run of a second each:

| Concurrent gets | Before | Half of the processors may block | **A quarter** |
|---|---|---|---|
| 1 | 13,900; 11,700 | 23,900 | 25,000 |
| 1, in the background | 12,100; 11,100 | 20,600 | 20,100 |
| 8 | 15,800; 15,400 | 26,900 | 27,600 |
| 8, in the background | 15,200; 14,600 | 24,300 | 25,500 |

A read took about 100 µs of CPU in all of them, so four cores end at 40,000. The next run on 30 stores held a p99 freshness of 1.5 to 1.9 s at 50,000 cold changes a second, but it also had the fixes of placement and of late claims.

The first version gained nothing. Pebble's `File.Prefetch` returns errno 0 as an error on Linux, and the code skipped the wait after an error.

## Decoding

Point reads were 39% of the CPU of those stores with a warm page cache, against 17% on three small ones, whose block cache holds most of their data. Their seeks in files consisted of:

| Decompression | Entries | `pread` | Filters and indexes | Copies into the cache, and lookups |
|---|---|---|---|---|
| 34% | 20% | 17% | 11% | 7% |

Half of the entries' share was in the copies that build each group and version from the previous one. A point read now compares the groups without building them, and versions are decoded in registers (e29db657). On the development machine, where those copies weigh less, that took 12% off the entries of small rows and nothing off those of links, in one simultaneous pair.

MinLZ cannot decode a part of a block, and a third of its time is building Huffman tables. Smaller blocks [cost disk](block-format.md#columns), so they stay.
