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

## Two million pages

`bench/whole_index.py` with 94 million links on one store, all processes on eight cores of a busy machine, without PGO. Each figure is one run. The exports wrote one partition of four. The live load was 3,000 changes a second.

| | Seconds | µs of CPU a link: stores; gateway and command | Seconds beside the live load | Worst freshness then |
|---|---|---|---|---|
| `verify` | 24 | 1.3; 0.02 | 63 | 0.58 s |
| `export`, JSON Lines | 24 | 2.5; 2.1 | Under 57 | 2.0 s |
| `export`, Parquet | 25 | 2.4; 2.8 | 58 | 3.6 s |
| `backup` | 48 | 1.1; 1.7 | 67 | 0.63 s |
| An increment after 100,000 changes | 8.6 | 0.35; 0.11 | | |
| `restore`, one replica | 78 | 3.0; 1.2 | | |

The live figures of the exports are the greatest samples in the log of a run that wrote no result file. There the gateway's encoders share their cores with the store.

On 30 separate stores with 450 million links, each with a gateway and a command, `verify` did 28 million links a second, `backup` 13, a Parquet `export` 7.8 and `restore` 4.8. The fastest partition of the last two took a third as long as the slowest. The source's layout was uneven at the time.

**A restore that waits for its placement** was built and removed. After splitting, it waited until no shard moved. On 12 local stores with 600,000 pages it took 58 s against 48, and sent 7% less. The nearly empty shards spread within 5 s either way, and the fullest store had about twice the bytes of the emptiest in both. A real presplit needs a sample of all partitions in each manifest.

## Left

- `export`, `backup` and `restore` miss 20 million links a second on 30 stores. By their CPU, each needs 60 to 150 cores. A partition has one contiguous range, so it uses few stores and connections, and its rows are not compressed between store and gateway.
- The export of clusters reads one page for each member, at random: a third of the stores' CPU.
- Partition 1 of a whole backup checks all files before any is restored. A partitioned backup has no such step.
- A Parquet file resumes only as a whole, since its segments cannot be concatenated.
- `verify --repair` scans in the stores, but corrects through one gateway and has no checkpoint.
- A partitioned restore compares totals only after loading, and does not match notifications with pages.
- A store yields cores to writes, but not to queries alone, and does not limit a scan's disk reads.
