# Hot ranges that move

## Problem

A crawler with fetch lists that are sorted by URL stays in a few giant sites for tens of seconds, and then moves on. Pages and their internal links are keyed by site, so a few shards get nearly all the load. The workload `moving-ranges` writes new pages of two sites, and changes both after as many pages as its base has.

## Options

| Option | How |
|---|---|
| Transfers only | The planner of v0.5.0, which makes no layout within a burst |
| Quick split | [The present planner](placement-by-capacity.md). After 10 s it cuts the hottest range out of a shard, and moves it if its bytes are within the budget. |
| Hashed pages | The present planner, and a throwaway patch that begins each page's row with 15 bits of a hash of its URL. The link table is unchanged. Scans of a site's pages, as for blocks, are wrong with it. |

## Runs

c1a8bfd8 without PGO, on 12 equal stores with half a core each. 10,000 changes a second were offered for 45 s, in bursts of 150,000. These are **single runs on a shared host,** whose other cores were twice as busy in the last two. So compare only those two directly. `verify` passed in all.

| | Indexed a second | Stores busy: mean, most | Stores that indexed pages | Accepted p50, p99 | Other cores busy |
|---|---|---|---|---|---|
| Transfers only | 6,784 | 65%, 95% | 6 | 4.4, 10.4 s | 33% |
| Quick split | 4,203 | 58%, 93% | 4 | 4.0, 7.6 s | 71% |
| Hashed pages | 5,887 | 65%, 88% | 12 | 3.2, 11.0 s | 68% |

The quick split began 11 s into the load, and was still running 35 s later. Its splits ended after 2, 4, 10 and 23 s, since each waits for flushes on the stores that the hot range saturates. One move took 20 s. **It showed no gain, and may cost throughput.**

With hashed pages, the two busiest stores were at 85 and 88%, and four of the layout's six splits were in the link table. So the sites' internal links are the next limit.

## Simulation

`BenchmarkMovingRanges` puts four fifths of the load into two ranges each of the pages and the links, of 1% of a table. Cells are the mean utilization when the busiest store is saturated, and the fraction of the data that ten bursts moved.

| A burst lasts | 24 stores | 96 stores |
|---|---|---|
| 5 s | 18%; 12% | 6%; 5% |
| 30 s | 24%; 26% | 8%; 29% |
| 2 minutes | 55%; 60% | 29%; 46% |

An earlier version that made no layout had 18% and 7%. The simulator's operations do not slow down on a busy store, so these are upper bounds.

## Conclusion

Splitting follows a range that stays hot for minutes, and not one that stays for tens of seconds. The gap grows with the cluster: 12 stores hide most of it, because two sites already load half of them.

Only the schema can close it. Hashing the pages gave 1.4 times the rate here, and spread the pages over all stores. A site's internal links would have to be spread too, as by a hash of the target's URL, or they keep the limit at a few copysets. Neither the cost of hashing on the default crawl, in compression and in shards for each batch, nor hashed links were measured.
