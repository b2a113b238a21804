# Finding work, and fan-out

## The problem

Every worker long-polled every store, and each store's rows had a transaction of their own every 150 ms. At 400 stores and 1,000 workers that is 400,000 connections and polls a second, and 2,700 transactions a second of 19 pages. A page writes to about 11 scattered shards, so each would touch some 160 stores, twice. Those are estimates; that design never ran at this size.

## Who claims from which store

| Option | Verdict |
|---|---|
| Rendezvous hashing of workers to stores | Not built. It needs the number of workers to cover every store, and keeps all 1,000 equally busy, so each holds 400 connections and batches stay small. |
| A store hands out turns, and the worker sweeps its neighbors | Not built. Stores that are drained together become due together, and every worker still ends up with every connection. |
| **The coordinator leases stores to a few workers** | Kept. It is soft state that a new leader rebuilds from the workers' calls. A call only adds stores to the caller, so no store is unserved during a change. |

## A transaction per store against gathered batches

`f3984a9` has both, with `CUTWATER_PER_STORE_BATCHES` selecting the first, and `d801837` removes it. Both write a page's effects in one transaction, so neither tears the views. 48 two-core stores, 24,000 changes a second for 20 s, alternating on one index, which then passed verify (its page checksum was not run).

| | Per store | | Gathered | |
|---|---|---|---|---|
| Freshness p50, s | 4.7 | 1.9 | 1.1 | 1.2 |
| Freshness p99, s | 10.2 | 4.1 | 1.9 | 1.9 |
| Changes per CPU-second | 446 | 533 | 584 | 579 |
| Messages per change | 6.5 | 6.9 | 5.6 | 5.3 |
| Commits, ingest included | 2,535 | 2,349 | 1,128 | 1,062 |

There are two runs of each, not three. The comparison favors the per-store design: it ran with the same 400 ms rounds, not 150 ms, and a quarter of all messages were the benchmark's probes on both sides. A relay hop was not built. Half of the messages are Raft's, which a relay would not save.

## Pacing

Fixed intervals became multiples of the recent transaction time. One 8-core VM per rate, three stores, 30 s, `d70688c` against `f3984a9` (which includes a few unrelated commits), alternating; all runs passed their checks.

| Changes/s | p99 before, ms | p99 after | Changes per CPU-second before | After |
|---|---|---|---|---|
| 600 | 302, 306, 296 | 282, 286, 232 | 144, 143, 157 | 144, 152, 172 |
| 3,000 | 469, 478, 474 | 465, 478, 632 | 604, 654, 631 | 671, 734, 664 |
| 6,000 | 1,164, 1,820, 604 | 1,296, 1,378, 1,170 | 852, 943, 1,076 | 1,040, 1,069, 969 |

On a busy 32-core machine at 1,000 a second, one pair gave 592 and 274 ms, with a least interval of 40 ms; it is now 80 ms.

- A plain moving mean kept the preload's pace for the first seconds, and p99 at 600 a second rose to 408 to 448 ms. The mean is now capped at twice the last sample.
- Full batches were a wrong guess for small clusters. On 12 stores at 8,000 a second, batches of up to 1,536 pages gave p99 2.2 and 2.6 s at 613 and 651 changes per CPU-second, and batches of 256 gave 1.2 s at 626. One run with 512 gave 3.0 s, so these machines are noisy. Sizes and intervals now grow with the number of stores.
- A lock's bound was the stable timestamp at its arrival, which older locks held back. It is now the store's last oracle timestamp. Its gain was not measured alone.

## What only real machines showed

| Stores | Symptom | Cause | Change |
|---|---|---|---|
| 12 | A store exited with "data engine: EOF" | The error of an interrupted snapshot stream was taken for a disk error | Fixed |
| 48 | 4,700 roll-forwards a second with no dead client; p99 5.9 s at 30,000 a second | Locks were checked at 0.5 s, and live transactions held them longer | First check at 1.5 s |
| 48 | Moves looked like the cause of the tail | Wrong: p99 was 3.0 s with moves and 3.5 s without, then 1.6 s without moves or transfers and 2.0 s with throttled moves | None |
| 400 | 306 active workers, 87 pages indexed a second | Slow commits filled the slots, which activated workers, whose 400 connections each saturated their machines' tunnels, so leases expired and activated more | Only a slow observer asks for help; failures activate nobody; warm workers go first. Later samples had 6 to 20 active. |
| 400 | Three stores stopped answering, and stayed so without load | Every primary was in the first `cm` shard, which got the lock checks of 2,600 shards | Random primaries, and 16 checks at a time per store. It did not recur. |

## 400 stores: two feedback loops

After those changes, ingest took 39,000 of 50,000 changes a second while the backlog grew by 24,000 a second. The cluster was two minutes old and had been overloaded throughout, first by a stream without a preload whose pages conflict. Verify passed. There were two feedback loops:

1. **Shards multiply.** Bursts exceed the least split load of 4,000 rows a second, so there were 2,899 shards of 3 MB with a median load of 970, and 60 to 120 moves a second. Each transaction touches nearly every shard, so its cost grows with their number, and stores sent 2,000 messages a second each for 12,000 changes.
2. **One conflict reruns a whole batch.** Shards reported 10,000 conflicts a second, and those that `wait` named were between two observer runs of one page. The likely cause is claims lost in moves or expired. A batch of 1,536 pages is then run three times and bisected, across 2,000 shards each time.

The first loop also shows on 48 stores: a load that returned after a pause of a minute caused 54 splits, 265 moves and 10 s of high freshness. The split threshold follows the total load, so it probably falls to its minimum during a pause.

## 400 stores: the rate holds, the freshness does not

| Change | Reason | By itself |
|---|---|---|
| `ec5e618`: a split needs a high 10 s mean, and the threshold rises with surplus loaded shards | Both halves of a shard get each large transaction's request, so a split does not divide that load | In a model of 400 stores, splits end below 2.5 shards a store |
| `2c05b78`: moves hand over claims | Only explicit transfers did. A move transferred the leadership inside the Raft layer. | Its test fails without it |
| `9fde052`: rows that a conflict names run apart | The error named the cells of one shard only, and nothing used them | Two conflicting rows of 16 cost 32 row runs, against 136 when no cell is named |

On machines they were measured only together, and the set-up changed as well: 200 four-core machines instead of 400 of two cores, 25 worker machines instead of 8, and a preload. That run had 1,341 shards instead of 2,899, 773 conflicts in five minutes instead of 10,000 a second, and held 50,000 changes a second at p99 3.8 s. 32 stores hold the same at 1.7 s with a quarter of the CPU.

What remains:

- The aim of two loaded shards per store was missed: there were 3.4 shards a store on 400 and 5.3 on 32. Nearly all split during the preload, and only idle shards merge.
- 400 stores send 14 messages per change, against 2.6 on 32. Tighter copysets were not tried.
- Replicas move when the load pauses, and a load that then resumes starts with 4 to 8 s of freshness.
- In the burst on 32 stores, one gateway's ingest nearly stopped for 30 s. The next section has the likely cause.
- `verify` of 9 million pages took 390 s on 32 stores and 646 s on 400.

## Gateways that starve each other

The first guess was the timeout. It followed committed transactions only, so after one expiry the fast transactions of the isolated lanes held it below the latency of a shared one. That loop is real, and `8acd233` ends it, but it was not the cause: with that fix, a burst of 100,000 a second on 24 stores stalled **all ten** gateways for about 15 s. The backlog fell meanwhile, so the workers were not the limit. There were 23,400 conflicts, and transactions expired after 10 s of retries.

A batch of 1,024 pages was repeated whole after a conflict on one. The stream re-crawls a page some seconds after its last version, so gateways that fall behind by different amounts have the same pages in flight, and each conflict delays them further. A real crawl with repeated URLs can do the same.

`596ea3e` writes the named pages apart, and halves the rest from the second conflict on. One run each, on the same 16 four-core stores with ten gateways, `burst --preload 100000 --rate 60000 --duration 10s`; only the second was verified:

| | Repeated whole | Split |
|---|---|---|
| Drained after | 32.5 s | 15.6 s |
| Freshness p50, p99 | 30, 40 s | 12, 21 s |
| Conflicts | 23,800 | 13,100 |
| Network per change | 75 KB | 43 KB |
| Changes per CPU-second | 521 | 699 |

A change without conflicts costs 23 KB, so nearly half of the traffic is still wasted. Removing that needs a prewrite that skips its conflicting rows, or routing of pages to gateways by URL. Neither was built.

## Still missed

Neither was run again, for lack of machine time.

| Target | What is known | Limit |
|---|---|---|
| 75% efficiency from 3 to 12 to 48 stores | 55% and 74%, at rates that were not searched for. A store's CPU per change was 625, 1,156 and 1,497 µs, and messages 1.8, 3.6 and 4.7. | By those costs the steps are 54% and 77% even with searched rates. On three stores every store has every shard, so all Raft traffic coalesces. |
| Freshness under 2 s within 15 s of a fault, on 400 stores | 16 and 17 s to get under 3 s. On 24 stores with 1,000 workers, the loss of 30 took 4 s. | 400 stores are above 2 s without any fault, so that comes first. An outage of 2 to 3 s then drains at whatever capacity is spare. |
