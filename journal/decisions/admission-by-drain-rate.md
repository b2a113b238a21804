# Admission by the drain rate

## The problem

Gateways refused nothing until a shard held 20,000 unindexed pages. Offered 16,000 changes a second, 12 stores of unequal speed acknowledged them for 40 s, and indexed them with a p99 freshness of 40 s. `Retry-After` was always 1, and only `ingest` followed it.

The backlog also made the stores slower. `GetProgress` visited every queued row under the leader's mutex, which was 22% of a backlogged store's CPU.

## Timers and polls

Each queue now keeps its totals, its oldest timestamp and the order of its blocked rows as rows change (`notification/totals.go`). `BenchmarkGetProgress` takes 0.2 µs for 100 rows and for 20,000.

| Runs on a timer or poll | Visited | Now |
|---|---|---|
| `GetProgress`, the watermarks of heartbeats, metrics | Every queued row | The totals, and at most 20 blocked rows |
| The bulk window | Every queued row | The totals |
| Retries, and the planning of backfills | Every blocked row | The rows that are due; the totals |
| The planning of spills | Every ready row | The same, but only above the limit, where a spill follows |
| Stable timestamps, lock sweeps, the expiry of claims | Each lock or claimed row | Unchanged: the work in flight bounds those |
| `GetProgress` for part of a shard, after a merge | Every queued row | Unchanged, until the client learns of the merge |

## What to control

| Option | Verdict |
|---|---|
| Refuse while the lag exceeds a threshold | Not built. At ten times the capacity, each second below the threshold admits ten seconds of work. |
| A window on the table's watermark, which gateways poll | The earlier prototype. One unavailable shard stops all ingest, and the polls grow with gateways times shards. |
| Stores report the arrival and claim rates of their unclaimed rows; a gateway takes its share of the claim rate (a255ed65) | Removed in 76dc4157. It was steady in a simulation with one claim a round. Real claims come in bursts about a second apart: the admitted rate swung between 1,100 and 29,000 a second, and the accepted p99 was 21.6 s. A standing queue also adds its wait to the 1.1 s of a saturated worker's runs. |
| **Each write's response has the age of the shard's backlog. A gateway keeps its own unprocessed admissions at its own drain rate times a target** | Kept. It needs no poll and no estimate of a share, and a gateway sees its own admissions without delay. |

The target is three rounds and 0.6 s. Nothing is limited until rows wait for a claim, and for the first 4 s requests are held and not refused. The ranking stage has the same limiter, with a target of 10 s. The stores' bulk window stays, since `client.WriteOptions.IsBulk` needs it without a gateway, and its lower target makes bulk writes yield first.

## What failed

- **The median shard as the cluster's lag.** The backlog collects on the slow stores. The limit before parsing was hardly ever active, and the shards' own limits refused 6,279 requests after it; accepted p99 13.3 s. The cluster now follows all but the slowest 5%.
- **Waiting before the pages are read.** All waiting requests passed a shard's limit with one page charged, and then added the rest together. A request is now admitted at once, and its response is delayed.
- **Ending a limit 2 s after the last refusal.** The clients were still waiting for their `Retry-After`, returned together, and built a backlog of 12 s again, indefinitely.
- **Letting the capacity fall below the drain rate** to remove the bias of its peaks made the ranking limit oscillate between 39% and 77% of the first stage's capacity, where 60% was right.
- **Growth by the backlog alone.** On 96 stores the lag is 1.5 to 1.9 s at any load, against a target of 1.95 s. A first load was held at 28,000 to 68,000 a second with the stores 35% busy, and a stall cost 25 s. Hence the return to the peak and the cubic growth. `TestRateRecoversSoonAfterSlowPeriod` went from 42% of the capacity to over 90%.

## Measurements

12 stores with half a core each, two of them with 30%; 4 gateways; 36 s at the offered rate; two clusters at a time on 32 AMD EPYC cores. These are single runs, before the faster growth, with the slowest 10% left out. The host took up to a third of the CPU time, and a change cost the stores between 300 and 1,400 µs, so the rates do not rank the variants. `verify` passed in all.

| Variant | Offered | Indexed | Accepted p50, p99 (s) | Stores busy |
|---|---|---|---|---|
| No limit but the ranking stage's | 16,000 | 6,385 | 22.0, 35.3 | 83% |
| As landed | 16,000 | 3,042; 10,320 | 1.8, 8.5; 1.9, 7.2 | 76%; 79% |
| As landed | 80,000 | 5,605 | 1.9, 3.4 | 72% |
| Target 0.4 s lower | 16,000 | 4,448 | 1.7, 3.2 | 70% |
| Target 0.4 s higher | 16,000 | 13,590 | 1.7, 7.9 | 74% |
| Only the slowest shard left out | 16,000 | 7,242 | 1.6, 2.8 | 72% |
| Half the correction time and lead | 16,000 | 8,001 | 1.9, 3.6 | 74% |

In the runs that reached 15,000 a second, the p99 comes from one episode after 20 to 28 s, in which the rate falls by half or more within seconds. Its time fits the first flushes, but that was not checked.

Three alternating runs compare v0.5.0 with c1a8bfd8, which also has the bound on the work in flight, the new slow marks and the new placement. The same cluster was offered 16,000 a second for 40 s, which on this quieter host is barely an overload. On the other 16 cores, `ingest` sent 800,000 changes to three stores. `verify` passed in all.

| | v0.5.0 | c1a8bfd8 |
|---|---|---|
| Indexed a second | 6,892; 10,779; 15,908 | 13,865; 16,322; 16,505 |
| Accepted p99 (s) | 46.2; 40.4; 7.0 | 3.5; 3.0; 2.4 |
| Stores busy, mean | 56%; 72%; 76% | 79%; 72%; 72% |
| `ingest` (s), with no refusal in any run | 35.6; 33.5; 30.6 | 33.4; 29.0; 27.1 |

In one profile under overload, a gateway used 16% of a core: about 110 µs for each accepted change, and 1.5 µs for each refused one, whose body it reads and discards. Finding each page's shard was 3% of that.

## Distant zones

With a round trip of 20 ms, a page needs 2 to 3 s at any load, against a target of 1.3 s. The limit then refused a load that the cluster could index. These are single runs of `bench --rate 10000 --link-delay 20ms --duration 25s`, two at a time on one machine.

| Build | Acknowledged in 20 s | Retries | p99 freshness |
|---|---|---|---|
| v0.5.0 | 194,400 | 0 | 2.9 s |
| 9635b996 | 132,400 | 1,007 | 24.7 s |
| The same without the limit | 192,800 | 0 | 2.9 s |
| With a target of at least twelve times the fastest write | 195,200; 195,400 | 0; 245 | 3.1; 8.6 s |

The fastest write took 220 ms there, and 50 ms with 2 ms links, where the target therefore does not change. In the simulation the rate rose from 47% to 90% of the capacity. A first attempt added five times the least commit latency to every target, and let that latency rise slowly. It includes the wait for a round, so it would have raised the target of every busy cluster.

## What remains

- With 20 ms links, one of two runs was still refused for some seconds after its start, while unit tests shared the machine.
- Ten times the capacity was not measured with the final controller, nor was the time until freshness returns to 2 s. Only the simulation covers those.
- Queries, streams, jobs and operators' commands have their own types in package `gateway`, but only ingest has its own package.
- The first 1 to 1.5 s of an overload are admitted whole, because a step to the capacity looks the same until rows wait. In the simulation, ten times the capacity leaves 10 to 14 s of backlog.
- A sudden fall of the capacity delays what is already admitted, which is about 2 s at the earlier rate.
- With a commit latency above the target, the simulated rate stays above 70% of the capacity but is not steady.
- Gateways that admit one or two requests a second each get shares that differ severalfold.
- The stores are 70 to 80% busy on average, since every batch needs the slowest, which are at 85 to 98%.
