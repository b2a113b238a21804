# Scaling figures of 997f42e, 37fc0d0 and 15accc3

30 stores hold 50,000 changes a second at a p99 freshness of about 1.2 s, and 400 stores at 2 to 3 s. Both miss 2 s during failures. **No run has lasted an hour, or had data far above memory.**

The machines are AMD EPYC VMs with 4 GiB a core, on an overlay network with a round trip of 2 to 3 ms. Its tunnels run on each machine's own cores, and the figures do not count them. Processors and steal time vary between machines. Each run has 1,000 queries a second and a GC retention of 15 or 30 s, counts its collection, and passed `verify` and the page checksum. None is long enough to be a [sustained rate](../../docs/internals/benchmarking.md#sustained-rates). A range follows a median of three; any other figure is one run. [bench/results](../../bench/results) has the files.

## 30 stores

15accc3, with `bench burst --preload 3000000 --preload-method initial-load --rate 50000 --duration 200s`. It had four-core stores in three zones, six coordinators, four gateways and 48 workers, with the ranking views. Steal time was up to 27%. The zone of the oracle's leader was killed for 107 s.

| | Result | Target |
|---|---|---|
| Changes per CPU-second, outage included | 1,608 | 2,500: missed |
| p99 freshness by second: steady | 0.9 to 1.5 s | 1.2 s |
| From idle | 4.6 s, and over 2 s for 5 s | 2 s: missed |
| After the kill | 6.0 s; under 3 s after 5 s, and under 2 s after 14 s | 10 s: missed |
| Later in the outage; after the return | 0.9 to 2.7 s; at most 3.3 s | 2 s: missed |
| Ranking lag p50, p99 | 4.2, 15 s | 3 s: missed |
| Disk per page and replica: settled, peak | 2.7, 3.7 KB | |
| Initial load | 58 s, or 52,000 pages/s; 83 s with the ranking stage | 120,000/s: missed |

## 400 stores

37fc0d0, with `bench burst --preload 3000000 --rate 50000 --duration 180s`. It had four stores with `--memory 3GiB` on each of 100 four-core machines, six gateways and 1,008 workers. No query failed. It did 393 changes per CPU-second (target 1,200), with 7.7 messages a change. [The journal](separate-machines.md) has the causes.

| Event | Highest p99 freshness | Under 3 s again after |
|---|---|---|
| None | 1.8 to 3.4 s (target 1.5) | |
| Each of two layouts | 37 and 19 s | 34 s; not before the next fault |
| 30 workers killed | 7.8 s | 6 s |
| The oracle's leader killed, during a layout | 15 s | 16 s |
| A zone killed for 35 s | 17 s | 12 s after its return |

## 24 stores

This and the next two sections have the figures of 997f42e.

`bench --preload 500000 --rate 20000 --duration 45s`, on four-core stores, with two gateways and eight workers. Each repeat continues the index. With `--split-bytes 2MiB` it has the partitions of 500 million pages; those runs had other machines. 5ddd1e8 ran on the same machines as the row above it.

| | Changes per CPU-second | Freshness p99 | Shards | Messages per change | Count query p99 |
|---|---|---|---|---|---|
| Target | 1,200; with 2 MiB, within 20% | 1 s | | | |
| Default | **991** (939 to 1,066): missed | **0.95 s** (0.90 to 0.96) | 80 | 0.95 | 23 ms (19 to 25) |
| 5ddd1e8 | 653 (585 to 686) | 2.1 s (0.88 to 4.1) | 79 to 125 | 2.6 | 18 ms (17 to 26) |
| 2 MiB | **919** (914 to 1,070) | **1.13 s** (1.01 to 1.24): missed | 86 | 1.0 | 19 ms (18 to 23) |
| 5ddd1e8, which held 8,774 a second | 154 | 49 s | 7,691 | 22.4 | 64 ms |

By default a change costs the stores 841 µs, the workers 65, the gateways 93 and the coordinators 17. The preload of the empty cluster took 29 s, against 17 s for 5ddd1e8.

## 100 stores

`bench --preload 3000000 --rate 50000 --duration 90s`, with `--split-bytes 8MiB`, two stores on each of 50 four-core machines, six gateways and 252 workers. The targets are those for 400 stores.

| | Result | Target |
|---|---|---|
| Changes per CPU-second | 867 | 600 |
| Freshness p50, p99 | 1.0, 1.56 s | 1.5 s: missed |
| Count query p99 | 22 ms | 20 ms: missed |
| Messages and network per change | 1.5, 22 KB | 4 |
| CPU per change: stores, workers, gateways, coordinators | 937, 106, 96, 14 µs | |
| Disk writes per change | 44 KB | |
| Shards; active workers | At most 344; 16 | |
| The preload, from an empty cluster | 52,000 pages/s | 150,000: missed |
| `verify` of 197 million links, without load | 3.5 s, or 56 million links/s | 12 million |
| `export --partition I/6` of 45 million links as JSON Lines, on six 8-core machines without load | 11.8 s, or 3.8 million links/s | 12 million: missed |
| `bench hot-count --rate 40000 --preload 1000000 --duration 30s`, in which every change alters one URL's count | Freshness p99 1.49 s; the count exact, and read at p99 15 ms | 2 s |

The last two rows had a new cluster with the default `--split-bytes`.

## Faults

The 100 stores at 50,000 changes a second, with `burst --duration 110s`. A killed process restarts 0.5 s later. No query failed. The target for the last column is 5 s.

![Rate, freshness, stable timestamps and resolved locks by second on 100 stores](fault-timeline-100.svg)

| Fault | At | Highest p99 freshness | Changes scheduled this much later are under 2 s again |
|---|---|---|---|
| 30 workers killed, 13 of them active | 12 s | 4.5 s | 3 s |
| A store killed | 32 s | 6.8 s | 6 s: missed |
| The oracle's leader killed | 50 s | 3.3 s | 3 s |
| A store machine cut off from a worker machine | 68 s | 3.2 s | 1 s |
| A store machine capped at 20 Mbit/s | 88 s | 6.6 s | 7 s: missed |

### Cut and slow links

24 stores, with `burst --rate 8000 --preload 300000 --duration 130s`. Each fault lasted 20 to 25 s, and no query failed.

| One store | Highest p99 freshness | Changes scheduled this much later are under 2 s again | All earlier ones are visible after |
|---|---|---|---|
| Is cut off from the machine of the active worker | 1.9 s | | |
| Is cut off from one of two gateways | 2.2 s | 1 s | 1.9 s |
| Is cut off from the coordinators' leader | 1.4 s | | |
| Has 20 Mbit/s each way | 5.4 s | 3 s | 5.2 s |

In figures published with aba2d07, with a slow link that also queues 2 s of data, p99 freshness peaked at 6 to 14 s in [three runs on one machine](../bugs/bug-freshness-with-seconds-of-queue.md), and stayed under 2 s after at most 15 s.

## Finding work

A transaction costs messages in every store that it touches, so the rows of many stores share one.

| Part | Rule |
|---|---|
| Assignment | The coordinator leases each store to a worker for 1.25 s, renewed every 250 ms. It is soft state: any worker may claim from any store. |
| Load | A worker's load is 1 if its stores fill two batches each round. If transactions are slow, it is the share of its slots that full batches would occupy, up to 0.9. |
| Backlog | Waiting rows add the load that would drain them in 1 s, and make batches as large as the observer allows. |
| Activation | Above 1, a standby worker takes some of a worker's stores, or shares one. A backlog raises the active workers to at most 4, plus 3 for each load of 1 that they process. So it activates no more once the stores are the limit. A worker whose slots are full because of its observer's own code is relieved regardless. Failures activate at most one more worker. |
| Merges | Two workers below 0.8 together become one, but not within 5 s of any backlog. A merge that an overload follows within 10 s quadruples that delay, up to 320 s. |
| Slots | A worker runs as many batches at once as it commits full ones in 1.5 s, and at least 4, within [its memory](../../docs/operations/deployment.md#memory). While its transactions are fast, it may start up to 15 immediately. |
| Cut-off workers | A worker that reaches a leading store on no path, or only with a long delay, stands by if another can serve. It probes that store, and can be activated 15 s after the fault has ended. |
| Standby workers | They connect to no store. 1,000 of them call the coordinator about 250 times a second in all. |
| Rounds | Gateways and workers follow [one schedule](../../docs/internals/architecture.md#one-page-change). |
| Watermark | Concurrent waits in one process share a poll of the shards, and polls pause for as long as they take, up to 250 ms. |

`status --json` lists each worker with its stores and load.

## Running a benchmark on several machines

`bench/cluster/machine.sh` starts the nodes of one machine, restarts them, and sends them signals. The nodes get `--insecure`, unless `TLS_DIRECTORY` names an output directory of [`cutwater cert`](../../docs/operations/security.md).

```sh
C=c1:7401,c2:7401,c3:7401
COORDINATOR_FLAGS='--gc-retention 60s' bench/cluster/machine.sh start /data bin/cutwater c1 $C coordinator
bench/cluster/machine.sh start /data bin/cutwater s1 $C store
bench/cluster/machine.sh start /data bin/cutwater w1 $C worker=20
bench/cluster/machine.sh start /data bin/cutwater g1 $C gateway

# On each of four gateway machines, with --partition 0 to 3:
bin/cutwater bench --endpoint 127.0.0.1:7400 --partitions 4 --partition 0 --run-name first \
  --preload 960000 --rate 24000 --output 48.json

bench/cluster/machine.sh signal /data KILL worker 5    # during a run; active workers first
bench/plot.py curve 3.json 12.json 48.json --output curve.svg
bench/plot.py timeline 48.json --output timeline.svg
```

- The processes need the same flags, and must reach the coordinators and stores. They meet in the table `bench_exchange`.
- `--rate` and `--query-rate` are totals; `--clients` is for each process. Partition 0 runs the checks and reports for all.
- Use `burst` for a run with faults, since it sends the whole schedule however late.
- Keep a preload: the first changes of the stream re-crawl few pages.
