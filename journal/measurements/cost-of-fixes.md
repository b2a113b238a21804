# The cost of the fixes, as measured on d713b7b

Medians and ranges of three runs of d713b7b that alternated with three of 997f42e, on one 32-core VM. The runs of d713b7b waited 3 to 25 s for their host's CPUs, and the others 1 to 4 s; the longer waits go with the worse figures.

| | d713b7b | 997f42e |
|---|---|---|
| **Three stores:** `cutwater bench --rate 10000 --duration 30s --seed 9301` | | |
| Changes per CPU-second | 2,105 (2,083 to 2,131) | 2,071 (1,748 to 2,213) |
| Freshness p99 | 0.46 s (0.44 to 0.47) | 0.44 s (0.38 to 0.58) |
| **One store:** `cutwater bench --stores 1 --preload 20000 --rate 5000 --duration 12s --gc-retention 5s --seed 9302` | | |
| Changes per CPU-second | 2,209 (1,856 to 2,536) | 2,956 (2,735 to 3,143) |
| Freshness p99 | 0.33 s (0.31 to 0.62) | 0.32 s (0.31 to 0.32) |
| **Three stores:** `cutwater bench small-transactions --duration 8s --seed 9303` | | |
| Transactions per second | 30,983 (29,475 to 33,783) | 39,731 (37,723 to 39,942) |
| Transactions per CPU-second of the cluster | 6,406 (6,194 to 7,494) | 7,604 (7,116 to 7,769) |
| Latency p99 | 66 ms (62 to 69) | 51 ms (51 to 55) |

## On 2d28b14

Medians and ranges of three runs of 2d28b14 that alternated with three of 997f42e, on one 32-core VM. Its host was busy: the runs of 2d28b14 waited 20 to 154 s for its CPUs, and the others 22 to 62 s. The ranges overlap, so these runs do not determine the cost. The comparison above, on a less busy host, had one store 25% lower, and small transactions 22% lower. The fixes after 2d28b14 have not been measured.

| | 2d28b14 | 997f42e |
|---|---|---|
| **Three stores:** `cutwater bench --rate 10000 --duration 30s --seed 9401` | | |
| Changes per CPU-second | 1,859 (1,745 to 2,238) | 1,973 (1,826 to 2,316) |
| Freshness p99 | 0.55 s (0.46 to 0.57) | 0.57 s (0.35 to 0.58) |
| **One store:** `cutwater bench --stores 1 --preload 20000 --rate 5000 --duration 12s --gc-retention 5s --seed 9402` | | |
| Changes per CPU-second | 2,340 (2,124 to 2,541) | 2,687 (2,344 to 2,976) |
| Freshness p99 | 0.32 s (0.32 to 0.33) | 0.32 s (0.31 to 0.32) |
| **Three stores:** `cutwater bench small-transactions --duration 8s --seed 9403` | | |
| Transactions per second | 30,358 (25,996 to 33,030) | 26,466 (25,605 to 37,394) |
| Transactions per CPU-second of the cluster | 6,594 (5,284 to 7,198) | 5,723 (5,005 to 6,966) |
| Latency p99 | 67 ms (59 to 76) | 88 ms (53 to 93) |

## The costs that v0.3.0 listed

These were not measured apart. Later designs have replaced several.

| Where | Cost |
|---|---|
| Each ingest batch and `SetIfNewer` | A timestamp before the first request |
| Each commit with three or more replicas | Up to 25 ms for the slowest. While one is down or slow, a write by the coordinators instead, so nothing commits while they have no leader. |
| Each commit with one or two replicas | That write, and a second fsync. With one store and only 500 changes a second, [changes per CPU-second fell by 28 to 39%](../decisions/commit-registry.md) in three short runs on a busy machine. |
| A read above the stable timestamp | An answer of every replica. While one is down or slow, or with one or two replicas, a call to the coordinators. |
| A read of 256 KiB or more | One more round trip. A `BatchGet` reads values of 1 MiB or more two at a time. |
| Each log entry | A checksum of 10 bytes |
| A `min_snapshot`, `indexed_through` or `through` from before the coordinators' last election | A call to them at its first use, and for a checkpoint at every use |
| A worker with less than 1,280 MiB | It collects garbage more often. |
| A transfer | SHA-256 at both ends, and three more fsyncs for each file. If its source is gone, the next starts 2 s to 2 minutes later. |
| Each transaction of the link observer | One more read and one more lock, in the shard of the block list. |
| An election | One more fsync, and for a shard one more write of the coordinators. A new coordinator leader allocates no timestamp until one store has answered. While the coordinators' commits take seconds, a shard's election can take a minute. |
| A change of a shard's members | Its writes wait for one write of the coordinators. |
| A split or merge | A write of the coordinators, and for a split two more log entries. Until the right shard has a leader, the left one removes no member. |
| Each store | A small file, `BARRIERS`, is rewritten every 5 s. A slowly written shard is flushed once in each retention period. One that leads a shard calls the coordinators every 1.8 s. |
| A reboot of all coordinators that takes over about 8 s | The first timestamp waits until a majority of some shard runs. |
| A rebuild of the coordinators | If a store stops before it ends, that store's shards may wait for it. |
| A client whose last timestamp took over 0.5 s | It leaves a paused leader after 1.5 s. |
| A failing backfill with `ThrottlesWrites` | Its rows take memory beyond their queue's share, at most as much again. |
| The coordinators | About 15 bytes for each of their terms, one log entry at least every 5 s, and a quorum round trip for each pin and renewal. Timestamps lag the clock while their commits are slow. |
| Each client | One more connection to a store, for renewals. While a shard is slow, a large commit can wait up to 4 s for its own unlocking. |
| Each feed batch, export, backup pass and request of `ingest --checkpoint` | A commit of the coordinators, and up to five calls to them. An export file or backup chunk takes two calls, so its end waits while they have no leader. |
| `restore --partition 1/N` | It decodes the whole backup. |
| WARC files without request records | They are decompressed twice. |
| Each query with `snapshot`, a cursor or `fresh` | A timestamp after its reads, which reveals a rollback. It waits while the coordinators have no leader. |
