# Initial load and imported files

## Problem

A plain ingest did 52,000 pages a second on 30 stores and on 100, which is 32 hours for 6 billion pages. Each page passed through locks, the Raft log and three memtables twice, and the load began on one copyset.

## Design

A load is two distributed sorts: pages by URL, and then their rows by key. Options, compared on paper:

| Question | Chosen | Rejected |
|---|---|---|
| Who sorts | Each shard's leader, from the requests that wait for it | Loaders: a buffer of 256 MB gives each of 1,200 shards 200 KB, and an external sort needs their disks and its own recovery. |
| Small groups | Through the log, into the memtable | Always files: one costs about six fsyncs on each replica. |
| Versions of a URL | Versions of the source cell, with a hash as the timestamp. Only a winner that is not the newest is written again. | A staging table writes every page twice. A timestamp from the fetch time leaves too few bits for ties. |
| Counters under retries | Deterministic batches, each with a reserved timestamp for its deltas | Receipts in every shard for every batch |
| A replica without the files | Restarts from a peer's checkpoint, and keeps its log | Deleting it loses entries that it has acknowledged. Withholding its acknowledgement needs a hook in Raft, but would have prevented [two bugs](../bugs/bug-import-skips-pending-split.md). |
| Ranking views | The load imports the queue and the fill's markers. | An ordinary fill reads every page again. |

Two versions of one URL collide with a probability of 2⁻⁵⁷. The seal keeps a late request from changing a batch that may be repeated.

## Measurements

400,000 pages (`generate --seed 3301 --workload first-crawl`), three stores, no ranking views, no PGO. All processes shared eight cores of a busy AMD EPYC VM. Each row is one run, after which `verify` passed.

| | Seconds | CPU-seconds of stores | Of all processes |
|---|---|---|---|
| Plain ingest | 34.3; 33.4 | 171; 165 | 249; 240 |
| Initial load: groups of 25 ms, merges from 16 runs (0b4bf9a2) | 26.7; 28.1 | 99; 100 | 177; 175 |
| Groups of up to 275 ms, merges from 48 runs (674fb609) | 23.4 | 66 | 137 |
| Small groups wait for the previous one; twice the requests (c3bce559) | 19.4 | 66 | 136 |
| `restore` through the log, 8 chunks at once | 18.1 | 88 | 120 |
| `restore` as files, 32 chunks at once | 16.8; 14.8 | 80; 70 | 109; 98 |

The changes within a row were not measured apart. At this size, merging from 48 runs only defers the merges: the load ends with 909 MB a store against 663, and with most partitions due for one. The same holds for a part of the gain of `restore`. Compression is a third of the stores' CPU. A load of 1,000 changes takes 1.0 s against 0.4 s.

## What failed

- **The first run on 30 separate stores** (464a509d, four gateways) imported 33,000 pages a second with mostly idle CPUs. A group closed as soon as the previous one was built, so small files queued for their fsyncs and round trips. With `bench --stores 6 --preload 300000 --link-delay 6ms --sync-delay 15ms`, c3bce559 took the input stage from 46 to 19 s, and the views from 33 to 17 s. The first of those runs had probably skipped its presplit.
- **The general layout for a presplit** balances the sum of all tables, so few of those 30 stores led the pages, and one copyset had the ranking tables. Each table is now striped over all leaders, and the sample passes through the second stage.
- **That stage's reads** counted as load, so the coordinators could ignore the sample. It now reads nothing.

## Larger loads

On separate machines, before the changes below. The gateways shared their machines with the load generator.

| | Presplit | Input | Views | Ranking views |
|---|---|---|---|---|
| 30 stores, 4 gateways, 10 million pages | 9 s | 45 s | 66 s | 108 s |
| 400 stores, 6 gateways, 6 million pages | 14 s | 43 s | 51 s | 78 s |

The stores were a quarter busy. On 30 stores, a gateway needed about 75 µs a page for the views, 45% of it to sort the writes.

| Change | Result |
|---|---|
| The deriver groups a batch's links by target, so the transaction sorts fewer prefixes. | The sort's share fell to 21%, but **the total stayed at about 75 µs**: the map costs as much. Locally the gateway's CPU fell by 4%, and its peak memory from 2.8 to 1.9 GB. |
| A gateway imports the pages of concurrent requests together. On 400 stores each page was a message. | Input on six local stores: 15.5 to 12.3 s, and 14% less CPU in the stores |
| A group that cannot become a file closes after 75 ms, not 275. | Views there: 21.0 to 18.9 s |
| Groups of up to 8 MiB through the log, to avoid small files | Failed: views took 49 and 22 s against 20 and 11 s, on a noisy machine. |
| A group takes the log only if its shard is about to wait for a merge. | Not measured |
| 42 batches of views at once, not 32 | Not measured |

The local figures are one pair of runs with the first three changes together (500,000 pages, 4 ms links and fsyncs, eight cores).

**The first three changes did not shorten the load on 30 stores.** The views took 97 s, against 66. The earlier close may have contributed, since a file after a logged group forces a flush; that was not isolated. Each batch writes to nearly every shard, so it waits for the slowest: about 1.5 s of group delay, staging and records, with the gateways a third busy. One copyset had received twice the mean, and for a fifth of that stage it was at the limit of 80 runs, where groups waited for a merge. The last two changes address that. 400 stores then took 19, 25 and 20 s for 3 million pages.

## The layout for a load

A cold run on 30 stores fell to 12,000 changes a second, because two stores served most reads.

| Cause | Change |
|---|---|
| The fill of the ranking views loads only their tables. The layout that was made for it merged page shards, so that one store led 15% of the pages and ten led none. | A forecast's layout ignores a load on under a quarter of the bytes, for 15 minutes. |
| The forecast had no reads. Cluster sizes, pairs and targets began with 2, 6 and 7 leaders. | It has the reads of the second stage and of re-crawls: 4, 16 and 18 leaders. |
| With only the first of those, the pages fell below the weight that gets a stripe, and 400 stores got 2,654 shards. | Pages count as eight reads, and a forecast has at most five shards a store. |

## Cancelling

Not built. A cancellation must drop the rows of every shard, and keep out the requests of loaders that still run. Requests name only the kind of load, so a late one would enter the next load, and a loader would go on as if its earlier pages were stored. That needs an ID for each load and a further phase. The cluster was empty, so deleting its directories loses nothing, and an empty file ends a partition's input.

## Left

- The targets of 120,000 and 500,000 pages a second are missed. The limit is the latency of a batch times the batches that a gateway's memory holds, so it should rise with the number of gateways; more than six were not tried.
- A merge of 48 small files takes a store about 15 s, during which a shard gains 30 more.
- The ranking tables are built by transactions, after the load, at 80,000 to 110,000 pages a second on any number of stores. [Their hottest bucket](ranking-views.md#a-large-index) is the limit.
