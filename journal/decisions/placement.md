# Placement

The stages for merges and for replica balance, and the split load, were replaced by [layouts](shard-layout.md).

## Problem

Every 500 ms the coordinator must decide which replicas and leaders to move, for up to 400 stores and 20,000 shards. The goals compete: a merge needs two shards on the same stores while the balancer wants them spread, and balancing leaders by load unbalances their count. A planner that lets two goals undo each other moves data forever.

## Design

`placement.Plan` is a pure function. Running operations are an input, and it counts each store as it will be when they end. A new coordinator leader therefore needs no planner state, and a simulation can run the planner to convergence.

Each stage lowers a quantity that the later stages do not raise:

| Stage | Lowers | Why later stages leave it alone |
|---|---|---|
| Repair and drain | Missing, surplus and misplaced replicas | They move replicas only of healthy shards, to live stores |
| Diversity | Pairs of voters in one failure domain | They make only moves that add no such pair |
| Merge | Replicas that the right shard of a pair has elsewhere | The balancer skips both shards, and does not count the right one |
| Replicas by load | Sum of squared loads of heavy shards | The next stage moves no heavy shard |
| Replica balance | Sum of squared counts; it acts on a difference above 5% of the mean, and above 1 | Leaders do not affect it |
| Leaders by load | Sum of squared loads of hot shards | The next stage moves no hot shard |
| Leaders by count | Sum of squared counts | |

One weight per shard that mixes count and load was rejected without being built: a store with two hot leaders and one with many idle leaders can weigh the same, so the hot ones stay together.

A store takes part in at most four large moves for repair and drain, and other moves start only below two. A move of an empty shard counts an eighth. The leader counts as a participant, because it sends the snapshot.

## Copysets

Among stores that are about equally full, the planner picks the move that creates the fewest new pairs of peers. `BenchmarkGrowth` doubles a cluster from 3 to 384 stores in three domains, with 50 shards per store. One seeded run each:

| | Peers per store | Moves | Planning rounds | Spread of replica counts (mean 150) | Spread of leader counts (mean 50) |
|---|---|---|---|---|---|
| Without the preference | 98.0 | 56,010 | 5,066 | 6 | 2 |
| With it | 16.9 | 56,011 | 4,425 | 7 | 4 |

It costs no moves. Leaders are a little less even, because leadership moves only between peers. The preference does not shrink peer sets that are already large.

## Time per call

`BenchmarkPlan`, 400 stores and 20,000 shards, three runs each on a 32-core AMD EPYC VM that was running other work:

| Case | ms |
|---|---|
| Nothing to do, three domains | 3.9, 3.9, 4.1 |
| Nothing to do, no domains | 2.7, 3.0, 3.2 |
| Nothing to do, unequal domains | 4.8, 5.2, 6.5 |
| Ten dead stores | 16.6, 16.6, 16.8 |

Unequal domains are the hard idle case: the counts differ for good, so every call searches for a move. It searches once per domain, not once per store.

A direct-mapped cache in front of the map of store IDs, together with a pairwise domain check, is in these figures. The cache by itself, in alternating runs without domains: 5.9, 4.1 and 3.8 ms before; 2.9, 3.5 and 2.7 ms after.

## What the simulation found

- **A merge that never happened.** Mergeable shards are paired from the left. A shard without a quorum took its right neighbor as its partner, which kept that neighbor from pairing with the next shard. A shard without a quorum now starts no pair.
- **Load must survive a change of leader.** With a load meter that restarts at zero on the new leader and halves its error each second, 30 hot shards on three stores saw 1,095 transfers in 10 simulated minutes, 162 of them in the first. With the load carried over they saw 18. With 4 to 12 hot shards it still converged, with two to three times the transfers. A function without memory cannot tell a moved shard from an idle one, so this is part of the contract of `Shard.Load`.

## Spreading a load

A fixed split load of 100,000 rows a second makes too few shards for 48 stores, and equal counts leave a hot range's shards where they split. So the split load follows the cluster's load per store, and heavy shards are balanced by load. A store splits its own load into no more than 16 shards, so that the stores that receive those do the further splits and moves.

A new cluster of 24 stores on one busy machine, one run each:

| | Every store loaded | Greatest load ÷ mean, from 15 s on | Moves by 15 s, and by 42 s | Peers per store |
|---|---|---|---|---|
| Peak loads, 3,000 changes/s (1c495af) | 9 s | 1.09 to 1.42 | 272, 333 | 14.0 |
| Averaged loads, a wider margin, and no move before a shard's load is known, 2,000 changes/s (99dc5c9) | 9 s | 1.07 to 1.23 | 213, 217 | 9.2 |

Taking replicas only from stores above the mean cut the moves of `BenchmarkSpreading` from 6,679 to 3,565. Shards that all start on three stores leave them at about 25 moves a second, so 800 took 100 s to reach 400 stores on one machine.

On 48 machines, a cluster that had grown under a changing load had 18 peers per store. A simulation with splits alone gave 7; with loads that drift and pause it gave 14, mostly from evening out the counts after each move for load. Mean peers in that simulation, without failure domains:

| | 48 stores | 200 stores |
|---|---|---|
| Fewest new peers among equal moves | 13.9 | 16.5 |
| No new peer for a count within a quarter of the mean, and within 10 (kept) | 10.3 | 10.6 |
| Also filling targets to 15% above the mean, which took more moves | 10.0 | 9.9 |
| Also counting the pairs that a move removes | 10.5 | 10.8 |

Fixed groups of six stores, as a preference among equal moves, were no better with splits alone (7.2 peers against 6.9). Five peers would take groups as a constraint, and moves of whole shards between them.

## Slow stores

A slow follower delays nothing, but a slow leader delays every transaction that touches its shards. Each store reports its longest log write, late tick or heartbeat round trip, all of which it still has after losing its leaders. The lag of applies was left out: it follows load, so the verdict would follow the leaders around.

One of three stores stopped for 300 ms of every 400, at 500 changes/s, three seeds, side by side on a busy machine. It was found in 4 to 5 s.

| | p50 freshness, ms | p99 freshness, ms |
|---|---|---|
| Without detection | 722, 646, 837 | 1,440, 1,799, 1,524 |
| With it | 260, 252, 191 | 526, 566, 355 |

## Limits

Light shards are balanced by count, which relies on splits to keep them comparable. Disk capacity is not an input. Shards that split while the load was lower merge again only when nearly idle. The times of `BenchmarkPlan` and the first table of peers predate the stage for load; `BenchmarkGrowth` gave 9.8 peers in 827 rounds after it.
