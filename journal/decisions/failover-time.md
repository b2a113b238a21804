# Shortening failovers

## Problem

On 30 separate stores at 50,000 changes a second, 15accc3 reached a p99 freshness of 6 s after a zone was killed, and was under 2 s only after 14 s. Every transaction touches every shard, so the cluster stands still until the last of these phases has ended.

| Phase | Before | Change |
|---|---|---|
| The coordinators and shards detect the failure | 1.2 s | A follower whose leader's stream ends opens a new connection. If that is refused, it campaigns at once (34f7103e). A silent failure still takes 1.2 s. |
| Stores find the new coordinator | Silent zone: 1.5 s for each of its two coordinators, in each round of the search | A call ends once another coordinator has answered as the leader (0f75b02f). One that has timed out is passed over until it answers again (58ac1cdb). |
| Clients find the new shard leaders | Silent zone: the stream's idle timeout of about 2 s, again in each newly activated worker | A new leader announces itself on its streams (f4b08c73). |
| A dead worker's locks expire | 2 s, and 2 s again under a new leader | 1 s once their stream has ended, and 1.5 s under a new leader (379c5152, bcd3a3db) |
| Its claims expire | 2 s | They end with their stream. |
| Stores are reassigned | The first caller took all of them, and workers merged by the low loads of the election. | [Reports come first](worker-scaling.md#surges-spare-workers-and-merges). |
| Rows that two workers have claimed | A chain of retries and halves, for up to 20 s on 400 stores | The rows of a shard with a conflict run apart, concurrently if a slot is free (a8f5777c, ae15c832). |
| The backlog drains | A store that fell behind did more work for each page. | [See below](#slow-modes-in-the-drain). |

Workers log the phases of each batch at the debug level, which is how the last two rows were found.

## What each change gained

Virtual time: 12 stores, six coordinators and 24 workers in three zones, with the load scaled to that of five busy workers. The zone has the oracle's leader and a third of the workers. Each figure is the peak freshness of one run, and includes the rows above it. Runs of one build differ by up to a second, by whether a dead worker held locks.

| Build | Store killed | Oracle killed | Zone killed | Zone cut off | Active workers killed |
|---|---|---|---|---|---|
| Before | 1.7 s | 2.6 s | 3.9 s | 8.2 and 5.0 s; over 2 s for 6.7 and 9.5 s | 2.3 s |
| Calls end with a new leader; surges | | 2.4 s | 2.4 s | 4.7 s; for 4.8 s | |
| Campaigns after an exit | 1.1 s | 0.9 s | 1.4 s | | |
| Announcements | | | | 4.9 s; for 2.4 s | |
| Shorter TTLs; spare workers; conflicts | | | | 4.4 s; for 2.5 s | 2.3 s |

The last cell is bound by the assignment's lease of 1.25 s, which was not changed. That harness took 20 s a run, and is not among the tests.

Passing over silent coordinators was measured alone, with two of six cut off. In 30 runs each, the next commit took 1.5 to 9 s without it, and 1.5 to 1.6 s with it.

Real processes on eight cores of a busy machine, without profile-guided optimization, alternating with a new seed for each pair. All passed their checks. The figures are the peak p99 freshness after the fault.

```sh
cutwater bench SCENARIO --stores 6 --workers 6 --rate 5000 --preload 30000 --duration 16s --gc-retention 5s \
    --query-rate 100 --node-cores 3 --link-delay 3ms --sync-delay 2ms --seed 3302
```

| Scenario | e7ce1e2e | 53fd096b |
|---|---|---|
| `zone-outage`, which kills no worker | 3.2, 3.6, 2.7 s | 0.9, 1.0, 0.9 s |
| `kill-workers` | 3.3, 3.0, 2.5 s | 2.2, 2.5, 2.4 s |
| `slow-store` | 6.3, 5.5, 14.9 s | 2.5, 2.7, 8.0 s |

The last pair was at 7 and 9 s before its fault, probably because other work shared its cores. The data of these runs was in memory. An earlier `kill-workers` run of a7a04975, on a disk that others used too, had 2.3 to 3.0 s for its last 9 s. Its cause was not found, and it did not repeat.

On 30 separate stores, ec7079df peaked at 4.5 s after the kill, was at 2 s after 4 s, and stayed at or below 1.6 s when the zone returned. That run had other machines and another workload than the one above.

On 400 stores with 1,008 workers, 5133c87d had a p99 of 1.3 to 1.8 s without faults.

| Event | Peak | Over 2 s for | Where the time went |
|---|---|---|---|
| From idle | 3.0 s | 2 s | All 15 workers were active within a second. Their first rows had waited 1 s. |
| 30 workers killed | 4.3 s | 4 s | Their stores were reassigned after about 1.5 s, since the lease must expire. The drain took 2 s. |
| The oracle's leader killed | 2.8 s | 8 s | Runs resumed within a second, but prewrites took twice as long, and many rows missed a round. The new leader's machine had 15 to 27% steal time, against 3% or less for the old one; no other cause was measured. |
| A zone killed | 4.7 s | 12 s, and often later | The backlog had drained after 5 s. A second peak of 3.6 s coincided with a merge of workers and with prewrites of over 1 s; its cause is unknown. Two gateways and three worker machines had 30 to 50% steal time. |

## Slow modes in the drain

With 716138b4 on 30 stores and 10 million pages, a zone's outage nearly stopped ingest. A layout had given three stores 7,000 to 12,000 pages a second each. Their claims then took over 500 ms, and so joined the worker's next round, whose snapshot discarded their cells. The worker read them again with a get, which a saturated store runs as a background task, behind those of the ranking stage. `Observe` took 5 to 20 s instead of 50 ms.

Since ec7079df a large late claim keeps its own snapshot, and the gets of an observer that throttles writes have the priority of claims. The placement was corrected at the same time, so the next run does not isolate either.

A second one showed with cold data, again on a store with too many pages. Reading a claim's cells took longer than the claim's TTL, and the worker cannot renew what it has not received. So the rows were claimed and read again: 108,000 in 10 s, of which 32,000 were processed. Since 63f5cdd1 the store keeps the claim alive until it responds. Prefetched cells still expire after 3 to 6 s, so a longer backlog costs each row one more read.

## Wrong guesses

- A shard's rows first counted as duplicates only from eight named conflicts on. But a new leader checks old transactions against its engine, and then names one cell.
- Inherited locks first had the short TTL from the election on. A prewrite that waited for the leader's first stable timestamp then found its own lock rolled back.
- Announcements first carried the history, like any response. A client of a former coordinator then waited for a directory, instead of failing as too old.
- In the run of 15accc3, p99 had crept from 1.2 to 2.7 s after the workers were merged from 15 to 9. The merge was probably not the cause. Without a zone, every quorum needs all four coordinators, and one of them had 29 to 47% steal time in each 10 s of the outage with a p99 near 2 s, and 7% at most in those near 1.2 s. Several stores and a gateway had as much. The later run had no creep.

## Not built

| Option | Why |
|---|---|
| Asking a shard's other members about each overdue request | Under overload every request is overdue, so the messages would triple. |
| A shorter TTL for all locks | A renewal that is 500 ms late would abort a live transaction. |
| Expired claims at the front of the queue | A row that crashes its workers would then stop all others. |
| Pacing the log's catch-up | The later run showed no need. |

## Open

- A zone's outage still exceeds 2 s for about 4 s. In the run of ec7079df the coordinators had a leader after about 0.3 s, and transactions committed again after 1.2 s. Reassignment then took 2 s, during which rows waited 1.2 to 1.6 s, and batches with duplicated rows ran twice. 6fdf997b and ae15c832 address both, and came later.
- The ranking stage misses its lag of 3 s there. With warm stores a run takes 0.8 to 1.4 s, of which 0.45 to 1 s are its reads, in about ten round trips. Its interval of 0.7 s, the first stage and the sampling of both watermarks add to that. With cold stores the reads took 2 to 3 s, and the stage fell behind.
- Nothing silent was run on separate machines.
