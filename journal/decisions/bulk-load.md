# Bulk load beside live traffic

An ingest at full speed is slowed only when a shard has 20,000 unindexed pages. Live changes queue behind that backlog: their p99 freshness went from 0.27 s to 3.7–4.9 s.

## Options

| Option | Verdict |
|---|---|
| A rate flag | Not built. The right rate depends on the cluster, the live load and the number of loaders, and changes during a load of days. |
| Two classes of notification in the stores | Not built. Live changes would overtake at the workers, but still wait behind bulk writes in the gateway, Raft and compaction. The watermark would stay far behind, and with it `wait`. |
| A window on unindexed bulk bytes, adapted by delay | Built. It covers every queue between admission and the watermark, and needs no state outside a gateway. |

The window is in the gateway and not in `ingest`, so that any HTTP client gets it and the watermark is polled once per gateway.

A quarantined row holds the watermark back for ever, which would have stopped every load. The stores therefore also report a watermark that ignores such rows.

## Target delay

The method is in [earlier-measurements.md](../measurements/earlier-measurements.md#bulk-priority). The machine's load average was 60 to 110 on 32 cores, so only large differences mean anything. Runs in order:

| Design | Until indexed, s | Live p50, s | Live p99, s |
|---|---|---|---|
| No window | 20.0, 11.8, 18.6 | 1.78, 1.10, 1.97 | 4.87, 4.23, 3.65 |
| Target 1 s | 18.0, 12.2, 14.1 | 0.76, 0.64, 0.71 | 1.47, 1.17, 1.56 |
| Target 500 ms | 15.2, 40.2, 13.1 | 0.41, 0.39, 0.39 | 0.72, 0.96, 0.93 |

The window was expected to cost throughput, and at 1 s no cost is visible. 500 ms is fresher, but one run took three times as long. The likely cause is that the delay of an empty pipeline came close to the target, which shrinks the window to one request. That delay will be longer on hundreds of stores, so the target is 1 s. Subtracting the measured base delay, as LEDBAT does, was not tried.

`live` stays the default of `ingest`, because a bulk load stops while no worker runs.

## Partitions and checkpoints

Dealing files out by their index in a sorted list balances better, but loses files silently if two machines list a growing directory at different times. A hash of the base name cannot. Its price is imbalance on few files: 16 files split 11 to 5.

A checkpoint counts records, not bytes, since a gzip or zstd stream cannot be entered at any offset. It names the index, because a checkpoint left from a deleted cluster would otherwise skip every file and report success. Two loaders were stopped with SIGKILL and SIGINT and run again: all 40,800 pages were indexed, and 406 were sent twice.
