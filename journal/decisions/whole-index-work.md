# Whole-index work on many machines

## Problem

`verify`, `export`, `backup` and `restore` each moved every row through one gateway. `verify` did 0.5 million links a second on 400 stores, against a target of 12 million for all four. They cut their work at shard boundaries, of which a store now has about three, and started over after an interruption.

## Where verification runs

| Option | Cost | Outcome |
|---|---|---|
| Idle workers scan ranges | Workers have no server, so this needs a task table with leases. At 13 ns a byte between VMs, sending a link costs about as much as hashing it. | Estimated, not built |
| Several gateways | The same transfer, on few machines | Not built |
| Stores run a function over their own rows | 16 KiB for each 250 ms of scanning. Routing already handles failovers and splits. | Chosen |

The store still does not know what a link is: `linkindex` registers a reducer by name. A store without it returns the rows, and the client reduces them. The argument has the suffix list, so stores cache it by hash.

65,536 buckets would make each result 1 MiB, so the first pass has 1,024. Later passes refine up to 100 differing buckets at once; before, they refined only the first. The state between steps is with the command, not with a gateway, which therefore may fail.

## Files

Files must be written by many commands, which must agree on boundaries while shards split and compact.

| Option | Outcome |
|---|---|
| Each command cuts the table itself | Wrong: they would leave gaps and overlaps. |
| A hash of the row | Every command makes the stores scan everything. Only the feed uses it, since a consumer's share must never change. |
| A plan file | Needs a shared disk, or a copy to each machine |
| The first command stores the plan in the cluster | Chosen |

A backup's pass over the notifications must end before its snapshot is allocated, so its partitions cannot be given a snapshot. Partition 0 makes that pass for all. A restore's progress belongs to the target cluster, not to the backup, so its receipts are imported cells, valid only at that import's timestamp.

Resuming an export or a backup needs `--resume`: doing so by default would return a snapshot from before the call.

## Measurements

`generate --seed 1502 --workload first-crawl --changes 60000` (2.69 million links), three local stores, `GOMAXPROCS=4`, no PGO. e5d6fb9 and the new code alternated three times on copies of one directory. The machine's load average rose from about 100 to 1,000 meanwhile, so wall times are not comparable between rounds and CPU times are inflated. `verify` passed on the source in every round, and after each restore by the new code.

| | µs of CPU per link in all processes, before | After | Seconds, before | After |
|---|---|---|---|---|
| `verify` | 8.2, 7.7, 8.8 | 1.6, 1.9, 1.7 | 8.1, 12.0, 27.9 | 0.9, 3.1, 1.8 |
| `export` | 8.5, 8.4, 9.3 | 4.9, 5.7, 6.7 | 9.6, 14.9, 50.6 | 3.2, 10.1, 46.8 |
| `backup` | 5.1, 5.3, 5.5 | 4.5, 5.1, 4.8 | 4.6, 6.3, 11.1 | 2.9, 9.7, 6.0 |
| `restore` | 9.8, 9.1, 14.5 | 12.2, 11.3, 8.8 | 8.2, 10.5, 53.9 | 6.6, 17.4, 12.2 |

The gateway's part of `verify` fell from 3.5 µs a link to 0.05. The stores' part fell from 4.5 to 1.5: one pass reads links and counts, a page is read once and not once per column, and nothing is allocated per cell. Those three were not measured apart. `backup` and `restore` do the same work per link as before; `restore` was worse in two rounds of three, for no known reason.

By extrapolation, 12 million links a second take about 20 store cores for `verify`, and 25 to 45 cores of gateways and commands for each of the others. Neither that nor freshness during a scan has been measured on separate machines.

With steps shortened to 20 ms and ingest running, one `verify --checkpoint` survived SIGKILL of itself, and then of the gateway and a store. Four concurrent partitions of a backup, restored concurrently into a cluster of another size, passed `verify --replicas` with the source's row counts.

## Left

- A Parquet file resumes only as a whole, since its segments cannot be concatenated.
- `verify --repair` scans in the stores, but corrects through one gateway and has no checkpoint.
- A partitioned restore compares totals only after loading, and does not match notifications with pages.
- A store yields cores to writes, but not to queries alone, and does not limit a scan's disk reads.
