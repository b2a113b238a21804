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

## Left

- The final code has not run on 400 stores, and `restore` not on separate machines. `restore` still spreads its shards by their count, while it loads.
- The ranking tables are built by transactions, after the load.
