# One-machine figures of 997f42e and 69d6892

These figures are for three stores with three replicas and fsync, on one VM with 32 AMD EPYC cores and one virtual disk. [scaling.md](earlier-scaling.md) has those for separate machines. The load generator shares the machine, and its CPU is not counted. The collection that a run causes is counted, and so is the idle time of waiting for it.

A range follows the median of three runs, and every run passed its checks. [bench/results](../../bench/results) has the files of the crawls and the peers, and [benchmarking.md](../../docs/internals/benchmarking.md) the method.

## 69d6892

`cutwater bench --rate 10000 --duration 40s --gc-retention 10s --seed 3111`, in alternating runs of e3957db and 69d6892, on a host with other tenants. That is too short and too small to count as [sustained](../../docs/internals/benchmarking.md#sustained-rates). The targets are for the first column.

| | `--ranking-views=false` | Default | e3957db | Target |
|---|---|---|---|---|
| Changes per CPU-second | **2,505** (2,256 to 3,057) | 2,125 (1,855 to 2,161) | 1,717 (1,645 to 1,768) | Twice e3957db: **missed** |
| CPU per change: stores, gateway, workers, coordinators | 273, 57, 44, 23 µs | 326, 57, 66, 24 µs | 438, 86, 49, 18 µs | |
| Freshness p99 | 0.53 s (0.49 to 0.74) | 0.54 s (0.52 to 0.65) | 0.58 s (0.56 to 0.63) | 0.75 s |
| Count and first 100 inlinks, p99 | 10.6 and 10.9 ms | 9.9 and 10.6 ms | 9.9 and 10.3 ms | 10 ms: missed |
| Settled disk per live page and replica | **2.1 KB** | 2.3 KB (2.3 to 2.4) | Not reported | 2.4 KB |
| Its peak | **2.9 KB** (2.9 to 3.0) | 3.4 KB (3.3 to 3.5) | 8.8 KB (8.7 to 9.0) | 3.3 KB |
| Disk writes and network per change | 16.2 and 17.8 KB | 19.1 and 21.0 KB | 36.5 and 21.7 KB | 18 and 20 KB |

The [ranking views](../../docs/concepts/views.md#ranking-views) add 18% to the median CPU, but 4 to 65% in single pairs, and 7% to the settled disk (target 20% each). Their p99 lag is 2.1 s. `features` has a p99 of 16 ms, and `top` 24 ms (target 10 ms).

`cutwater bench small-transactions --duration 6s --gc-retention 5s --seed 3112` gives 5,725 (4,866 to 6,311) transactions per CPU-second, against 5,736 (5,726 to 6,669) for e3957db and a target of 8,000.

One run of `cutwater bench --stores 24 --rate 10000 --duration 30s --seed 3113 --ranking-views=false` gave 1,458 changes per CPU-second (target 2,350), at a p99 of 0.61 s.

After a step from idle to 10,000 changes a second, over links with 40 ms of delay, p99 freshness peaks at 1.65 s (1.60 to 1.73). That is three runs of 5eeba10 with `cutwater bench step --link-delay 40ms --node-cores 4 --workers 8 --duration 12s --preload 30000 --query-rate 100 --gc-retention 10s --seed 1131`.

The figures below were published with 997f42e, and have not been measured again.

## The crawl

`cutwater bench --rate 10000` sends 10,000 changes and 1,000 queries a second for 60 s, to 100,000 preloaded pages. That is too short and too small to count as [sustained](../../docs/internals/benchmarking.md#sustained-rates). The runs alternated with those of 5ddd1e8. The worst run of each shared its host with other work.

| | 997f42e | 5ddd1e8 | Target |
|---|---|---|---|
| Changes per CPU-second | **2,061** (1,653 to 2,242) | 1,451 (1,421 to 1,552) | 2,500: missed |
| Freshness p99 | **0.39 s** (0.33 to 0.60) | 0.51 s (0.43 to 1.03) | 0.5 s: missed once |
| Count query p99 | 8.2 ms (7.4 to 15.6) | 8.7 ms (7.9 to 13.3) | 10 ms: missed once |
| First 100 inlinks p99 | 8.7 ms (7.9 to 16.5) | 9.2 ms (8.4 to 14.3) | 10 ms: missed once |
| CPU per change: stores, gateway, workers, coordinators | 358, 73, 41, 13 µs | 499, 103, 59, 25 µs | |
| Disk writes per change | 37 KB | 46 KB | |
| Peak disk per live page and replica, beyond the log and one retention period | 7.8 KB (7.8 to 8.0) | | 6 KB: missed |
| `verify` | 1.3 s (1.2 to 1.5) | 12 s (7.8 to 16) | |

On 24 stores with 500,000 preloaded pages, that peak of disk use is 6.4 KB (6.2 to 6.5).

## Peers

`bench/peers/run.py --changes 300000` loads one file into an empty system as fast as it will go, without queries. It counts the loader's CPU and the background work that follows. Each system keeps three copies. [bench/peers/README.md](../../bench/peers/README.md) has each set-up, and what each peer does not provide.

| System | Changes per transaction | Changes per CPU-second | Changes per second |
|---|---|---|---|
| Cutwater | | **2,431** (1,925 to 2,586) | 39,053 (25,321 to 42,083) |
| PostgreSQL, counters in place | 10,000 | 3,435 (3,197 to 3,455) | 21,157 (20,143 to 21,238) |
| PostgreSQL, delta tables | 10,000 | 2,843 (2,668 to 3,297) | 27,592 (26,780 to 31,554) |
| PostgreSQL, delta tables | 2,000 | 1,953 (1,738 to 2,130) | 28,270 (24,408 to 28,292) |

Cutwater does 0.71 times the best PostgreSQL's work per CPU-second, at 1.4 times the highest PostgreSQL rate. **That misses the target of twice the best peer.** With 10,000 changes in a transaction, each of PostgreSQL's 32 connections commits about once, so it skips nearly every superseded version.

## Not measured on 69d6892

The sustained run on 3 million pages, the other workloads at one and ten times the data, the transaction and oracle scenarios, Flink and Fluo. [The journal](figures-of-5ddd1e8.md) has their figures for 5ddd1e8.
