# Building each file once

## Problem

Flushes and collections were a third of all CPU, and each of three replicas ran its own. Their files differed, so a store that had missed more than the log holds received whole shards again.

## Invariants

These were written before the code.

1. **A replica's runs hold what it had applied at its stored checkpoint,** apart from garbage below that checkpoint's safe point. It truncates its log only up to there. So an acknowledged write is in the log or in the files of each replica that has acknowledged it, whoever built those files.
2. **Only files cross the network, except in a snapshot.** Each replica applies every entry, and stores the locks, notifications, fence, safe point, epoch and members that it has computed itself, in one catalog write with the files. So changes of members, splits, freezes and merges work as before, and a new leader replays nothing.
3. **A follower replaces a memtable only by a file with the digest of that memtable,** which it computed from its own log.
4. **A follower replaces runs only by runs of the same rows at the same log position,** after comparing the two.
5. **A builder installs a file only after reading it back.** The entries that it decodes must be those of the input, apart from what the garbage filter has changed.
6. **A file's name in the cluster is the hash of its bytes.** A restored disk or a reused file number cannot give a name another meaning.
7. **No replica depends on another for progress.** When a file is late, missing, wrong or too large for the disk, the follower builds its own.

A later change has the leader put the digest of a compressed prewrite into its log entry, so that followers need not decode it. For those entries, invariant 3 compares the file with what the leader computed at the prewrite.

## Design

| Question | Choice | Alternative, not built |
|---|---|---|
| Where is a flush cut? | At a log entry. A local build then has the bytes of the leader's file, so a fallback causes no divergence. | At any index: a follower would need its locks and notifications as of every index. |
| How do compactions travel? | A follower compares two lists of runs at one checkpoint, and adopts the partitions that differ. The same step repairs any divergence, and needs no stored state. | A log of edits needs equal inputs, and a second mechanism after an upgrade, a pruning or a missed edit. |
| Which partitions are adopted? | Those with no more keys or bytes. Files of an earlier release are fetched only if they are a quarter smaller. | All: a low disk would fetch the garbage that it has just dropped, and an upgrade whole shards. |
| Who checks a compaction? | The builder checks every entry, and each follower the input's digest and a sample of the rows. | A follower that filters its whole input and decodes the output repeats most of the build. |
| Which hash names a file? | XXH3-128 | SHA-256 would run over every written byte on each replica. |

The sample finds a filter that is often wrong, but not one wrong decision. That is the one protection that three independent builds gave and this design did not, until [each decision was checked](checked-collections.md).

## Network against CPU

`bench --rate 10000 --duration 30s --seed 4711`, on three stores with the ranking views, one run each. The machine was overloaded, so CPU times are inflated and only the bytes are reliable. `verify` passed in each. The binaries had the changes of these commits on top of b2d1d9b.

| Shipped | Commit | Store CPU a change | Network a change |
|---|---|---|---|
| Nothing | 770e49c | 961 µs | 17.0 KB |
| Compactions | d03d3cf | 832 µs | 19.5 KB |
| **Everything** | d3dd9ee, which removes both others | 688 µs | 22.8 KB |

On a quiet machine, without the ranking views or a compiler profile, three runs each of `bench --rate 10000 --duration 20s --gc-retention 5s --seed 2108` gave:

| Shipped | Changes per CPU-second | Store CPU a change | Network a change |
|---|---|---|---|
| Nothing | 1,388 (1,320 to 1,428) | 557 µs | 13.4 KB |
| Compactions | 1,711 (1,580 to 1,767) | 429 µs | 16.7 KB |
| Everything | 2,096 (1,939 to 2,249) | 321 µs | 19.1 KB |

The first row stands for identical builds from decisions in the log. It has their work, but each replica still chooses its own compactions.

A profile of a whole run without the ranking views, on the same machine, had 203 CPU-seconds in all nodes. Leaders built 362 MB of flushes and 407 MB of compactions.

| Work | Share of all CPU | For each byte of a file |
|---|---|---|
| Flushes, with their check | 6.9% | 39 ns |
| Compactions, with their check | 9.7% | 48 ns |
| Of both, reading the file back | 3.8% | 10 ns |
| Sending, receiving and writing two copies | 1.8% | 2.3 ns a copy |
| Both followers' checks of compactions | 0.7% | 1.9 ns a copy |

A follower that built its own file would need no read-back, and so spend about 34 ns a byte. A copy costs 2 to 4 ns, near the 2.0 ns of a plain file copy, or about 17 ns with the 13 ns of an overlay network. All are costs for each written byte, so write amplification changes the size of the gain, and not the winner.

This table extrapolates those costs to a full-size store, with 1.2 KB flushed for each change and five bytes written for each flushed one. It is not a measurement.

| Shipped | Both followers' CPU a change | On an overlay network | Network a change |
|---|---|---|---|
| Nothing | 435 µs | 435 µs | 0 |
| Compactions | 110 µs | 235 µs | 9.6 KB |
| Everything | 46 µs | 200 µs | 12 KB |

## Catch-up

In two runs of `bench zone-outage` on nine stores at d7b1b12, with 16 MiB of log, the returning zone caught up in 1.8 s. That added 291 and 293 MB of traffic, where the outage had saved 422 and 406 MB. Before, it took 2.3 to 4.0 times the missed bytes.

## What failed

- The builder's check first counted each input twice under the build tag `invariants`, whose filter reads its view again.
- A flush that stores a safe point was collected before the followers had requested it. A leader now keeps each flush for 2 s.
- Each flush reset the time for which adoptions had failed, so a busy follower never fell back to its own collections.
- A snapshot sent its memtable uncompressed. The leader now flushes first.
- A failed catalog write announced a new manifest, which made the follower repeat the adoption without a delay.
- A sender that got no progress receipt never opened its view, and panicked in 3 of 40 simulated seeds.
- A split reads blocks while it is applied. Damage there stopped the store at each start, until the split waited for the repair.

## Open

- A follower adopts partitions only at the leader's current checkpoint. One that always lags by a flush keeps its garbage until it catches up, or its disk is low.
- A damaged file that no peer has any more still stops its store, although a snapshot could replace the replica.
- The read-back is the largest cost of the checks. Most of it is the decoding of blocks.
- The rate of a rebuild from two peers has not been measured.
