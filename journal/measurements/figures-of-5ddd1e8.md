# The figures of 5ddd1e8

These are the pages on performance, scaling and capacity as that release published them. They predate conditional writes, aligned rounds, partitions and layouts. Their CPU figures leave out the collection that ran after the load, and in the peer run Cutwater collected nothing.

## Performance

Unless stated, figures are for three stores with three replicas and fsync, on one otherwise idle VM with 32 AMD EPYC cores, 128 GiB and one virtual disk. There were two kinds of such VM, A and B, and the same run costs every role about a third more CPU on B. The load generator shares the machine, and its CPU is not counted.

A range follows the median of three runs; a figure without one is a single run. Every run passed its checks, except the one that is named. `bench/suite.py` has the arguments of each run, and [benchmarking.md](../../docs/internals/benchmarking.md) the method.

### The crawl

10,000 changes and 1,000 queries a second, on A. `cutwater bench --rate 10000` runs for 60 s on 100,000 pages, and with `--sustained` for 3 minutes on 3 million.

| | 60 s | 3 million pages, two runs | Target |
|---|---|---|---|
| Changes per CPU-second | **1,628** (1,625 to 1,645) | **1,536 and 1,610** | 1,500 |
| Freshness p99 | 0.50 s (0.42 to 0.55) | **0.34 and 0.32 s** | 2 s |
| Freshness p99.9 | 0.58 s (0.51 to 0.93) | 0.39 and 0.38 s | |
| Count query p99 | 7.4 ms (7.3 to 7.5) | 6.9 and 6.5 ms | 10 ms |
| First 100 inlinks p99 | 8.1 ms (7.9 to 8.2) | 7.4 and 7.1 ms | 10 ms |
| CPU per change: stores, gateway, workers, coordinators | 433, 102, 57, 22 µs | 467, 104, 59, 21 and 445, 100, 56, 20 µs | |
| Disk writes and network per change | 40 KB, 22 KB | 37 KB, 23 KB | |
| Peak memory of all nodes | 6.3 GiB (6.2 to 7.0) | 6.7 and 6.1 GiB | |
| `verify` | 18 s (12 to 19) | 51 and 55 s for 159 million links | |

**A third run on 3 million pages failed:** no ingest succeeded for ten minutes after its preload. The likely cause is [a full disk](../decisions/storage-engine.md#two-runs-that-did-not-end), since a rerun of its seed, the second above, took 76 GB of the 81 that were free. The margin over 1,500 is also smaller than the difference between A and B.

Alternating with the 60 s runs, `3724e59` makes 219 changes per CPU-second (217 to 225), and cannot hold the rate. [The journal](../decisions/crawl-efficiency.md) has the profile.

### Freshness against load

`bench --rate R --duration 15s --preload 20000`, on B. Queries and idle nodes cost a fixed amount, so efficiency rises with the rate. The plot has the run with the median p99 at each rate.

![Freshness and changes per CPU-second against load](freshness-load.svg)

| Changes per second | Freshness p99 (target 2 s, and 0.5 s at a tenth of the peak) | Count query p99 (target 10 ms) | Changes per CPU-second |
|---|---|---|---|
| 987 | 0.25 s (0.24 to 0.26) | 4.8 ms (2.6 to 5.5) | 199 (163 to 240) |
| 2,969 | 0.32 s (0.31 to 0.35) | 3.9 ms (2.8 to 14) | 609 (564 to 734) |
| 9,807 | 0.43 s (0.38 to 0.47) | 5.2 ms (4.5 to 6.0) | 1,461 (1,358 to 1,683) |
| 19,545 | 0.68 s (0.68 to 0.73) | 7.2 ms (6.7 to 8.2) | 1,966 (1,833 to 2,140) |
| 29,418 | 1.6 s (0.94 to 1.8) | 18 ms (7.5 to 35): missed | 2,098 (2,002 to 2,441) |
| 32,991 of 40,000 | 6.5 s (4.7 to 8.9) | 107 ms (106 to 141) | 2,023 (1,972 to 2,243) |

### Other workloads

`bench --workload W --saturate --duration 15s`, with 20,000 preloaded pages and with ten times that (500 and 5,000 for `large-pages`). Each row is four alternating pairs on an 8-core VM of its own, so compare only within a row. The target is at most 30% more CPU a change. **The order of runs alone moves CPU by 11% or more on those VMs**, so only the misses of `hot-pages` and the saturated `mass-deletion` are certain.

| Workload | Changes per second | Per CPU-second | At ten times the data | CPU a change |
|---|---|---|---|---|
| `crawl` | 16,368 | 2,454 (1,850 to 3,313) | 2,217 (1,775 to 2,420) | +11% |
| `viral-target` | 14,137 | 2,194 (1,963 to 2,471) | 1,743 (1,405 to 2,100) | +26% |
| `hot-domain` | 14,751 | 2,237 (1,641 to 2,714) | 1,693 (1,512 to 1,720) | +32%: missed |
| `first-crawl` | 9,706 | 1,488 (966 to 2,058) | 1,584 (848 to 1,755) | −6% |
| `text-recrawl` | 18,764 | 3,102 (2,657 to 3,807) | 3,228 (2,811 to 3,640) | −4% |
| `giant-cluster` | 10,362 | 1,579 (1,390 to 1,793) | 1,357 (1,200 to 1,620) | +16% |
| `large-pages`, 821 link changes each | 236 | 47 (39 to 62) | 41 (39 to 46) | +15% |
| `hot-pages`, all acknowledged changes | 38,380 | 10,254 (8,232 to 13,179) | 6,235 (3,898 to 8,049) | +64%: missed |
| `mass-deletion` | 20,017 | 2,990 (1,961 to 3,741) | 1,540 (1,502 to 1,619) | +94%: missed |
| `mass-deletion --rate 10000 --duration 40s` | 9,929 | 1,855 (1,444 to 1,981) | 1,538 (1,355 to 2,065) | +21% |

In a saturated `mass-deletion` of the small index, 36% of the changes cancel in the backlog and are never indexed. On its VM, `viral-target` ran 3% below `crawl` (target 10%), with pairs from 22% below to 15% above.

With 12 GiB of data and the three stores capped at 2.5 GiB, page cache included, `bench --memory 512MiB --preload 780000 --rate 2000` on an 8-core VM held its rate at a p99 freshness of 0.31 s (0.29 to 0.34) and 539 changes per CPU-second (530 to 602). Without the cap it made 559 (549 to 609).

### Other scenarios

On B. `hot-counter`, `contended-cell`, `small-transactions` and `oracle` write no pages, and check their own answers.

| `cutwater bench …` | Result | Target |
|---|---|---|
| `hot-counter` | 39,917 transactions/s (39,917 to 39,924) of 40,000 offered, no abort, reads at p99 3.6 ms (2.7 to 9.9) | 40,000/s, reads at 10 ms |
| `hot-url --rate 10000` | Freshness p99 0.41 s (0.39 to 0.47); the hot count at p99 5.7 ms (5.0 to 6.6) | 10 ms |
| `hot-domain`, at that rate | 0.44 s (0.37 to 0.50); 8.9 ms (7.3 to 59) | 10 ms: missed once |
| `hot-cluster`, at that rate | 0.54 s (0.52 to 0.86); 7.4 ms (7.3 to 51) | 10 ms: missed once |
| `contended-cell` | 138 commits/s (117 to 235) with 1,000 clients, 93% of the peak (81 to 100) | 80% |
| `small-transactions` | 3,638 per CPU-second (2,808 to 4,189), or 2,365 with the client | 3,000: missed once |
| `oracle` | 10.2 million timestamps/s batched (9.7 to 11.3) | 10 million: missed once |
| | 397,096/s (394,630 to 397,735) of 400,000 offered by 1,000 clients, the leader at 0.49 cores, p99 107 ms (96 to 111) | Under 2 cores; 20 ms: missed |
| `queries` | 34,638 counts/s (20,747 to 35,869); 20,827 lists/s (15,850 to 21,518) | |
| `kill-store --rate 20000` | Commits resume after 1.4 s (0.1 to 4.1); freshness recovers after 5.5 s (1.9 to 9.1) | 3 s: missed once; 15 s |
| `kill-oracle --rate 20000` | 1.3 s (1.3 to 1.5); 4.5 s (3.7 to 5.8) | 3 s; 15 s |
| `burst --rate 60000 --duration 15s` | Drained 8.6 s later (8.5 to 11.5) | |
| `export` | 4.5 million links in 4.5 s (3.8 to 5.1); verified in 6.1 s (5.8 to 6.4) | |
| `many-inlinks --inlinks 10000000`, on 8-core VMs | The first page at p99 2.1 ms (2.0 to 2.8), and 3.0 ms (3.0 to 4.9) after the first 99% are deleted. **The first query after that takes 2.4 s** (1.8 to 2.8). | 10 ms |

The costs of [a change feed](../../docs/guides/change-feed.md) and of [TLS](../../docs/operations/security.md) are on their pages.

### Peers

`bench/peers/run.py --changes 300000`, on A, loads one file into an empty system as fast as it will go, without queries. It counts the loader's CPU and the background work that follows. [bench/peers/README.md](../../bench/peers/README.md) has each set-up, and what each peer does not provide.

![Changes per CPU-second and per second of each system](peers.svg)

| System | Copies | Changes per CPU-second | Changes per second |
|---|---|---|---|
| Cutwater | 3 | **2,613** (2,039 to 2,944) | 31,760 (24,366 to 35,996) |
| PostgreSQL 18, delta tables | 3 | 1,789 (1,743 to 1,871) | 25,480 (25,351 to 25,499) |
| Fluo 1.2, without fsync, first 30,000 changes | 1 | 105 | 634 |
| PostgreSQL 18, counters in place, in a separate run on B | 3 | 1,271 | 6,230 |
| Flink 2.3, without fsync, in a separate run on B | 1 | 1,676 | 16,231 |

Cutwater does 1.5 times PostgreSQL's work per CPU-second (1.14 to 1.57). **That misses the target of twice the best peer.** In the run with Fluo it did 25 times Fluo's, against a target of 20.

## Scaling

Cutwater sustains 50,000 changes a second on 32 stores, at a p99 freshness of 1.7 s. 400 stores with 1,000 workers hold that rate too, but **miss the 2 s target** with 3.8 s, at four times the CPU.

The machines are AMD EPYC VMs with 4 GiB a core, on an overlay network with a round trip of 2 to 3 ms. Its tunnels run on each machine's own cores and add about 70% to a store's CPU time, which the figures do not count. Processors and steal time vary between machines. Each figure is one run unless it has a range. "24 stores" are six-core machines, with ten 8-core machines for gateways, workers and load. Only the 32-store run is a [sustained rate](../../docs/internals/benchmarking.md#sustained-rates).

### 50,000 changes a second

`bench --rate 50000` from seven 8-core gateway machines, after a warm-up, with 1,000 queries a second and a GC retention of 60 s. Verify and the page checksum passed on each index, of 9 million pages, after the burst or the fault run that followed.

| | 32 stores | 400 stores |
|---|---|---|
| Store machines | 32 of 6 cores | 200 of 4 cores, with two stores each |
| Workers, and the most that were active | 120, 36 | 1,000, 33 |
| Preloaded pages, and duration | 3 million, 3 minutes | 1.5 million, 5 minutes |
| Changes per second, drain included | 49,790 | 49,634 |
| Freshness p50, p99 (target 2 s) | 0.79, **1.7 s** | 1.3, **3.8 s: missed** |
| Cores in use; changes per CPU-second (target 1,500: missed) | 60; 761 | 255; 193 |
| CPU per change: stores, workers, gateways | 1,074, 130, 99 µs | 4,772, 237, 147 µs |
| Messages and network per change | 2.6, 24 KB | 14.2, 25 KB |
| Count query p99 (target 10 ms: missed) | 37 ms | 35 ms |
| Shards | 171 | 1,341 |
| Redundant observer runs (target 0.1%) | 0.08% | 0.05% |

The busiest of the 32 stores used 2.1 cores. No smaller cluster was tried at this rate. On them, `burst --rate 100000 --duration 60s` drained 23 s after its end (target 120 s), with freshness up to 62 s.

Batches of different gateways conflict when they have the same page, which a burst on a small index makes common. A gateway then writes those pages apart, and halves a batch that conflicts again. With ten gateways, 16 four-core stores and 100,000 preloaded pages, `burst --rate 60000 --duration 10s` drained 16 s after its end.

### The curve

`bench --rate R --duration 60s` on 20,000 preloaded pages a store, after a warm-up, with 1,000 queries a second and a GC retention of 60 s. Each store has its own machine with two cores. Each load process shares a machine with its gateway. The 48-store index was checked after the [fault run](#faults) that followed; all checks passed.

![Rate, freshness, efficiency and messages at 3, 12 and 48 stores](scaling-curve.svg)

| Stores | 3 | 12 | 48 |
|---|---|---|---|
| Gateways; workers, and the most that were active | 1; 20, 2 | 2; 40, 5 | 4; 120, 13 |
| Changes per second | 3,579 | 7,943 | 23,566 |
| Per store, against the previous size (target 75%) | | 55% | 74% |
| Freshness p50, p99 (target 2 s) | 0.32, 0.70 s | 0.82, 1.8 s | 1.1, 3.0 s |
| Changes per CPU-second | 994 | 636 | 559 |
| CPU per change: stores, workers, gateways | 625, 94, 226 µs | 1,156, 163, 216 µs | 1,497, 136, 132 µs |
| Messages and network per change | 1.8, 23 KB | 3.6, 23 KB | 4.7, 24 KB |
| Count query p99 | 27 ms | 41 ms | 43 ms |

The curve and the 48-store figures below predate the present rules for load splits and conflicts. The rates were chosen, not searched for. Three stores had headroom, so the first step is below 55%. On 48 stores, p99 was 1.2 to 2.1 s in each second after the first 14.

### Faults

400 stores at 50,000 changes a second, `burst --duration 85s`. Each killed process restarts 0.5 s later. Verify and the page checksum passed, and no query failed; the slowest took 0.8 s. Stores resolved 18 locks by rollback and 16,625 by roll-forward, and at most 2.1% of observer runs were redundant.

![Rate, freshness, stable timestamps and resolved locks by second on 400 stores](fault-timeline-400.svg)

| Killed | At about | Highest p99 freshness | Back under 3 s after (target: 2 s after 15 s, missed) |
|---|---|---|---|
| 30 workers, of which 11 were active and served 368 stores | 2 s, while the load was resuming | 14 s | 17 s |
| A store | 24 s | 3.5 s | 4 s |
| The oracle's leader | 44 s | 8.7 s | 16 s |

48 stores at 20,000 changes a second. SIGKILL hits 30 of 120 workers, active ones first, at about 13 s, a store at 33 s and the oracle's leader at 51 s. Each restarts 0.5 s later. Verify and the page checksum passed, and no query failed.

![Rate, freshness, stable timestamps and resolved locks by second](fault-timeline.svg)

| Killed | Commits pause for | Highest p99 freshness | Changes scheduled this much later are under 2 s again |
|---|---|---|---|
| 30 workers: 6 rollbacks and about 370 roll-forwards, all within 5 s | | 5.0 s | 3 s |
| A store | 1 to 2 s | 2.7 s | 2 s |
| The oracle's leader | 1 to 2 s | 4.3 s | 3 s |

The peak of 6 s in the first seconds is not a fault. It is the load returning after a pause, in a run with 54 splits and 265 moves.

#### Workers

24 stores and 1,000 worker processes, at 20,000 changes a second. Each fault hit 30 workers at once, active ones first, and was repeated three times, 12 s apart. Verify and the page checksum passed after all of them, and no query failed.

| Fault | Result | Target |
|---|---|---|
| SIGKILL; 34 of the 90 were active | 15 rollbacks and 104 roll-forwards. No lock held a shard's stable timestamp back by more than 2.3 s, and the slowest count query of the run took 233 ms. Freshness p99 peaked at 3.3 to 5.0 s, and was under 2 s again within 4 s. | Resolved within 5 s; no query waits |
| SIGSTOP for 5 s; 29 of the 90 were active | 6 rollbacks and 104 roll-forwards, within 2.2 s. Freshness p99 peaked at 3.1 to 3.6 s. | The same |
| 50 random workers killed every 10 s, for 50 s, with 48 splits | 0.68% of observer runs were redundant. 3 of the 250 were active. With the two faults above, which aim at active workers, it was 2.7%. | 2% |

`bench kill-committing`, `pause-committing` and `churn` inject these faults [on one machine](../../bench/README.md#through-the-pipeline).

#### The oracle's leader

24 stores under the saturating `small-transactions` load [below](#other-loads). In both runs every balance was exact, and every transaction started above the commits that its process had seen return.

| The leader is | Longest pause of commits (target 3 s) | Transactions a second over the 15 s |
|---|---|---|
| Killed | 1.2 s | 174,994 |
| Cut off from every other machine | 1.6 s | 159,707 |

### Idle shards

20,010 empty shards on 400 stores, with 25 stores on each of 16 four-core machines, in eight failure domains, and `--dead-store-timeout 20s`. CPU is from `/proc`, over 15 s. A store takes 3.3% of a core on average (target 5%) and the busiest 15%. The coordinators' leader takes 0.30 cores (target 1).

| SIGKILL for | Every shard serves after | New Raft terms | Replicas moved |
|---|---|---|---|
| All stores and coordinators, which restart | 7.3 s | 1.2 a shard | None |
| One store of 150 replicas, for good | 1.7 s | 105 | About 170, after the timeout |
| A failure domain of 50 stores and 7,500 replicas, for good | 4.6 s | 5,100, and as many during the repair | About 7,600, within 14 s after the timeout |

The coordinators together took at most 1.6 cores during these faults, while their status was read every 3 s.

### Other loads

The load comes from ten processes unless stated, and `--clients` is for each.

| Load | Stores | Result | Target |
|---|---|---|---|
| `small-transactions --saturate --clients 2500 --preload 1000000 --duration 15s` | 24 | 211,703/s at p99 538 ms; 3,171 per CPU-second | 200,000/s; 3,000 |
| `hot-counter --rate 105000 --clients 1500 --duration 12s`, six processes | 3 of 8 cores | 100,100 transactions/s (94,000 to 101,400 in three runs), exact, with no abort; reads at p99 11 ms (9.6 to 15) | 100,000/s, with no margin; reads at 10 ms: missed |
| `queries --clients 200 --duration 24s`, on 1.3 million pages | 24 | 200,906 counts/s at p99 39 ms; 74,616 lists/s at 101 ms | 100,000/s: missed for lists |
| `hot-url --rate 40000 --duration 25s`, after a warm-up | 24 | 39,071 changes/s at p99 freshness 1.2 s, with an exact count read at p99 18 ms. Every page links to the URL, but only the 40% of changes that add or delete a page alter its count. | 40,000 link changes/s at 2 s: shown for 16,000 |
| `hot-domain --rate 5000` | 12 of 2 cores | 4,951 changes/s in one domain at p99 freshness 0.69 s, with an exact total | 40,000 link changes/s at 2 s, about 2,000 changes/s |
| `oracle --rate 400000 --clients 100 --duration 21s` | 24 | 399,200/s at p50 12 ms and p99 31 ms, with the leader at 0.6 cores. A request that goes straight to the leader has a p99 of 8 ms on this network. | 400,000/s under 2 cores; 20 ms: missed |

On stores of four and six cores, one counter took 70,000 to 83,000 transactions a second. The journal has the limits of [the counter](../decisions/small-transactions.md#one-counter-on-separate-machines) and [the oracle](../decisions/timestamp-relays.md#where-the-latency-comes-from).

## Capacity

### Measured costs

| Cost | Value | Source |
|---|---|---|
| Disk per live page of 46 links, one replica | 9.3 KB | `du` of a store's `data/` after `bench export --preload 150000 --data-dir D` |
| CPU per change: stores, workers, gateways | 1,070, 130, 100 µs on 32 stores; 4,770, 240, 150 µs on 400 | 50,000 changes a second, without the network's own CPU |
| Network per change | 24 KB between nodes, and 5.5 KB of input | The same runs |
| Disk writes per change, three replicas | 39 and 42 KB | 24 stores at 40,000 and 20,000 changes a second, moves included |
| Initial load without live traffic | 56,000 pages a second, from an empty cluster | The preload of 3 million pages on 32 stores |
| `verify` | 0.9 million links a second on 32 stores; 0.5 million on 400 | 350 million links through one 8-core gateway, beside the page checksum |

Synthetic text [compresses less](../../docs/internals/benchmarking.md#the-synthetic-crawl) than a real crawl, so real pages probably take less disk.

### Initial load beside live traffic, measured

Ten machines each ran `cutwater ingest DIRECTORY --checkpoint FILE --priority bulk` on 20 files of 10,000 new pages, through a gateway of their own, into 24 stores. Meanwhile `bench --workload first-crawl --rate 5000` sent live pages. Every `ingest` was killed after 22 s. Four resumed at once, and the other six later. Verify and the page checksum passed on the 2.8 million pages.

| Loading machines | Bulk pages a second | Live freshness p99 (target 2 s) |
|---|---|---|
| None | | 0.46 s |
| Ten, for the first 22 s, while shards split | 24,000 | 1.6 s for this row and the next; 2.1 s in the worst second |
| Four, resumed, for 19 s | 31,000 | |
| Six, resumed, for 25 s | 35,000 | 1.5 s |

Resuming sent 76,000 pages again, which changed nothing. In the last row a new page cost 1.8 ms of CPU in all, 73 KB of disk writes and 34 KB of network.
