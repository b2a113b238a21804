# Scaling the workers on demand

## The problem

On 30 stores at 50,000 changes a second, a step from idle took p99 freshness from 1.1 s to between 5 and 24 s. During a zone's outage, the active workers fell from 12 to 5 while the index was 40 s behind. There were three causes:

- A worker's load was the rate of its claimed rows. If its transactions were slow it claimed few, and so looked idle.
- A worker with four cores ran four transactions, which mostly wait for the stores.
- A backlog did not enlarge batches: on up to eight stores they had 833 pages of a possible 1,536.

The first was deliberate. On 400 stores, an earlier rule that counted full slots had [activated 306 workers](fan-out.md#what-only-real-machines-showed), whose connections stopped the cluster. So a backlog must count, but needs a bound.

## Reproduction

`observer/scaling_test.go` runs a store, a coordinator and 16 workers in virtual time, with batches of 16 rows, so that a load of 1 is 213 rows a second. `assignment/backlog_test.go` runs the assignment table against a fluid model of 30 stores and 100 workers, with a limit on each worker and on the cluster. `bench step` runs real processes. Its `--link-delay` is a proxy in front of each store, which needs neither privileges nor the kernel's netem.

## Options for the worker

Virtual time, `GOMAXPROCS=4`. The first three columns add 100 ms to each round trip of a worker. A slow worker needs 20 ms a row. Figures are the longest lag or the drain time in seconds, over one run for the first row, ten for the last, and three for the others.

| | Step to 800/s | Step to 100/s, memory for one slot | Drain of 8,000 rows | Step to 200/s, slow workers |
|---|---|---|---|---|
| Before | 32.8 | 12.6 | 50.2 | 1.5 |
| Backlog, occupancy and a window of slots | 0.8 to 1.0 | 1.0 | 2.7 to 2.8 | 1.3 to 1.7 |
| That without the backlog | 1.4 to 1.5 | 12.6 | 4.6 to 5.0 | 1.4 to 1.5 |
| That without occupancy | 0.8 to 1.0 | 1.2 to 1.3 | 2.6 to 2.7 | 1.5 to 1.8 |
| That with four slots instead of the window | 0.9 to 1.0 | 0.9 to 1.0 | 3.9 to 4.2 | 1.5 |
| That with all 15 slots instead of the window | 0.5 | 1.1 | 1.4 to 1.6 | 3.9 to 4.1 |
| **That with a burst limit beside the window** | 0.5 to 0.7 | 0.9 to 1.1 | 1.7 to 1.9 | 1.3 to 1.6 |

- **Slots bounded by memory alone** were the first attempt, and made slow workers worse than before: the first one claimed 5 s of work, which no other could then take.
- **A window** of the full batches that commit in 1.5 s bounds that queue, in a worker or in saturated stores. But it starts small, and so doubled the peak of a step.
- **The burst limit** opens up to 15 slots at once if the last commit was fast, and `Observe` would finish that many full batches within the same 1.5 s.
- **Occupancy** counts rows, not slots, since at any light load a small batch keeps a single slot busy. It stops at 0.9, so that one slow commit during an election activates nobody.

A steady 80 rows a second take one worker and 61 batches in 60 rounds, before and after. The gain of larger batches was not measured alone.

## Real processes on a busy machine

Three stores on 32 shared cores, at a load average of 8 to 180, built without PGO. All runs had `--query-rate 100 --gc-retention 10s`, and passed `verify` and the page checksum. Figures in the same position have the same seed. The steady pairs ran at the same time, and the others alternately.

| `bench` | Figure | Before | After |
|---|---|---|---|
| `step --link-delay 40ms --node-cores 4 --workers 8 --duration 12s --preload 30000` | Peak p99 freshness, s | 18.6, 13.0, 10.3 | 17.6, 2.9, 2.5 |
| `--saturate --node-cores 2 --workers 12 --duration 15s` | Changes a second | 15,181, 12,351, 16,997 | 16,289, 15,853, 21,844 |
| | Changes per CPU-second | 1,954, 1,914, 2,240 | 2,168, 2,088, 2,391 |
| `--rate 5000 --node-cores 4 --workers 8 --duration 15s --preload 30000` | Changes per CPU-second | 1,605, 1,419, 1,600, 1,393, 1,251, 1,414 | 1,575, 1,415, 1,574, 1,387, 1,238, 1,399 |

With that link delay, even 300 changes a second have a peak of 1.3 s. The step that took 17.6 s ran at a load average of 167; its cause was not examined.

The steady load cost 0.3 to 1.9% more in each of six pairs, on one active worker. It made 2% more commits on average, probably because a few slow commits used to fill the four slots, and so joined rounds.

On an otherwise idle 32-core AMD EPYC VM, 5eeba10 alternated three times with its parent. Both scenarios had `--node-cores 4 --workers 8 --duration 12s --preload 30000 --query-rate 100`, and passed their checks. The steady load showed no cost there.

| `bench` | Figure | Before | After |
|---|---|---|---|
| `step --link-delay 40ms --gc-retention 10s --seed 1131` | Peak p99 freshness, s | 8.01, 7.21, 7.19 | 1.60, 1.65, 1.73 |
| `--rate 10000 --gc-retention 5s --seed 1132` | Changes per CPU-second | 2,074, 2,179, 2,089 | 2,283, 2,119, 2,130 |

## Options for the coordinator

In the fluid model, each with one rule removed. A backlog is in seconds of one worker at load 1.

| Rule | Case | Without it | With it |
|---|---|---|---|
| Waiting rows count | A step to load 5, on workers that process 0.5 | A backlog of 71 within 15 s | At most 5.2 |
| | The drain after an outage of 35 s | Misses its deadline by a backlog of 190 | At the limit of the cluster after 1 s |
| Throughput bounds the activations | Load 10 on stores that process 3 | All 100 workers | At most 15 |
| No merge while any worker is backlogged | All slots stall for 40 s | 8 workers become 1 | 8 stay |
| The delay of merges backs off | Load 0.5 on workers that process 0.3, from 50 to 100 s | 5 merges and activations | None |

The bound has no state: 4 workers, plus 3 for each load of 1 that is processed. While workers are the limit, each further one raises the throughput and so the bound. Once the stores are, neither grows. A search that doubles the workers whenever throughput has risen was not built: a cluster that recovers by itself would pass that test many times.

The backlog is not smoothed like the load, which halves in 9 s and would go on activating workers after the drain.

## Surges, spare workers and merges

The logs of separate machines showed four more delays.

| Evidence | Change | Gain |
|---|---|---|
| From idle, 30 stores got their twelfth worker after 3.5 s. The measured rate, its smoothing and the drain time of 1 s each lag. | Waiting rows that exceed half a second of the worker's rate count as one round's arrivals, and are reported at once (bd2cf093). | In virtual time, a step's peak fell from 1.8 to 1.2 s (one run each). |
| On 400 stores a new worker's first batch took 0.4 s in `Observe` and 0.8 to 1 s in its prewrite, against 0.05 and 0.25 s later. | A third as many standby workers as stores, and at most 16, keep a shard map and their connections. They are chosen evenly by host (73af7e47). | Not measured alone |
| After a drain on 400 stores, 35 workers stayed active with batches of 650 rows, and caused 390 of each store's 918 messages a second. Any backlog blocked all merges, and any activation after a merge quadrupled that delay. | Workers without a backlog merge by their last second's load. Only an overload of merged workers lengthens the delay (a7a04975). | In the fluid model, 32 workers become 16 within 5 s while one keeps a backlog. |
| A new leader of the coordinators gave all stores to its first caller. | It assigns none for 350 ms, and the stores of missing workers count with the mean load (6fdf997b). | Not measured |

With the first two, the step from idle to 50,000 changes a second on 30 separate stores peaked at 1.9 s, against 4.6 s on other machines.

Pairwise merges stop at a mean load of about 0.35. Dividing the lightest worker's stores among several others would save up to a third more transactions, and was not built.

## Limits

- Workers that process under a third of load 1, for a cause outside `Observe`, reach only 4 / (1 − 3 × that load) in number.
- The coordinator learns that workers are slower than they report only by a merge that fails. It tries after 5, 20 and 80 s, and then every 320 s. With the slow workers above, each attempt cost up to 1.4 s of lag, and the number then stayed at 5; before, it changed 15 times in 30 s. An overload so slight that it takes over 10 s to activate a worker does not back off.
- The bound allows 33 workers for stores that are saturated at 100,000 changes a second on up to 64 stores, and 47 on more.
