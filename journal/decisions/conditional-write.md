# Ingest in one round

## The problem

A page touches one cell, yet ingest ran a transaction: a start timestamp, a read, a prewrite, a commit timestamp, the primary's commit and the others'. A batch failed as a whole, so the gateway needed bisection, a lane for each failing shard and adaptive timeouts. Gateways with a common page conflicted.

## The write

The leader locks in memory, takes the timestamp, compares and proposes. The limit is one oracle round trip, overlapped with the engine read, and one replicated fsync.

| Question | Choice | Rejected |
|---|---|---|
| Who takes the timestamp? | The store, after the lock | The client, before it. In the model that breaks snapshots and the stable timestamp. |
| What happens to the lock after a failed proposal? | It stays until the leader's memory is discarded. | Releasing it, as a prewrite's is. The next leader may commit the entry, and a reader that was confirmed earlier then misses it. |
| A cell is locked | The store writes the others, and the client sends that row again. Only a request with no free row waits. | Waiting with the whole request, which lets one dead client hold 256 pages for 2 s |
| Equal fetch times | The store compares the bytes, so a replay needs no transaction. A true tie gets a transaction of its own. | Comparing contents in the store, which would have to know pages |
| A response is lost | The retry counts an identical value as written if it was committed after the call began, on the oracle's clock. | Counting every resent row as written, which miscounts replays during a failover |

With two writes, a transaction, a reader and a stable round together, Spin ran out of 3 GB at 34 million states, without a violation. The committed cases run each of the last three beside the two writes, in under 90,000 states.

## When a gateway sends

A steady stream goes once a round. Senders that wait for answers would get one request a round, so a pause in arrivals also sends. The first version always waited for that pause, and so for the slowest sender: on a busy machine 64 clients got 637 pages/s against 750 before. Now four pauses without a steady round mark the senders as synchronous for six rounds. On that machine, at a load average near 190, they then got 662 to 807 pages/s, against 577 to 663 on 5ddd1e8.

## Bulk priority

The gateway's window followed the watermark, which on a large cluster always lags by more than its 1 s target. The window is now in each shard, and follows the age of that shard's oldest unprocessed row. Its minimum grows with the cluster, and gateways poll nothing. In a simulation of the controller alone, 400 shards use over 95% of 200,000 rows/s at an age under 1.2 s. No large cluster has run it.

Two simpler rules were rejected on paper. Admitting while the backlog is young lets in all that can be committed within the target, which is several times what can be indexed. A window equal to the recently processed rows grows without bound when one claim takes them all.

## Measurements

The gateway's change by itself, against its parent 1bcd94c: three stores on a 32-core AMD EPYC virtual machine, without PGO. Three alternating runs, in order, each verified. The host was contended, most in the first runs.

| | Transactions | Conditional writes |
|---|---|---|
| 1 synchronous client, p50 ms | 10.1, 5.6, 5.7 | 2.2, 2.3, 2.4 |
| 64 synchronous clients, pages/s | 1,116, 1,114, 1,114 | 2,105, 1,998, 1,972 |
| 1 client with 100 pages a request, p50 ms | 60, 60, 60 | 29, 30, 30 |
| 10,000 changes/s: changes per CPU-second | 1,289, 1,701, 2,183 | 2,129, 1,903, 1,983 |
| The same: gateway µs a change | 123, 114, 95 | 96, 108, 102 |
| The same: p99 freshness, ms | 918, 506, 367 | 459, 556, 455 |
| 100,000 bulk pages beside 1,000 live changes/s: seconds | 8.0, 6.6, 6.1 | 7.9, 7.3, 10.1 |
| The same: live p99 freshness, s | 1.07, 0.88, 0.96 | 0.90, 0.60, 0.64 |

```sh
python3 bench/synchronous_ingest.py --clients 64 --seconds 2
cutwater bench --rate 10000 --duration 10s --preload 30000
python3 bench/bulk_load.py --rate 1000 -- cutwater ingest pages --priority bulk
```

Latency halved. On three stores, any change in CPU or freshness is within the noise. The short bulk load got slower while live changes got fresher, which suggests that it ended before the windows had grown from their first 256 rows. The `ingest` command took 9 to 13 µs a page on plain JSON Lines in both.

One profile of a gateway that took 100,000 changes from `ingest`, without queries and on a busy machine, has 45 µs a change: parsing 38%, validation and encoding 20%, building the stores' requests 10%, and reading bodies 7%. That is under half of the benchmark's figure, so queries and the cost of each HTTP request are the next to examine.
