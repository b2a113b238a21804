# Flow control on 24 and 96 machines

## Question

Do the bound on work in flight, admission and placement make the throughput follow the number of stores, and what limits it next? One machine cannot tell: it holds at most twelve CPU-bound stores, and the cost of a transaction grows with the stores that it touches.

## Method

96 two-core stores in three zones, six four-core coordinators, 16 eight-core gateways with the load processes, and 48 workers on eight eight-core machines. All are AMD EPYC VMs on an overlay network with a round trip of 2 ms, whose tunnels use their cores. Single VMs lost up to half of their time to other tenants.

```sh
cutwater bench overload --preload 3000000 --preload-method presplit --rate 50000 --duration 40s --gc-retention 30s
```

The index is warm, and ends with 6 to 14 million pages. The steps are too short to count as sustained. Every figure is one run, and each run passed `verify` and the page checksum. The result files are `bench/results/overload-96.*` and `saturate-*`. For v0.5.0, the load processes were those of 7b529f16 with its protocol version.

## Results

| Build | Highest rate with p99 2 s | Highest indexed rate | At twice the first: indexed, accepted p99, ranking lag |
|---|---|---|---|
| v0.5.0 | Under 50,000, at which p99 was 4.8 s | Not reached | Not reached |
| 04891b84: bounded work in flight, no slow marks for CPU, paced flushes; steps of 30 s | 91,855 | 143,350 | 143,350, 18.6 s, 47 s |
| b21dec5d: also the first admission and placement; from 75,000 | 75,000 | 109,755 | 109,755, 3.5 s, 19 s |
| **9635b996:** their corrections, and a faster busy ranking bucket | **112,500** | **170,828** | 142,046, 3.9 s, 20 s |

The first and the last row had the same machines, one after the other. The others had different ones. The run of v0.5.0 does not measure its capacity: it had spikes of 2 to 4 s at most rates down to 5,375 a second, with the stores 25% busy, so the search descended. Their cause was not isolated. Earlier runs of v0.5.0 on such a cluster, with 1 and 60 million pages, peaked at 58,000 and 74,000 a second.

`bench crawl --saturate --preload 1000000 --duration 40s` then ran on three parts of those machines at once. Its rate includes the drain of the ranking views.

| Stores | Build | Changes a second | Accepted p99 | Ranking lag p99 | Redundant runs |
|---|---|---|---|---|---|
| 24 | v0.5.0 | 48,869 | 12.3 s | 33 s | 2.5% |
| 24 | 9635b996 | 60,427 | 4.0 s | 14 s | 0.3% |
| 48 | 9635b996 | 83,388 | 4.3 s | 13 s | 0.02% |

The first doubling gives 1.4 times, against a target of 1.8. The overload of 96 stores is 1.7 times that of 48, by another scenario. v0.5.0 did not collapse on 24 stores here, as it once had to 9,733 a second.

## What the second run showed

- The presplit left nearly all of table `cm` in one shard of 1.2 GB, in the first run too. Its split under load stopped all indexing for 7 s, since the followers flushed it while they applied the split.
- Admission took that stall for a fall of the capacity, and needed 25 s to recover. It also held the preload at a third of the capacity.
- The reads of `verify` counted as load, and caused a new layout of the whole cluster.
- The busiest ranking bucket fell behind from 140,000 changes a second on, so the limit on the ranking lag set the rate.

[Placement](../decisions/placement-by-capacity.md), [admission](../decisions/admission-by-drain-rate.md) and [work in flight](../decisions/work-in-flight.md) have the corrections.

## Where the time goes

The limit is about 690,000 changes a second: 173 free cores, at 114 µs of store CPU and 15 KB through the tunnels at 9 ns a byte. At its peak, 9635b996 reaches a quarter of that. A change costs the stores 372 µs and their tunnels and kernels 258, and they are idle for 38% of the time. The phases are sampled every 3 s, and end together, since every transaction waits for all stores.

## Before: v0.5.0

### 50,000 changes a second offered, 46 s with the drain

The stores indexed 48,998 changes a second after the warm-up.

| Role | Machines | The role | Other processes and the kernel | Disk wait | Other tenants | Idle | Busy: least, median, most | The role, µs a change | Others, µs | KB sent a change | Packets a change |
|---|---|---|---|---|---|---|---|---|---|---|---|
| store | 96 | 13% | 12% | 0% | 4% | 70% | 13%, 28%, 61% | 528 | 472 | 11.5 | 2.89 |
| worker | 8 | 9% | 4% | 0% | 3% | 83% | 9%, 14%, 36% | 113 | 59 | 2.2 | 0.57 |
| gateway | 16 | 3% | 5% | 0% | 4% | 87% | 6%, 9%, 48% | 79 | 138 | 2.9 | 0.68 |
| coordinator | 6 | 4% | 5% | 1% | 8% | 82% | 5%, 7%, 69% | 21 | 24 | 0.1 | 0.15 |

| Phase | Stores | Half had ended | 90% | Last | Work of the last, over the median | Of the busiest |
|---|---|---|---|---|---|---|
| commit | 83 | 42 s | 42 s | 42 s | 0.8 | 2.5 |
| index | 83 | 42 s | 45 s | 45 s | 0.8 | 2.5 |
| rank | 15 | 45 s | 45 s | 45 s | 1.0 | 2.0 |
| compact | 96 | 45 s | 48 s | 48 s | 1.1 | 2.1 |

## After: 9635b996

### 112,500 changes a second offered, 44 s with the drain

The stores indexed 112,314 changes a second after the warm-up.

| Role | Machines | The role | Other processes and the kernel | Disk wait | Other tenants | Idle | Busy: least, median, most | The role, µs a change | Others, µs | KB sent a change | Packets a change |
|---|---|---|---|---|---|---|---|---|---|---|---|
| store | 96 | 22% | 17% | 1% | 7% | 54% | 32%, 45%, 74% | 370 | 297 | 13.9 | 1.64 |
| worker | 8 | 16% | 8% | 0% | 5% | 71% | 7%, 29%, 48% | 90 | 46 | 2.2 | 0.37 |
| gateway | 16 | 4% | 9% | 0% | 4% | 83% | 10%, 14%, 43% | 47 | 100 | 2.7 | 0.36 |
| coordinator | 6 | 6% | 9% | 1% | 13% | 71% | 7%, 22%, 63% | 13 | 19 | 0.0 | 0.11 |

| Phase | Stores | Half had ended | 90% | Last | Work of the last, over the median | Of the busiest |
|---|---|---|---|---|---|---|
| commit | 84 | 43 s | 43 s | 43 s | 1.2 | 2.3 |
| index | 84 | 43 s | 43 s | 43 s | 1.2 | 2.3 |
| rank | 39 | 43 s | 43 s | 46 s | 0.6 | 2.9 |
| compact | 96 | 46 s | 46 s | 46 s | 1.0 | 1.5 |

### 168,750 changes a second offered, 44 s with the drain

The stores indexed 168,318 changes a second after the warm-up.

| Role | Machines | The role | Other processes and the kernel | Disk wait | Other tenants | Idle | Busy: least, median, most | The role, µs a change | Others, µs | KB sent a change | Packets a change |
|---|---|---|---|---|---|---|---|---|---|---|---|
| store | 96 | 33% | 23% | 1% | 6% | 38% | 48%, 61%, 87% | 372 | 258 | 15.1 | 1.46 |
| worker | 8 | 24% | 12% | 0% | 6% | 58% | 28%, 41%, 62% | 90 | 45 | 2.2 | 0.35 |
| gateway | 16 | 6% | 12% | 0% | 5% | 78% | 14%, 21%, 37% | 43 | 91 | 2.8 | 0.30 |
| coordinator | 6 | 6% | 10% | 1% | 10% | 72% | 8%, 20%, 54% | 9 | 14 | 0.0 | 0.08 |

| Phase | Stores | Half had ended | 90% | Last | Work of the last, over the median | Of the busiest |
|---|---|---|---|---|---|---|
| commit | 89 | 43 s | 43 s | 43 s | 0.8 | 2.1 |
| index | 89 | 43 s | 43 s | 43 s | 0.8 | 2.1 |
| rank | 41 | 43 s | 46 s | 46 s | 1.0 | 2.4 |
| compact | 96 | 46 s | 46 s | 46 s | 1.1 | 1.4 |

### 225,000 changes a second offered, 55 s with the drain

The stores indexed 146,107 changes a second after the warm-up.

| Role | Machines | The role | Other processes and the kernel | Disk wait | Other tenants | Idle | Busy: least, median, most | The role, µs a change | Others, µs | KB sent a change | Packets a change |
|---|---|---|---|---|---|---|---|---|---|---|---|
| store | 96 | 33% | 22% | 1% | 5% | 39% | 34%, 60%, 82% | 431 | 292 | 16.0 | 1.69 |
| worker | 8 | 22% | 11% | 0% | 7% | 59% | 26%, 38%, 64% | 97 | 49 | 2.2 | 0.41 |
| gateway | 16 | 6% | 11% | 0% | 2% | 81% | 14%, 19%, 25% | 51 | 96 | 2.7 | 0.33 |
| coordinator | 6 | 6% | 9% | 1% | 4% | 79% | 7%, 16%, 45% | 10 | 15 | 0.0 | 0.11 |

| Phase | Stores | Half had ended | 90% | Last | Work of the last, over the median | Of the busiest |
|---|---|---|---|---|---|---|
| commit | 92 | 55 s | 55 s | 55 s | 1.0 | 2.5 |
| index | 92 | 55 s | 55 s | 55 s | 1.0 | 2.5 |
| rank | 45 | 55 s | 55 s | 55 s | 0.0 | 4.8 |
| compact | 96 | 55 s | 55 s | 55 s | 1.0 | 1.4 |

## What stands in the way

1. **The ranking stage.** At 225,000 offered, the four views took 200,000 to 260,000 a second for 15 s. The ranking lag then passed 10 s, on a store with 4.8 times the median ranking work. A bucket is serial, so this needs more buckets and stripes.
2. **The limit on the ranking lag overreacts.** It then cut the rate to 16,000 to 24,000 a second for 6 s. The mean was 83% of the peak, against a target of 90%, and the accepted p99 3.9 s, against 3.
3. **Corrections of the layout cost freshness.** The step at 137,783 had a p99 of 2.9 s. Its worst seconds had 60 splits and moves, and those of the step at 168,750 had 70.
4. **The busiest store.** At the peak the median store is 61% busy, and the busiest 87%. Other tenants take up to half of a machine, and change within a minute, which no layout follows.
5. **The cost of a change.** Even at 85% on every store, 630 µs allow about 260,000 a second. In a profile of 04891b84, flushes were 23% of a store's own CPU, reads 14%, applying 11% and the log 7%. The stores send 15 KB a change, of which 5 are shipped files and about 6 the log. At these tunnels' cost, compressing pages at the gateway would pay, unlike on one machine.

Building files on the least busy replica was not tried.
