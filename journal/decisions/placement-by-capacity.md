# Placement by capacity

## Problem

Every transaction waits for the busiest store. At the peak of 96 two-core machines, the stores were 31, 56 and 93% busy (least, median, most), and other tenants took 0 to 34% of a machine. The planner of [shard-layout.md](shard-layout.md) had four faults:

- It counted rows, as if all stores were equally fast.
- It tolerated an excess of 150% until a store's replicas had a million rows a second. At that peak the mean was 450,000.
- Its presplit gave all of the small tables to the first copysets, and balanced load and bytes only in their sum. One copyset wrote twice the median, and an initial load left 2.6 to 8.3 GB on a store.
- It ignored a presplit while the cluster had a load of 10,000 rows a second. The reads of 28 starting processes reached 17,000 for a second or two, so 7 of 10 ingests that began then got none. That test is gone: only bytes show that a cluster is in use.

## Design

| Part | Rule | Why |
|---|---|---|
| Available cores | A store's own CPU time plus the idle time of its cores, up to `GOMAXPROCS`; mean of 15 s | It excludes other processes and tenants. |
| Speed | Cost divided by CPU time, relative to the mean store; both are means of the same minute | The ratio does not follow the load, so a move does not change the estimate that caused it. Placement by recent CPU use had oscillated. |
| Cost | The load that a store leads, plus a quarter of what it follows | See the regression below. |
| Leaders | Shares that make the costs in a copyset follow the capacities | That alone covers a store at a third of its peers' speed, and copies nothing. |
| Ranges | A copyset's load follows its capacity, and its bytes stay equal; both by least squares | New copysets mix fast and slow stores, so the two goals rarely conflict. |
| Tables | Up to four groups of adjacent tables. A presplit gives each store a range of each, and later steps prefer to keep that. | Each phase of a change is then balanced, and errors in the cost of a table cancel. |
| When | A store is 65% busy, and an excess of over 10% has lasted for 10 s to a minute | Lesser loads limit nothing. |
| Budget | 16 MiB for each store and each second that the imbalance has lasted, times the imbalance up to 4; none after 10 minutes | One rule replaces the delay by store size, the limit on concurrent operations, the hold after a presplit and the separate layout for tables that are split in advance. |

## Simulation

`BenchmarkUnequalMachines`, three seeds. Machines have 50 to 100% of the full speed, by slower cores or by other tenants. The keys are those of 30,000 generated changes. The truth differs from the planner's model: tables cost 70 to 130% of their load, followers 30%, each replica has a fixed cost, flushes add 30% for 8 s of each minute, tunnels take CPU time in proportion to the load, and measurements have 15% noise. The busiest store throttles all. An operation takes about a second for each step, whatever its bytes.

The figures are of fa1eddf5. Cells are the mean utilization, in percent, when the busiest store is saturated. The overload begins on the layout of a presplit.

| Stores; GB on each | At first | 15–30 s | 30–60 s | 1–2 min | 2–5 min | 15–25 min | Data moved, % | Fullest disk ÷ mean | Moves; transfers in the last 10 min |
|---|---|---|---|---|---|---|---|---|---|
| 24; 0.1 | 72–73 | 83–88 | 89–92 | 91–92 | 91–92 | 91–92 | 1–6 | 1.06–1.31 | 0; 0 |
| 24; 4.5 | 72–73 | 84–87 | 88–90 | 90–93 | 93–94 | 94–95 | 0.3–0.7 | 1.03–1.04 | 0; 0 |
| 24; 360 | 72–73 | 81–90 | 85–90 | 86–92 | 88–92 | 92–97 | 0–0.7 | 1.03–1.05 | 0; 0–1 |
| 96; 0.1 | 64–65 | 78–83 | 80–84 | 86–88 | 91–93 | 92–94 | 9–11 | 1.22–1.38 | 0; 0 |
| 96; 4.5 | 64–65 | 72–74 | 81–88 | 86–90 | 92–94 | 94–95 | 3 | 1.04–1.09 | 0; 0 |
| 96; 360 | 64–65 | 60–73 | 70–78 | 73–79 | 75–79 | 92–94 | 1 | 1.07–1.10 | 0; 0–12 |
| 399; 0.1 | 53–62 | 67–71 | 79–80 | 85–87 | 89 | 90–93 | 11–13 | 1.31–1.44 | 0; 3–40 |
| 399; 4.5 | 53–62 | 63–69 | 70–74 | 74–84 | 87–91 | 91–92 | 7–10 | 1.11–1.12 | 0–26; 2–129 |
| 399; 360, two seeds | 56–62 | 68–70 | 71–76 | 74–79 | 75–80 | 92–94 | 2–4 | 1.08–1.13 | 0–19; 0–105 |

Stores lead 3.7 to 4.9 shards each. An excess below 512 MiB is tolerated, which explains the disks of the smallest index. `TestLoadFollowsCapacityAndThenStays` also ends the overload: no range moves then, and the balance holds when it returns.

**From 96 stores on, 85% takes one to two minutes, and not tens of seconds.** A second layout is needed there. Waiting 10 s before the first, a third of the prior on the speed, and half of the delay each changed the figures by less than the seeds do.

## The cost of a row

A non-negative regression of the CPU time of 12 saturated stores on the load of each table, in two runs. The figures are µs for a unit of load, which a leader spends beyond a follower. They are rough: the host was busy, the residual was 22%, and the runs had few flushes.

| Pages | Links | Ranking tables | Clusters and domains | Ranking queue |
|---|---|---|---|---|
| 1.5, 1.8 | 0.3, 0.7 | 0.3, 0.7 | 0.8, 2.3 | 4.3, 7.8 |

So slow stores gave up their cheap shards and kept their pages. A conditional write now counts 72 rows instead of 40, and the split load rose from 300,000 to 400,000 with it. Following and fixed costs together were half of a store's time, which gives a follower a quarter of a leader's cost. On the 96 machines, the cluster members cost about twice their load, and the network took 18 ns for each byte. So 128 written bytes count as a row, instead of 512. Neither weight was measured by itself.

## On 12 stores

c1a8bfd8 against the same commit with the earlier planner, without PGO. Ten stores had half a core and two had 30%, and 16,000 changes a second were offered for 50 s. This is **one pair of runs on a shared host,** so it does not establish a gain. `verify` passed in both.

| Planner | Indexed a second | Stores busy: mean, most | Accepted p50, p99 |
|---|---|---|---|
| Earlier | 9,716 | 74%, 100% | 2.6, 5.4 s |
| By capacity | 11,793 | 82%, 98% | 2.1, 3.8 s |

The target of 85% is missed. The two slow stores were still the busiest: they had given up other shards, but still indexed 780 pages a second each, against about 1,020 on the others.

## On 96 machines

One run of b21dec5d, which also had the first admission control. **It was worse than without either:** fresh at 75,000 changes a second instead of 92,000. Four causes were in placement:

| Finding | Change, in c1a8bfd8 |
|---|---|
| The presplit left the cluster members in one shard, with three times the load of a shard of pages. Its sample ignored the bytes of keys, which are all that such a row has, and first versions never move between clusters. | Keys count by their encoded size, and each sampled table counts for at least 2.5% of the load. |
| Splitting that shard stopped indexing twice, for 6 to 8 s. The wait for the followers' flushes had timed out after 5 s, and the split was proposed anyway. | A split waits for a quorum, and for a pass of under 300 ms, up to five passes. |
| The reads of `verify` caused a layout with 1,000 moves. | Reads of snapshots older than 5 s are no load. |
| Corrections raised the shards from 426 to 536. Once the load fell, that was a surplus. | The limit for balancing no longer grows with the load. |

Two ranges of the ranking tables had 230,000 and 340,000 rows a second. Their keys begin with a size that no sample of first versions reaches, so only a correction under load spreads them.

A regression over that run, with a residual of 39%, gave the leader of the cluster members 1.4 µs for a unit of load, and those of pages and links 0.4 to 0.5. It left 60% of a store's CPU time to terms that follow no load.

## What failed

- **Tidy layouts.** The first version rewarded a step for joining two spans, and for evening out a table. On saturated stores it moved 25 of 58 shards for an excess of 7%, and indexing fell from 12,000 to 400 changes a second for a while. A step now has a price, a split adds to it, tables only rank the steps that pay without them, and shards merge only if there are too many.
- **Splits of several shards at once.** Each waited for the flushes of the others with its applier stopped, for 6 s on a follower at 30% of a core. A store now takes part in one large split or merge at a time, and the leader first waits until every replica has the flush.
- **Layouts 5 s after a load began.** The mix of tables still changed, and the second layout moved a shard back. The delay is now a minute divided by the square of the imbalance.
- **A tolerance from the mean utilization.** Fixed costs made an idle cluster look loaded. And a hot range that saturated one of 96 stores lowered the total so far that it counted as a pause.
- **Bytes at their quantiles only.** The ranges between two quantiles seemed free, and a burst moved 11 GB. Each quantile's weight is now spread up to the next.
- **Restarting the budget after each partial correction.** Large stores then never got the full one.
- **Transfers in every round.** Some always ran, so no survey began for 30 s. They now run in waves.
- **Balancing the leaders of a presplit.** It evened out the forecast's total with pages, of which one of 96 stores then led 2.06 times the mean instead of 1.28.

## Limits

- The package grew from 2,750 to 2,890 lines. Deviations by store instead of by copyset would let one search also make the single moves of large stores, and save an estimated 100.
- A correction under load raises the p99 freshness: from 1.8 to 2.8 s on the 96 machines.
- A layout suspends the transfers, and one move of 340 MB to a saturated store took 22 s.
- Followers cost the same fraction for every table, although reads cost them nothing. The speed of a store absorbs the error.
- The forecast samples 4 MiB of rows, which is about 125 for each of 400 stores.
