# The redesigned storage on separate machines

## Questions

One machine saturates near 30,000 changes a second, shares one disk among all stores, and did not reproduce the collapse of e3957db. These need about 30 stores with their own cores, disks and links:

1. Does p99 freshness stay under 2 s at 50,000 changes a second, from idle, through a zone's outage and through its return?
2. On a saturated machine, ingest nearly stopped in several outages. Was that its disk, or a slow mode of the product?
3. What does shipping files cost on a network where a byte takes CPU, and how fast is a lost store rebuilt?
4. What limits the first load?

These need 400 stores at 50,000 changes a second, which is over twice what one machine can process:

5. Do six coordinators keep up with the registrations of 400 stores and the polls of 1,000 workers?
6. What do freshness and CPU become when each transaction touches 400 stores, also through failures?

## Set-up

VMs on an overlay network with a round trip of 2 to 3 ms, new for each row below. Their steal time ranged from 0 to 48%, so the rows differ in more than their commits, and no change's gain is isolated. [earlier-scaling.md](earlier-scaling.md) has the machines and commands. Every run that is listed passed `verify` and the page checksum.

## 30 stores through a zone's outage

| Commit | Changes per CPU-second | p99 by second before the kill | Peak after it | Later in the outage | After the return | Ranking lag p50 |
|---|---|---|---|---|---|---|
| fef38c3 | 1,135 | 1.7 to 2.2 s | 23 s | Up to 26 s | Up to 32 s, until the end | 116 s |
| a43b664 | 1,208 | 1.6 to 2.2 s | 14 s | Up to 21 s | Up to 2.9 s | 86 s |
| 464a509 | 1,464 | 1.5 to 2.1 s | 29 s | Up to 3.5 s | Up to 5.5 s, with a layout | 6.2 s |
| 15accc3 | 1,608 | 0.9 to 1.5 s | 6.0 s | Up to 2.7 s | Up to 3.3 s | 4.2 s |

So the answer to question 2 is that the product had slow modes. Each indexing transaction touches every shard, so the slowest leader sets the pace of the cluster.

| Cause | Evidence | Change |
|---|---|---|
| A reader that took 250 µs for a row started three more, also if it had only waited for a core. The Raft loop then queued behind them. | The leader of the ranking tables stayed at 85% CPU, and reported delays of 110 to 190 ms. The mechanism was read in the code; no profile covers that time. | a43b664: no reader is added while goroutines wait for a core, and long reads and file builds yield every 0.5 ms. |
| The ranking stage did more work for each change under a backlog. | It processed 308,000 of 827,000 notifications. | [58b38fe](../decisions/ranking-views.md) |
| A slow store regained leaders: a new leader of the coordinators forgot its status, it won elections, and one prompt second restarted its timer. | The worst stalls of the first two rows coincide with one VM of 33 to 48% steal time being marked slow 8 to 12 s later. | c50a9c1: the status is handed over, stalls add up, and a slow store campaigns last. The unit test of separate stalls now leaves 9 s between them, not 1 s. |
| A point read counted as one written row, so the ranking tables gathered on one copyset. | Their leader used three of four cores. | 4647e70 |

A wrong guess was that the two stages shared a worker's slots. They do not.

Shipped files are 6 to 9 KB of the 20 to 24 KB of network for each change. In the third row a store was also declared lost and emptied, which took p99 to 2.6 s for one second. A layout was running, so its rebuild rate could not be separated.

## First load

| Commit | Method | Pages | Time until all views are current |
|---|---|---|---|
| fef38c3 | Plain | 3 million | 79 s |
| a43b664 | Plain | 4 million | 156 s, of which about 85 for the ranking stage |
| 464a509 | Presplit | 2 million | 61 s, with a peak of 85,000 pages/s |
| 464a509 | Initial load | 4 million | Stopped after 280 s. The input alone took 120 s, on eight leaders. |
| 15accc3 | Initial load | 3 million | 83 s: presplit 8, input 27, views 23, ranking 25 |

Up to 20 s pass before the rate rises, so these loads are too small to show a sustained rate. The last one's input reached about 130,000 pages/s.

## 400 stores

37fc0d0 held 50,000 changes a second on 400 stores with 1,008 workers, and no query failed. The busiest coordinator averaged one core, so question 5 is answered with yes.

- **Layouts cost more freshness than any fault.** Two ran without a limit on their operations, with 3,492 moves in all, and took p99 to 37 and 19 s. The probable cause is that one store below a quarter of its quota made the cluster count as new. That now takes an empty store, or an eighth of them. Two earlier layouts had followed the ranking stage's drain, whose load is not that of the crawl.
- **The presplit was skipped,** probably because the polls of idle workers exceeded its limit on the load. That limit now grows with the stores.
- **A change costs about 2 ms without faults,** with 7.7 messages against 0.8 on 30 stores. Each of 14 to 65 active workers sends to every store.

Neither fix has run on 400 stores.

## Open at 15accc3

- From idle, p99 peaks at 4.6 s.
- In the last row, p99 rose from 1.2 to 2.7 s within a minute after the active workers had been merged from 15 to 9, with no store saturated. The cause is not measured.
- A store whose mean fsync is six times the others' is found only once its peaks exceed 100 ms. That took 11 s in the third row. Heartbeats have no mean.
- With the ranking views and millions of pages, settled data is 2.6 to 2.9 KB a page, and the peak 3.3 to 3.8 KB.
- On an overloaded machine with 24 stores, the balancer was seen to send about 500 move requests a second. A retry may lack a backoff.
- Not run: an hour of load, cold data, a burst to 100,000 a second, and whole-index work beside ingest.

## One machine, for comparison

Changes per CPU-second in three alternating runs of `bench --rate 10000 --duration 25s --gc-retention 5s --seed 3110`, without the ranking views: e3957db 1,849 (1,793 to 1,956), 464a509 2,212 (1,935 to 2,221), and 0bcd7d5 2,504 (2,235 to 2,523). Before all this tuning, e2fb65a did 2,104 against 1,897 in runs of 40 s.

## Further questions

These are too large for one machine too:

7. On 400 stores, do the presplit and the throttled layouts keep freshness, and what does a store spend its time on when nothing fails?
8. How fast are an initial load, `verify` and `export` on 400 stores?
9. Do 30 stores with cold data hold 50,000 changes a second for an hour, through a zone's outage, a lost store and a burst, with flat memory and disk?

Each run below had new machines, and is a single run, so no change's gain is isolated. [Performance](../../docs/performance.md) has the machines.

### 400 stores: questions 7 and 8

| Commit | Result | Cause and change |
|---|---|---|
| e7ce1e2e | Stopped in the presplit, with all 400 stores suspect | 3,412 admissions of moves queued for one mutex, each across a quorum round, and heartbeats queued behind them. 5398b71b removes that: 300 admissions take under 0.15 s instead of 3.6 s in virtual time. |
| 5398b71b | Presplit in 14 s. Then p99 11.5 s, with 2,682 moves in 80 s; 309 changes per CPU-second. | Zones of 136, 132 and 132 stores left four stores empty, so the cluster counted as new forever. Each phase of the load started an unthrottled layout. The earlier change, for a store below a quarter of its quota, had not fixed that. 716138b4 treats those four as spares. |
| 5133c87d | No move during the load. p99 3.0 s through four faults; 587 changes per CPU-second. | What remains is [each store's fixed cost](../decisions/cost-by-store.md). |
| d63776c4 | 100,000 changes a second for a minute, and 40,000 on one count | The binary was 68d034c8 with this commit's change to placement. |

200,000 small transactions a second have no valid result. On the used cluster, the table's 800 new shards were still on one copyset when the load ran, and it made 16,821 a second. Pinned shards count only if they outnumber the target shard count, and a layout for load waits minutes. A second attempt, on an empty cluster, was shut down before it had reported.

### 30 stores: question 9

All rows ran `recrawl` at 50,000 changes a second, on 10 million pages, or 15 million for f197dcc9.

| Commit | Result | Cause and change |
|---|---|---|
| 716138b4 | Cold: 12,000 changes a second. Warm, with a zone down: p99 73 s. | A layout for the ranking fill had merged the page shards, two stores served most of the ranking stage's reads, and late claims were read twice. Another layout began 8 s after the zone's return. See [cold reads](../decisions/cold-reads.md), [failovers](../decisions/failover-time.md), 56093e6f and 6a80fe76. |
| ec7079df | 4 minutes; p99 1.96 s overall, and 4.5 s at the zone's failure | |
| f197dcc9 | Cold. A stall of 68 s without a fault; stopped after 12 minutes. | Pages were 9% of the counted load, so a layout gave one copyset a fifth of them. 3af15d25 raises their weight, and the load from which a store is busy. |
| f515d7b3 | **Failed.** Cold. After a zone's outage of 4 minutes it took about 25,000 changes a second, and did not recover. The benchmark gave up at 10 minutes of delay; `verify` passed. | A layout had joined 62 shards. Then two stores of a hot copyset, on VMs with 35 to 50% steal time, were marked slow, so the third led all its shards. 7aa50ce7 keeps the leaders even, and d63776c4 lets a busy cluster keep more shards. The run began on f197dcc9, and its nodes were upgraded zone by zone in the second minute. |
| d63776c4 | Cold; 20 minutes through a zone's outage and a lost store; p99 2.8 s | The ranking stage did not keep up. |

So **question 9 is answered only for 20 minutes.** The last run does not show which of its two fixes mattered, nor that either copes with two such VMs in one copyset. Its worst second, 8.2 s about 90 s after the zone's return, was not examined.

On the index of 716138b4, with 450 million links, 30 idle machines each ran a gateway and one partition of a command. The slowest partition of a Parquet export took 57.5 s, of a backup 35.4 s, and of its restore 94.4 s. The restored index passed `verify`. The fastest partitions took 18, 13 and 34 s, so uneven partitions are one limit.

### Still open

- Placement balances the sum of all tables' load. A layout can therefore gather one table on few stores, and none starts for a moderate imbalance while a store is slow.
- The ranking stage does not yield to the first stage. Under its backlog it was over half of the stores' load.
- [400 stores on one machine](../bugs/bug-coordinator-reports-rollback-under-overload.md) failed.
- Not run: a slow store among 400, and whole-index work beside ingest on separate machines.
