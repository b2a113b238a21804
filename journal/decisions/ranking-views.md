# Ranking views

## Problem

Ranking needs each target's external links, referring domains and top anchors, the graph of domains, and ranked lists. Distinct counts and orders are not sums, so each change needs a read. The budget was 20% more CPU and disk than the four views, a p99 lag of 3 s, and queries that do not depend on the number of inlinks.

## What a crawl asks for

From a replay of 900,000 changes of seed 3, with 270,000 live pages. "Per change" counts distinct keys in the last 10,000 changes.

| | Per page | Per change |
|---|---|---|
| External links | 5.5 | 2.51, of which 0.48 are removals |
| Their targets | 0.95 | 1.35 |
| Pairs of a target and a source domain | 3.41 | |
| Pairs of a target and an anchor | 2.52 | |
| Pairs of domains | 2.66 | 1.97, of which 1.15 appear or vanish |
| Target domains | 0.12 | 0.78 |

63% of the targets have one external link, but 78% of the changes of links go to targets with at least four. A change also alters 1.6 clusters, and 0.4 states of pages.

**Roofline.** An exact `top` must notice every change of a distinct count, so each touched target and pair needs a read and a write: 3.3 of each per change. At about 4.5 µs for either, that is 30 µs before any anchor, list or queue. The design below has about 7 reads and 8.5 writes. These are estimates from unit costs.

## Options

Only the chosen ones were built. The others were rejected on the counts above.

| Question | Options | Choice |
|---|---|---|
| Sums of external and followed links | Fields of the count's counter, or of the second stage's cell | The cell. It is written anyway, its fields then agree with each other, and an index without the views pays nothing. They lag like the rest. |
| Small targets | Compute them from their links, or store them | Store them. `top --state gone` needs each target in a list, so each needs a stored score. Its anchors then cost bytes but no key, and `features`, exports and a feed read one cell. Promoting a target would need its links less the queued updates. |
| Referring domains of a target | A row for each target and source domain, or a list of targets in the cell of the pair of domains | The list. One read then decides both distinct counts, which saves about 1.6 reads and writes. |
| Top anchors | An ordered index that queries scan, or the first 32 in the target's cell | The cell. In an index each popular anchor leaves a tombstone every second, which each query would step over. The writer scans the other anchors only if one of the 32 falls below the former last. |
| Order of a list | Exact scores, or tiers of six bits | Tiers, for the same reason. The price is that a query reads the whole last tier, which is slow only if very many items have nearly the same score of 64 or more. |
| `top --domain` | A second list, or a histogram of tiers in the domain's cell | The histogram, which says where to scan the one list. It saves about 1.7 writes. |
| The state of a target | Read its page, or queue its changes | Queue them. The state is then a sum, which `verify` checks without a join. It costs a row for each page. |
| Clusters | Count them again, or copy the first stage's sizes of two or more | Copy them, since 90% of the pages have no duplicate. |
| The queue | `combine.Queue`, or its own | Its own. A combine queue folds one value for each key, and runs the time segments of a bucket concurrently, so that they conflict on popular keys under a backlog. |
| The fill | A pinned snapshot, a cursor that the first stage locks, or a marker in each page | Markers. A pin does not survive a failure or a restore, and a locked cursor would abort the first stage. The markers stay afterwards. |
| Repair | Rebuild the views, or queue each error | Queue it. A rebuild would take the views away for hours, and would need a fence against paused workers. |

## Wrong guesses

- The design assumed point reads of about 5 µs. Columnar blocks then made each hit in a file cost 20 to 30 µs, so the worker now caches what it has written.
- `verify` first excused a cluster's ranked size if any update of it was queued. But a removal looks only at ranked clusters, so a repair left some unranked. `TestRepairCorrectsRankingViewsBesideQueuedUpdates` found that.

## Measurements

The first version ran in every round and had no cache. On a quiet 32-core machine, fca7a3e missed the CPU budget by far. These are medians of three runs of 20 s at 10,000 changes a second, without profile-guided optimization.

| | Without the views | With them |
|---|---|---|
| Changes per CPU-second | 2,130 (1,760 to 2,276) | 1,448 (1,282 to 1,455): 47% more CPU |
| CPU per change: stores, gateway, workers, coordinators | 326, 66, 40, 38 µs | 464, 72, 85, 73 µs |
| Settled data per page | 2,092 bytes | 2,210 bytes |
| p99 of the lag, `features`, `top` | | 817 ms (801 to 1,920), 13 ms, 20 ms |

The lag had slack, so runs now wait for about a second under load, and the worker caches its cells. The two changes were measured only together: `bench --rate 5000 --duration 20s --gc-retention 8s --seed 4`, one run each and with profiling, on a 32-core machine with a load average above 150. Only the ratios mean anything, and the load inflates the fixed costs that both runs share. `verify` passed after both.

| | Without the views | With them |
|---|---|---|
| CPU per change: stores, workers, all | 731, 74, 1,100 µs | 848, 135, 1,294 µs: 18% more |
| Data per page: settled, peak | 2,044, 2,792 bytes | 2,308, 3,028 bytes: 13% and 8% more |
| Freshness p50, p99 | 847, 1,328 ms | 849, 1,414 ms |
| Ranking lag p50, p99 | | 2.5, 3.7 s |
| Query p50: count, `features`, `top` of 100 | 13 ms | 13, 19, 38 ms |

On the same overloaded machine, one run each:

- `bench many-inlinks`, with 1 million links from 100,000 domains and with 250,000 anchors, took 28,506 additions and 11,900 deletions a second through both stages. Every answer was right. `features` had a p50 of 5.0 ms, and 5.2 ms after 99% of the links were gone, against 1.5 ms for the count.
- On an idle index of 200,000 changes, the p50 of a list of 100 was 4.5 ms for `referrers`, 11 to 17 ms for `top urls`, 20 ms for `top domains` and 73 ms for `top clusters`, against 1.2 ms for a count.

All updates of one target domain are in one bucket, whose runs are serial, so that is the first limit to expect.

On a quiet machine, the cache and the slower runs took the added CPU from 47% to 32%. The two series differ in duration and in other commits.

## A slow mode on 30 stores

At 50,000 changes a second the lag was 9 s at the median. Through a zone outage it grew to 230 s, and the queue's leader delayed the first stage. The causes came from profiles and from the code:

| Cause | Change in 58b38fe3 |
|---|---|
| Under a backlog, a run fetched at least 256 cells of each bucket, and discarded most. | Its requests follow its remaining budget. |
| A worker had three slots for 16 buckets each, and divided its claims among all its stores: 13 buckets a round. Rows were then always left, so the interval never applied either. | 16 slots of four buckets, and no division |
| A backlog made workers share a store. Buckets then changed workers, and lost their caches just when reads were dearest. | Stores move, and are shared only for lack of slots. |

The next run kept up, with a median lag of 6 s and a p99 of 34 s through the outage, so **the limit of 3 s is still missed there.** One store spent three of its four cores on decoding blocks for point reads, which placement counted like written rows. They now count fivefold, and the cache is larger; neither was measured alone. One machine does not show the slow mode: 2.4 million queued updates on 12 stores drained in 6.3 s before and 5.7 s after, with 857 and 642 MB of traffic.

## Cost of the worker

`BenchmarkSecondStage` counts, for each change, 7.6 writes of 720 bytes, 300 bytes of queue and 3.4 reads. The lists are 3.1 of the writes, pairs 1.9 and targets 1.6.

80cdcaa1 streams the summaries through one buffer, reuses a run's memory, and replaces the cache's maps by a ring. The benchmark fell from 15 to 12 µs. The stage's share of the workers fell from 50 to 31 and 24 µs, and the added CPU of the cluster from 28% to 19% and 11%, in single pairs of 20 s on eight contended cores. Saturation hides fixed costs there, so a quiet machine will show more.

| Not built | Why |
|---|---|
| Inexact tiers below 64 | About 5 µs, but a mirrored site has a million URLs with one small score, and `top` would read them all. Tiers from 64 on became four times as wide. |
| A bucket at the start of every row | A run's reads would share more blocks: half of the decoding at 4 million pages, and none at full size. |

One run each, on those eight cores:

- `many-inlinks` with 1.5 million links from 150,000 domains took 56,300 additions and 55,700 deletions a second. `features` had a p99 of 3.7 ms, and 6.6 ms after the deletions.
- `external-links` on nine stores with 3 ms links saturated the cores at 3,200 changes a second, with 1.8 ms of CPU a change and 3.8 KB a page.
- At 4,000 changes a second, the p50 and p99 were 5.6 and 16 ms for `top urls`, 7.7 and 25 ms for `top domains`, 26 and 66 ms for `top clusters`, and 2.6 and 10 ms for `features`, against 1.9 and 7.9 ms for a count. **`top` misses 10 ms.**
- Three pages at the input limits, in three shapes, took 3.8 to 10 s from ingest to the end of `wait` before these changes, 3.1 to 3.9 s after them, and 1.7 to 2.5 s in e3957db. An earlier report of 60 to 116 s, from an overloaded machine, did not repeat.

## A large index

With 10 million pages, the workers' cache holds about a tenth of the cells. These are counts for one change of the `recrawl` workload, with 1 million pages and a cache of that share:

| | Pairs | Targets | Cluster sizes | Ranked clusters | Domains | Overflow rows | Scans of anchors |
|---|---|---|---|---|---|---|---|
| Reads | 1.71 | 1.22 | 0.80 | 0.78 | 0.26 | 0.35 | 0.05 |
| Those that find a value | 1.15 | 0.99 | 0.80 | 0.06 | 0.24 | 0.19 | |

A cold read costs a store about 100 µs, so 50,000 changes a second take 17 cores. That is bearable only if [the layout](initial-load.md#the-layout-for-a-load) spreads them.

| Change | Result |
|---|---|
| A scan seeks in every run, and all went to one store. If the last stored anchor has one link, the scan of the ordered anchors is skipped. Placement counts a scan as eight reads. | Nearly every refill had needed both scans. Not timed. |
| Pairs and targets are read at once. | One round trip fewer. Not timed. |
| Large gets may hold only an eighth of the queries' read slots. Before, those of this stage held all for seconds, so no query saw the first stage's progress. | With 2 ms reads and 2 million pages, p99 freshness fell from 13.8 to 0.70 s, and that of a count from 14 s to 41 ms. |
| A step of an upgrade's fill waits only for the first stage, unless the second is 3 s behind. | 400,000 pages: 167 to 80 s, side by side on a loaded machine |

**The lag misses 3 s with cold data:** its p99 was 35 s on that one store, which gives large gets 12 concurrent reads.

**A fill does not scale.** The runs of a bucket are serial, take about 0.55 s for 35,000 links, and the most linked domain has an estimated 7% of all. So 10 million pages took 90 to 108 s on 30 stores, the last third with few buckets left. 6 billion would take about 17 hours, during which the four views serve.

| Not built | Why |
|---|---|
| More buckets | The hottest domain stays in one, and each transaction of the first stage writes a cell for each. |
| Summing equal links of a batch before they are queued | A template's links are at most a quarter of the synthetic crawl's external ones. A real crawl may gain more. |
| A third sort in the initial load, by target domain and source domain | It would remove the limit, but is a second implementation of every table. |
