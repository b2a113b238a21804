# Where the time goes

One run of 1ab17612, which passed `verify` and the checksum of the pages. No code was changed for speed.

**This is not the full size.** No cluster was available, so 12 stores, 6 workers, 3 coordinators, a gateway and the load generator shared one VM with 32 Xeon cores and one disk. A store process stands for a machine, and the network is loopback. The index had 1 million pages at the start, against 6 billion, and was read from the page cache.

The job is one minute of the design load, 3 million changes, offered at twice the design rate beside 1,000 queries a second:

```sh
bench/time_breakdown.py --data-dir D --output time-breakdown.json \
  --cluster-flags '--stores 12 --workers 6 --gc-retention 15s' \
  --bench-flags '--rate 100000 --duration 30s --preload 1000000 --seed 5303'
```

## The table

**Every view was complete after 59.4 s. The limit is 6.7 s, or a ninth of that.** The phases overlap, so each time counts from the first change. Samples are 0.5 to 1 s apart.

| Phase | Stores with work | Half had ended | 90% | Last | Tail | Why the last were last |
|---|---|---|---|---|---|---|
| Commit the pages | 10 | 57.6 s | 57.6 s | 57.6 s | 0 | Each gets pages until the stream ends. |
| Update the four views | 10 | 57.6 s | 58.6 s | 58.6 s | 0 | They waited for the last commits. |
| Update the ranking views | 1 | 59.4 s | 59.4 s | 59.4 s | 0 | It waited for the four views. One store led the whole queue. |
| Collect garbage | 12 | 85.2 s | 90.9 s | 90.9 s | 0 | The 15 s of retention, and more work: the last three wrote 5.7 to 6.3 GB, and the first five 3.8 to 4.1 GB. Three more wrote 6 GB, but ended at 86 s. |

With so few stores, 90% is the last but one. A tail of 0 says little about 400 machines.

| Use of the 32 cores until 58.6 s | Core-seconds | Share |
|---|---|---|
| Nodes, computing | 1,106 | 59% |
| Nodes, sending and receiving | 118 | 6% |
| Nodes, in calls on files | 53 | 3% |
| Load generator | 232 | 12% |
| Interrupts, sampling and other processes | 78 | 4% |
| Idle while a thread waits for the disk | 59 | 3% |
| Idle otherwise | 220 | 12% |

| Waits | Measured |
|---|---|
| For a core | 63 threads of the nodes on average, 42 of them in the stores |
| For the log's fsync | One was pending in a store for 43% of the time, and in a coordinator for 38%. |
| Ingest requests in the gateway | 63% for the commit of their pages, and 31% for admission |
| Transactions of the workers | 36% for their locks, and 29% for reads |

| Single requests | This run: p50 | p99 | At 25,000 a second: p50 | p99 |
|---|---|---|---|---|
| A change, until queries show it | 13 s | 30 s | 0.52 s | 1.1 s |
| Lag of the ranking views | 4.2 s | 6.3 s | 1.5 s | 2.5 s |
| `count` | 33 ms | 487 ms | 3.3 ms | 50 ms |
| First 100 `inlinks` | 35 ms | 495 ms | 3.7 ms | 52 ms |

The first row includes the wait behind the overload. The right columns are one run of `cutwater bench --stores 12 --workers 6 --rate 25000 --duration 40s --preload 300000 --seed 5304`.

## Method

Cores and waits for a core are from `/proc/stat` and `schedstat`, and phases and fsyncs from the nodes' metrics. The nodes' CPU is divided by the stacks of their CPU profiles. The shares of requests and transactions are from about 11 goroutine profiles of each node. [The result file](../../bench/results/time-breakdown.json) has each store's figures.

The limit is the greater of these two bounds. Each unit cost is the best of three runs on this machine. The bounds omit sorting, compression, reads, queries and the load generator, so no real system reaches them.

| Resource | Least work for one change | For the job |
|---|---|---|
| Disk | 5.3 KB, the three compressed copies that the stores flushed, written once. Four `dd` with `fdatasync` wrote 2.4 GB of zeros a second. | **6.7 s** |
| CPU | 29.5 µs: `BenchmarkParseAndEncode` 12.5, `BenchmarkDiff` 5.0, loopback 9.7, and the disk writes 2.3 | 2.8 s on 32 cores |

Loopback costs 0.46 ns a byte. A change moves 21 KB: its line of 5.6 KB once, its page of 2.5 KB to three replicas and a worker, and 1.8 KB of changed links to three replicas.

## What stands in the way

The machine is busy, so the work for each change must fall. The nodes use 426 µs until the views are complete, and the stores 69% of that.

| Part of the stores' CPU | Share |
|---|---|
| Reads of the engine | 30%, including 12% to compare a new page with the stored one |
| Flushes | 18% |
| Applying the log | 12% |
| Sending and receiving | 9% |

The disk is the next bound: the nodes write 20 KB for each change, which takes 25 s at the rate above.

Placement would matter first on separate machines. Two stores led no pages, and the others committed 121,000 to 472,000 each. Shared cores hide that here.
