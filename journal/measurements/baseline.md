# The baseline

The first working version is commit `3724e59`, tagged `baseline`. It has the simple schema: a row per reverse link, a separate table of count deltas, a second copy of each indexed page, an ack cell, and lock records in the engine. It already has batching, packed locks and counters. The synthetic crawl is frozen from this commit on.

`cutwater bench --rate 10000` on an idle VM with 32 AMD EPYC cores. The baseline cannot hold that rate, so these are its figures at saturation. Every run passed verify and the page checksum.

| Seed | Changes/s | Changes per CPU-second | Freshness p50, p99 | Stores, µs per change | Disk writes per change |
|---|---|---|---|---|---|
| 9101 | 5,933 | 211 | 10.9 s, 42.4 s | 4,202 | 282 KB |
| 9102 | 6,032 | 216 | 12.6 s, 44.1 s | 4,146 | 282 KB |
| 9103 | 6,100 | 228 | 14.3 s, 41.3 s | 3,911 | 277 KB |

At a rate that it holds, `--rate 3000 --preload 30000 --memory 2GiB --query-rate 250` on an 8-core VM, it made 289 to 293 changes per CPU-second at a p99 freshness of 1.7 to 4.3 s.

Each key decision has its own entry:

| Entry | Decision |
|---|---|
| [transactions.md](../decisions/transactions.md) | Locks, conflicts, counters, default snapshots |
| [replication.md](../decisions/replication.md) | The Raft host, returning disks, merges, garbage collection |
| [raft-log.md](../decisions/raft-log.md) | A segmented log against a second Pebble instance |
| [placement.md](../decisions/placement.md) | Replica and leader placement |
| [link-index-schema.md](../decisions/link-index-schema.md) | Tables, verification, ingest batching |
| [crawl-input.md](../decisions/crawl-input.md), [synthetic-crawl.md](../decisions/synthetic-crawl.md) | Parsers and the generator |

## One million changes

`go test ./test/endtoend -run EqualsReference -timeout 2h -changes 1000000` passed on commits shortly before the tag, and again after tuning at `4fe498d`, both in order and shuffled and sent twice by four clients. The export equalled the reference: 350,000 pages, 13,519,038 links, 1,786,592 counts, 272,495 clusters and 35,190 domains.
