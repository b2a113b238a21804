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

VMs on an overlay network with a round trip of 2 to 3 ms, new for each row below. Their steal time ranged from 0 to 48%, so the rows differ in more than their commits, and no change's gain is isolated. [docs/scaling.md](../../docs/scaling.md) has the machines and commands. Every run that is listed passed `verify` and the page checksum.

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

## Open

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
