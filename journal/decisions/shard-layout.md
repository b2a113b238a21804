# Few shards, placed by one layout

[Placement by capacity](placement-by-capacity.md) replaced the tolerances, the delays and the stripes.

## Problem

Shards split at 2 GiB, and each Raft group that a transaction touches costs 0.3 ms. With 920 replicas a store, 24 stores held 272 changes per CPU-second instead of 650. Stores also split by their own load thresholds while the coordinator moved replicas one by one. Each operation disturbed the loads that caused the next: 14 splits and 55 moves in 30 s of steady load, and 9 to 18 peers a store ([placement.md](placement.md)).

## Design

After a lasting imbalance, the coordinator fetches quantiles of every shard's load and bytes, computes a layout of the whole key space, and keeps it fixed until it is reached.

| Step | Method | Why |
|---|---|---|
| Quotas | Max-min fair shares under the bounds of failure domains and disks | Unequal domains are then no imbalance |
| Copysets | Keep the largest present ones; fill the rest greedily, by McNaughton's wrap-around rule | Disjoint triples where possible, for any domains and replica count |
| Rows to copysets | Stripes of each table if the data is small or on one copyset; otherwise greedy moves of span ends, for load and bytes together | Stripes survive the shift from the first load to the steady crawl |
| Rows to leaders | The same greedy steps, for load | Copies no data |

## Simulation

`BenchmarkScenarios`, one seed, skewed keys, 15% noise in each measured load. A peak is the greatest store divided by the mean. Copied bytes are in multiples of one store's data. The simulator has no bandwidth, so it gives no times.

| Stores | 3 | 12 | 24 | 48 | 400 |
|---|---|---|---|---|---|
| First load: layouts | 1 | 1 | 1 | 1 | 2 |
| Its load peak | 1 | 1.03 | 1.03 | 1.03 | 1.05 |
| Then the steady crawl: copied | 0 | 0 | 0 | 2.2 | 29 |
| Shards per store | 1.7 | 3.8 | 3.6 | 3.6 | 3.6 |
| Peaks of load and of led load | 1, 1.03 | 1.05, 1.07 | 1.10, 1.13 | 1.03, 1.09 | 1.05, 1.13 |
| Peers, mean and most | 2, 2 | 2, 2 | 2, 2 | 2, 2 | 2.01, 3 |
| One store added: copied | 0.8 | 1.6 | 2.7 | 1.7 | 2.3 |
| Three added | 1.5 | 2.6 | 3.1 | 3.7 | 5.4 |
| One replaced | 1 | 1.4 | 2.2 | 1.5 | 1.8 |
| One lost | | 2.6 | 3.2 | 2.9 | 4.4 |
| From 100 random shards a store, up to 5,000: copied | 0 | 8.4 | 20 | 43 | 279 |

These predate the changes below to when a layout begins.

**Two peers against rebuilds.** A lost store has only two sources, so 300 MB/s takes 150 MB/s from each; with 10 peers it would take 30. Regrouping copies two to four stores' data where one would do, after the repair has restored redundancy. In return all of a store's shards share the same two streams, and of the 2,024 triples of 24 stores only 8 can lose data. A ring of overlapping copysets would give four peers and 75 MB/s each. It was not built.

## Runs

On 24 machines the first load was spread within 7 s. In one of two runs, a second layout began under the steady load, at imbalances of 21% and 27% in load or bytes and in led load, and raised p99 freshness from 0.85 s to between 1.4 and 1.8 s. Its delay was then about 10 s, and is now 3 minutes. That makes such layouts rarer, not gentler.

The fault harness, three seeds of 30 s on a busy machine:

| | Splits | Merges | Moves |
|---|---|---|---|
| Before | 65 | 12 | 199 |
| The harness splits large shards | 72 | 22 | 108 |
| It also forces moves in four loops (kept) | 51 | 12 | 303 |

## What failed

- **All columns of the wrap-around rule as copysets.** With 400 stores the tracks are staggered, which gave 398 copysets. Taking the first column at its greatest share, and repeating, gives triples.
- **Equalizing two bins per step** halves the load, as the old splits did: four shards and a led peak of 1.10 on three stores. Moving only what the other bin can cancel gives three and 1.02.
- **Adopting every improvement.** A hot row keeps the imbalance, so each layout followed the noise of its samples, without end. A layout must now help a store that is near its tolerance.
- **Two objectives for leaders.** Transfers evened out the led load, and layouts its excess over a fair part. With unequal quotas they undid each other. Both now use the excess.
- **Frozen averages** during a pause froze their noise too, which could outlast the delay. A pause now widens the tolerance.
- **Spreading the link index's nine pinned shards while idle.** Layouts for those and for the requests of starting processes, with their backoff, delayed the real one by 12 s on 12 stores and by 20 s on 400. Pins now count only if there is one for each store, a load must yield enough samples first, and a fourfold rise drops the averages, the layout and the backoff.
- **One tolerance for all clusters.** On 400 lightly loaded stores some store always exceeded 15%: a layout every 55 s, with 930 moves, 622 splits and 566 merges in a 30 s run, and a p99 of 6 s. The tolerance is now 150% unless a store is busy or unused, or has 8 GiB too much, and a correction runs few operations at once. The simulator's stores in the table above are busy. This was not run on 400 stores again.

## Limits

- On 400 stores, eight to a machine, the first layout took 30 s and needed a second one. That was not measured again after the last change.
- No layout begins while any shard lacks a live replica.
- The link index's pins keep three stores at ten or more shards, where three to five would balance them.
- The flush before a merge's freeze, and the two-level scatter for large layouts, were not timed.
